package io.twinlog.protocol;

/** A lease is named by the version of the transaction that granted it, so no id is ever used twice. */
public record LeaseId(Version granted) {
    public static LeaseId parse(String text) {
        return new LeaseId(Version.parse(text));
    }

    /** The form in which a program's step names the lease. */
    public Value toValue() {
        ByteSink out = new ByteSink();
        granted.write(out);
        return Value.of(out.toByteArray());
    }

    @Override
    public String toString() {
        return granted.toString();
    }
}

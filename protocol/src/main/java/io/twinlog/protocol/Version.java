package io.twinlog.protocol;

import java.util.regex.Pattern;

/** A place in the one serial order of all transactions, written {@code 3.48211}. Versions only grow. */
public record Version(long epoch, long position) implements Comparable<Version> {
    public static final Version ZERO = new Version(0, 0);

    /**
     * A disk commit that a reset overtook has this position plus its place in the disk log, which puts it after all
     * else in its epoch.
     */
    public static final long END_OF_EPOCH = 1L << 62;

    private static final Pattern TEXT = Pattern.compile("[0-9]{1,18}\\.([0-9]{1,18}|[1-8][0-9]{18})");

    /** Throws a {@link Failure} if the text is not a version. */
    public static Version parse(String text) {
        if (!TEXT.matcher(text).matches()) {
            throw ErrorCode.BAD_REQUEST.failure(Failure.quote(text) + " is not of the form EPOCH.POSITION");
        }
        int dot = text.indexOf('.');
        return new Version(Long.parseLong(text.substring(0, dot)), Long.parseLong(text.substring(dot + 1)));
    }

    @Override
    public int compareTo(Version other) {
        return epoch != other.epoch ? Long.compare(epoch, other.epoch) : Long.compare(position, other.position);
    }

    @Override
    public String toString() {
        return epoch + "." + position;
    }

    public void write(ByteSink out) {
        out.writeVarLong(epoch).writeVarLong(position);
    }

    public static Version read(ByteSource in) {
        return new Version(in.readVarLong(), in.readVarLong());
    }
}

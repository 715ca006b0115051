package io.twinlog.checker.features;

/** When a password or a right was given, and when it was taken away. */
public record Validity(Span given, Span withdrawn) {
    public static final Validity NONE = from(Span.NOT_BEGUN);

    public static Validity from(Span given) {
        return new Validity(given, Span.NOT_BEGUN);
    }

    /** Only the first withdrawal counts. */
    public Validity until(Span withdrawal) {
        return withdrawn.equals(Span.NOT_BEGUN) ? new Validity(given, withdrawal) : this;
    }

    boolean mayHoldDuring(Span span) {
        return !given.equals(Span.NOT_BEGUN) && !span.precedes(given) && !withdrawn.precedes(span);
    }

    boolean holdsThroughout(Span span) {
        return given.precedes(span) && span.precedes(withdrawn);
    }
}

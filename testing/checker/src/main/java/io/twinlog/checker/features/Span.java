package io.twinlog.checker.features;

/** From a request to its answer, in nanoseconds. Its effect lies somewhere between. */
public record Span(long start, long end) {
    public static final long NEVER = Long.MAX_VALUE;
    public static final Span NOT_BEGUN = since(NEVER);

    /** A request that has not been confirmed. */
    public static Span since(long start) {
        return new Span(start, NEVER);
    }

    boolean precedes(Span other) {
        return end < other.start;
    }

    @Override
    public String toString() {
        return start == NEVER ? "never" : seconds(start) + ".." + (end == NEVER ? "" : seconds(end));
    }

    static String seconds(long nanos) {
        return "%.3fs".formatted(nanos / 1e9);
    }
}

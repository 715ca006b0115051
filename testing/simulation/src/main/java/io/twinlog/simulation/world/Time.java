package io.twinlog.simulation.world;

/** Simulated time is counted in nanoseconds from the start of the run. */
public final class Time {
    public static final long MICROSECOND = 1_000;
    public static final long MILLISECOND = 1_000_000;
    public static final long SECOND = 1_000_000_000;

    private Time() {}

    /** In seconds: {@code 12.000345}. */
    public static String format(long nanos) {
        return "%d.%06d".formatted(nanos / SECOND, nanos % SECOND / MICROSECOND);
    }
}

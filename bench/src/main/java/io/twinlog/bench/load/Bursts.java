package io.twinlog.bench.load;

/**
 * Bends an even schedule, so that the first tenth of each second has this many times the mean rate. The rest of the
 * second is calmer, and the mean stays. Times are nanoseconds from the start of the run.
 */
record Bursts(double height) {
    static final Bursts NONE = new Bursts(1);

    private static final long PERIOD = 1_000_000_000;
    private static final long BURST = PERIOD / 10;

    /** When a call is due that an even schedule has at this time. */
    long due(long even) {
        return height == 1 ? even : bend(even, height * BURST, BURST);
    }

    /** The reverse of {@link #due}. */
    long even(long due) {
        return height == 1 ? due : bend(due, BURST, height * BURST);
    }

    private static long bend(long time, double from, double to) {
        long phase = time % PERIOD;
        double bent = phase < from ? phase * to / from : to + (phase - from) * (PERIOD - to) / (PERIOD - from);
        return time - phase + (long) bent;
    }
}

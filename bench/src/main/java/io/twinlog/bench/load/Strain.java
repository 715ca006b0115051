package io.twinlog.bench.load;

/**
 * What may have limited a run, other than the store. Each is a share of the run's time.
 *
 * @param lane how long the busiest thread of the lanes had work
 * @param client the processor time of the busiest thread of the clients
 * @param stolen the processor time that a virtual machine's host took
 */
public record Strain(double lane, double client, double stolen) {
    static final Strain NONE = new Strain(0, 0, 0);

    private static final double FULL = 0.9;

    /** If so, the store may be able to do more. */
    public boolean driverIsFull() {
        return Math.max(lane, client) >= FULL;
    }

    public String summary() {
        return "lane %.0f%%  client %.0f%%  steal %.0f%%%s"
                .formatted(100 * lane, 100 * client, 100 * stolen, driverIsFull() ? "  THE DRIVER IS FULL" : "");
    }
}

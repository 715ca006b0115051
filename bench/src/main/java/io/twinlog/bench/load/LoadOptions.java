package io.twinlog.bench.load;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What every workload lets its user choose. */
public class LoadOptions implements Cloneable {
    public static final int USUAL_DEVICES = 2_000_000;
    public static final int MOST_DEVICES = 200_000_000;

    private static final int LEAST_PEAK_IN_FLIGHT = 4096;
    private static final double PEAK_QUEUE_SECONDS = 0.008;

    @Option(names = "--devices", paramLabel = "N", description = "Live devices. Default: ${DEFAULT-VALUE}.")
    public int devices = USUAL_DEVICES;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds the keys and choices. Default: a new one.")
    public long seed = ThreadLocalRandom.current().nextLong(1L << 48);

    @Option(names = "--users", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public int users = 100_000;

    @Option(
            names = "--user-bytes",
            paramLabel = "N",
            description = "Of a user or permission. Default: ${DEFAULT-VALUE}.")
    public int userBytes = 200;

    @Option(
            names = "--user-skew",
            paramLabel = "S",
            description = "Zipf exponent; 0 is uniform. Default: ${DEFAULT-VALUE}.")
    public double userSkew = 0.99;

    @Option(
            names = "--connection-bytes",
            paramLabel = "N",
            description = "Of a connection's record. Default: ${DEFAULT-VALUE}.")
    public int connectionBytes = 150;

    @Option(
            names = "--hot-share",
            paramLabel = "SHARE",
            description = "Traffic whose client IDs are Zipf. Default: ${DEFAULT-VALUE}.")
    public double hotShare = 0.1;

    @Option(names = "--hot-skew", paramLabel = "S", description = "Its exponent. Default: ${DEFAULT-VALUE}.")
    public double hotSkew = 0.99;

    @Option(names = "--one-key", description = "Send every transaction to one client ID.")
    public boolean oneKey;

    @Option(
            names = "--burst-height",
            paramLabel = "N",
            description = "For 100 ms of each second, calls arrive at this many times the rate. Default: 1.")
    public double burstHeight = 1;

    @Option(names = "--brokers", paramLabel = "N", description = "Each has its own client. Default: ${DEFAULT-VALUE}.")
    public int brokers = 9;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "That generate and check. Default here: ${DEFAULT-VALUE}.")
    public int threads = Math.min(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 4), 8);

    @Option(
            names = "--in-flight",
            paramLabel = "N",
            description =
                    "Most calls open at once. Later arrivals wait, and their wait counts. Default: ${DEFAULT-VALUE}.")
    public int inFlight = 65_536;

    @Option(
            names = "--peak-in-flight",
            paramLabel = "N",
            description =
                    "Calls kept open when running flat out, and when loading. Default: as many as the store answers in 8 ms, and at least 4096.")
    public @Nullable Integer peakInFlight;

    @Option(
            names = "--deadline-ms",
            paramLabel = "MS",
            description = "A call with no answer by then has failed. Default: ${DEFAULT-VALUE}.")
    public int deadlineMs = 30_000;

    @Option(
            names = "--retry-ms",
            paramLabel = "MS",
            description = "The pause after a refusal. It doubles up to five times. Default: ${DEFAULT-VALUE}.")
    public int retryMs = 2;

    @Option(
            names = "--table-prefix",
            paramLabel = "TEXT",
            description = "Of the tables, which are emptied first. Default: wave_, claim_ or shape_.")
    public @Nullable String tablePrefix;

    /** No option sets it. A harness that has zones does. */
    public Clients.Placement placement = Clients.Placement.ANYWHERE;

    /** Throws an {@link IllegalArgumentException} that names the first option out of its range. */
    public void validate() {
        require("--devices", devices, 1, MOST_DEVICES);
        require("--users", users, 1, 100_000_000);
        require("--user-bytes", userBytes, 0, 1 << 20);
        require("--user-skew", userSkew, 0, 10);
        require("--connection-bytes", connectionBytes, 16, 1 << 18);
        require("--hot-share", hotShare, 0, 1);
        require("--hot-skew", hotSkew, 0, 10);
        require("--burst-height", burstHeight, 1, 9);
        require("--brokers", brokers, 1, 1000);
        require("--threads", threads, 1, 64);
        require("--in-flight", inFlight, threads, 2_000_000);
        require("--peak-in-flight", leastPeakInFlight(), threads, 2_000_000);
        require("--deadline-ms", deadlineMs, 100, 600_000);
        require("--retry-ms", retryMs, 0, 10_000);
    }

    public LoadOptions copy() {
        try {
            return (LoadOptions) clone();
        } catch (CloneNotSupportedException e) {
            throw new AssertionError(e);
        }
    }

    public static void require(String option, double value, long least, long most) {
        if (!(value >= least && value <= most)) {
            throw new IllegalArgumentException("%s must be from %,d to %,d".formatted(option, least, most));
        }
    }

    int leastPeakInFlight() {
        return peakInFlightAt(0);
    }

    /** A fixed number would either cap a fast store's rate, or be a queue that a slow one sheds. */
    int peakInFlightAt(double rate) {
        return peakInFlight != null ? peakInFlight : Math.max(LEAST_PEAK_IN_FLIGHT, (int) (rate * PEAK_QUEUE_SECONDS));
    }

    /** Every thread needs a device of its own. */
    public int lanes() {
        return Math.min(threads, devices);
    }
}

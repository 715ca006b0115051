package io.twinlog.bench.wave;

import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import java.util.List;
import picocli.CommandLine.Option;

/** The sizes, rates and shares of the wave. */
public final class WaveOptions extends LoadOptions {
    /** How an admission reaches the store. */
    public enum Admissions {
        ONE_SHOT,
        INTERACTIVE,
        /** Releases and subscribes too. */
        BLOCKING,
        HTTP
    }

    /** With fewer live than this share of all IDs, releases could seldom find a live one. */
    private static final double LEAST_LIVE_SHARE = 0.2;

    private static final int MOST_CLIENT_IDS = Integer.MAX_VALUE / Devices.MOST_TOPICS;

    @Option(names = "--admit-share", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public double admitShare = 55;

    @Option(names = "--release-share", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public double releaseShare = 30;

    @Option(
            names = "--subscribe-share",
            paramLabel = "N",
            description = "The three shares are weights. Default: ${DEFAULT-VALUE}.")
    public double subscribeShare = 15;

    @Option(
            names = "--late-share",
            paramLabel = "SHARE",
            description = "Releases that come too late. Default: ${DEFAULT-VALUE}.")
    public double lateShare = 0.1;

    @Option(
            names = "--stranger-share",
            paramLabel = "SHARE",
            description = "Admissions of a user who does not exist. Default: ${DEFAULT-VALUE}.")
    public double strangerShare = 0.001;

    @Option(
            names = "--topics",
            paramLabel = "N",
            description = "Most subscriptions of a connection. Default: ${DEFAULT-VALUE}.")
    public int topics = 8;

    @Option(
            names = "--min-id-bytes",
            paramLabel = "N",
            description = "The shortest client ID. Default: ${DEFAULT-VALUE}.")
    public int minIdBytes = 12;

    @Option(names = "--max-id-bytes", paramLabel = "N", description = "The longest. Default: ${DEFAULT-VALUE}.")
    public int maxIdBytes = 48;

    @Option(names = "--fresh-ids", description = "Never use a client ID again once it is released.")
    public boolean freshIds;

    @Option(
            names = "--drift-seconds",
            paramLabel = "N",
            description = "The filler of new connections swings between none and twice its size, with this period.")
    public int driftSeconds;

    @Option(names = "--user-per-device", description = "Give every client ID its own user, in place of --users.")
    public boolean userPerDevice;

    @Option(
            names = "--disk-rate",
            paramLabel = "N",
            description = "Disk and mixed transactions a second. Default: ${DEFAULT-VALUE}.")
    public int diskRate = 300;

    @Option(
            names = "--read-rate",
            paramLabel = "N",
            description = "Current reads of users a second. Default: ${DEFAULT-VALUE}.")
    public int readRate;

    @Option(
            names = "--expiring-rate",
            paramLabel = "N",
            description = "Memory rows a second that are written to expire. Default: ${DEFAULT-VALUE}.")
    public int expiringRate;

    @Option(names = "--expiring-ms", paramLabel = "MS", description = "Their time to live. Default: ${DEFAULT-VALUE}.")
    public int expiringMs = 5000;

    @Option(
            names = "--mixed-share",
            paramLabel = "SHARE",
            description = "Those that declare a queue. Default: ${DEFAULT-VALUE}.")
    public double mixedShare = 0.5;

    @Option(
            names = "--change-skew",
            paramLabel = "S",
            description = "Zipf exponent of the users that are changed. Default: ${DEFAULT-VALUE}.")
    public double changeSkew = 0.99;

    @Option(
            names = "--queues",
            paramLabel = "N",
            description = "Queue names, declared in turn. Default: ${DEFAULT-VALUE}.")
    public int queues = 100_000;

    @Option(names = "--queue-bytes", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    public int queueBytes = 400;

    @Option(
            names = "--filler-gb",
            paramLabel = "N",
            description = "First fill a further disk table to this size. It is kept for later runs.")
    public double fillerGb;

    @Option(
            names = "--admissions",
            paramLabel = "HOW",
            description =
                    "one_shot (the default), interactive, blocking (releases and subscribes too), or http (with --http).")
    public Admissions admissions = Admissions.ONE_SHOT;

    @Option(names = "--http", split = ",", paramLabel = "HOST:PORT", description = "The nodes' HTTP addresses.")
    public List<String> httpAddresses = List.of();

    @Option(names = "--indexed", description = "Index the connections by user.")
    public boolean indexed;

    @Option(names = "--no-leases", description = "Rows belong to no lease.")
    public boolean noLeases;

    @Option(
            names = "--lease-ms",
            paramLabel = "MS",
            description = "The time to live of a broker's lease. Default: ${DEFAULT-VALUE}.")
    public int leaseMs = 10_000;

    @Option(
            names = "--no-reconnect",
            description = "Devices that a reset or a lost lease displaced do not all come back at once.")
    public boolean noReconnect;

    @Override
    public void validate() {
        super.validate();
        require("--admit-share", admitShare, 1, 1000);
        require("--release-share", releaseShare, 0, 1000);
        require("--subscribe-share", subscribeShare, 0, 1000);
        require("--late-share", lateShare, 0, 1);
        require("--stranger-share", strangerShare, 0, 1);
        require("--topics", topics, 1, Devices.MOST_TOPICS);
        require("--min-id-bytes", minIdBytes, Names.SHORTEST_CLIENT_ID, 1024);
        require("--max-id-bytes", maxIdBytes, minIdBytes, 1024);
        require("--drift-seconds", driftSeconds, 0, 86_400);
        require("--disk-rate", diskRate, 0, 1_000_000);
        require("--read-rate", readRate, 0, 1_000_000);
        require("--expiring-rate", expiringRate, 0, 1_000_000);
        require("--expiring-ms", expiringMs, 100, 60_000);
        require("--mixed-share", mixedShare, 0, 1);
        require("--change-skew", changeSkew, 0, 10);
        require("--queues", queues, 1, 50_000_000);
        require("--queue-bytes", queueBytes, 0, 1 << 20);
        require("--filler-gb", fillerGb, 0, 2000);
        require("--lease-ms", leaseMs, 200, 86_400_000);
        if ((admissions == Admissions.HTTP) == httpAddresses.isEmpty()) {
            throw new IllegalArgumentException("--admissions http and --http go together");
        }
        if (liveShare() < LEAST_LIVE_SHARE) {
            throw new IllegalArgumentException("--release-share is too high for the admissions to keep devices live");
        }
        if (clientIds() > MOST_CLIENT_IDS) {
            throw new IllegalArgumentException("--devices and the absent ones beside them are more than the "
                    + MOST_CLIENT_IDS + " that the final check can number");
        }
    }

    /** At this share of live IDs, the admissions that find an ID absent equal the releases that take effect. */
    private double liveShare() {
        return 1 - releaseShare * (1 - lateShare) / admitShare;
    }

    /** Live and absent together. */
    int clientIds() {
        return (int) Math.ceil(devices / liveShare());
    }

    int userCount() {
        return userPerDevice ? clientIds() : users;
    }

    Names names() {
        return new Names(seed, minIdBytes, maxIdBytes);
    }
}

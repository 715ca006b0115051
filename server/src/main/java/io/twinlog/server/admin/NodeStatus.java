package io.twinlog.server.admin;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.FeatureStatus;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.node.Node;
import io.twinlog.node.integrity.IntegrityStatus;
import io.twinlog.node.leader.TimeKeeper;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.LatencyHistogram;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.SiteRecord;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The answer of {@code GET /v1/status}, field for field, from which the status page, the command and the metrics are
 * all made.
 *
 * @param version the last transaction that this node has applied
 * @param clockUnconfirmed whether disk rows wait for {@code twinlog clock confirm} before they expire
 * @param credentialsUnconfirmed whether only the root token works until {@code twinlog credentials confirm}
 * @param disk null on a read replica
 * @param certificateExpiresAt in ISO 8601; null without TLS
 * @param restartObstacle why a node that is up could not rejoin after a restart; null if nothing is known against it
 * @param troubleBySeat why a new connection to a seat fails, such as a name that does not resolve
 * @param backupAgeSeconds for {@code full} and {@code continuous}, once a backup of that kind has been taken
 * @param backupNeeded whether the cluster was restored, and has had no backup since
 * @param site null on a read replica
 */
public record NodeStatus(
        String node,
        boolean ready,
        String waitingFor,
        List<String> awaitedSeats,
        long epoch,
        @Nullable LockManager lockManager,
        @Nullable Reset reset,
        boolean mayLoseOne,
        boolean clockUnconfirmed,
        boolean credentialsUnconfirmed,
        String clusterId,
        String version,
        List<ClusterStatus.SeatStatus> seats,
        List<String> outgoingSeats,
        @Nullable String replicaSource,
        ClusterStatus.Log diskLog,
        ClusterStatus.Log memoryLog,
        Memory memory,
        @Nullable Disk disk,
        Counts counts,
        Activity activity,
        IntegrityStatus integrity,
        FeatureStatus features,
        LinkStatus links,
        @Nullable String certificateExpiresAt,
        @Nullable String restartObstacle,
        Map<String, String> troubleBySeat,
        Map<String, Long> backupAgeSeconds,
        boolean backupNeeded,
        @Nullable SiteStatus site) {

    public record LockManager(String node, String address, long registration) {}

    /** How the current epoch began. The time is in ISO 8601. */
    public record Reset(String at, String cause) {}

    /**
     * @param tableLimitBytes the smallest among the seats
     * @param callers what callers hold, by the stage of their calls
     */
    public record Memory(
            long tableBytes,
            long tableReservedBytes,
            long tableLimitBytes,
            long logBytes,
            long cacheBytes,
            long heapBytes,
            long historyBytes,
            Map<String, HeapBudget.Use> callers,
            Map<String, Long> rows,
            Map<String, Long> bytesByTable) {
        /** Release 0.7 tells no bytes. */
        public Memory {
            bytesByTable = Objects.requireNonNullElse(bytesByTable, Map.of());
        }
    }

    /**
     * A few seconds old.
     *
     * @param usedBytes by the data folder
     * @param flushes the synced writes of the stores {@code log} and {@code tables}, since the process started
     */
    public record Disk(
            long usedBytes,
            long freeBytes,
            long totalBytes,
            Map<String, Long> bytesByTable,
            Map<String, Latency> flushes) {}

    public record Counts(int connections, int sessions, int locks, int waiting, long leases, int watches) {}

    /** What this process has done since it started, as the lock manager or in serving reads. The first latency is the sum of the other two. */
    public record Activity(
            long registration,
            long memoryCommits,
            long diskCommits,
            long reads,
            long wounds,
            long cacheMisses,
            Map<String, Long> failures,
            Latency latency,
            Latency memoryLatency,
            Latency diskLatency) {}

    /** Each count is of the answers under its bound and not under the one before. The last count has no bound. */
    public record Latency(List<Long> boundsMicros, List<Long> counts, long sumMicros) {}

    private static final List<Long> LATENCY_BOUNDS = LongStream.range(0, LatencyHistogram.BUCKETS - 1)
            .mapToObj(bucket -> 1L << bucket)
            .toList();

    /**
     * Call this only on the node's loop.
     *
     * @param credentials null on a node that asks for none
     */
    /** An old status, in place of one that the node is too busy to make. It vouches for nothing. */
    public NodeStatus asOverdue(Duration age) {
        return new NodeStatus(
                node,
                false,
                "this node is too busy to answer, so this status is " + age.toSeconds() + " s old",
                List.of(),
                epoch,
                lockManager,
                reset,
                false,
                clockUnconfirmed,
                credentialsUnconfirmed,
                clusterId,
                version,
                seats,
                outgoingSeats,
                replicaSource,
                diskLog,
                memoryLog,
                memory,
                disk,
                counts,
                activity,
                integrity,
                features,
                new LinkStatus(links.delivery(), links.racks(), false),
                certificateExpiresAt,
                restartObstacle,
                troubleBySeat,
                backupAgeSeconds,
                backupNeeded,
                site);
    }

    public static NodeStatus of(
            Node node, SecurityStatus security, @Nullable CredentialReader credentials, @Nullable Disk disk) {
        ClusterStatus cluster = node.cluster().status();
        EngineStatus engine = node.engine().status();
        LockManager manager = lockManager(node, cluster, engine);
        boolean serving = node.ready() && manager != null;
        String unread = credentials == null ? "" : credentials.obstacleToReadiness();
        String notice = credentials == null ? "" : credentials.notice();
        // No new caller can connect to a node whose certificate has expired.
        boolean ready = serving && unread.isEmpty() && !security.hasExpired();
        String waitingFor = serving
                ? (unread.isEmpty() ? notice : unread)
                : security.explain(node.cluster().whyUnavailable());
        boolean clockUnconfirmed = node.engine().inspect().clockUnconfirmed();
        if (clockUnconfirmed && waitingFor.isEmpty()) {
            waitingFor = TimeKeeper.AWAITING_CONFIRMATION;
        }
        SiteStatus site = node.disk().isLoaded() ? site(node) : null;
        if (serving) {
            waitingFor = Stream.of(waitingFor, whyWritesStop(node, site))
                    .filter(reason -> !reason.isEmpty())
                    .collect(Collectors.joining("; "));
        }
        String restartObstacle = security.restartObstacle(cluster.seats());
        LinkStatus links = cluster.links();
        Map<String, Long> backupAges = backupAges(node.disk().changeLog().backups());
        Runtime jvm = Runtime.getRuntime();
        return new NodeStatus(
                cluster.node(),
                ready,
                security.hasExpired() ? security.expiredNotice() : waitingFor,
                cluster.awaitedSeats(),
                cluster.epoch(),
                manager,
                cluster.epoch() == 0 ? null : new Reset(toSecond(cluster.resetAtMillis()), cluster.resetCause()),
                cluster.mayLoseOne() && restartObstacle.isEmpty(),
                clockUnconfirmed,
                credentials != null && credentials.awaitConfirmation(),
                "%016x".formatted(cluster.clusterId()),
                engine.applied().toString(),
                cluster.seats(),
                cluster.outgoingSeats(),
                cluster.replicaSource(),
                cluster.disk(),
                cluster.memory(),
                new Memory(
                        engine.memoryUsedBytes(),
                        engine.memoryReservedBytes(),
                        engine.memoryLimitBytes(),
                        cluster.windowBytes(),
                        engine.cacheBytes(),
                        jvm.totalMemory() - jvm.freeMemory(),
                        engine.historyBytes(),
                        engine.callers(),
                        engine.memoryRows(),
                        engine.memoryBytes()),
                disk,
                new Counts(
                        engine.connections(),
                        engine.sessions(),
                        engine.locks(),
                        engine.waiting(),
                        engine.leases(),
                        engine.watches()),
                activity(engine),
                node.integrity().status(),
                node.cluster().features(),
                new LinkStatus(links.delivery(), links.racks(), links.mayLoseRack() && restartObstacle.isEmpty()),
                security.expires() == null ? null : security.expires().toString(),
                restartObstacle.isEmpty() ? null : restartObstacle,
                security.troubleBySeat(),
                backupAges,
                serving && backupAges.isEmpty() && node.cluster().wasRestored(),
                site);
    }

    /** Such a node stays ready, since it still serves other calls. */
    private static String whyWritesStop(Node node, @Nullable SiteStatus site) {
        String disks = node.cluster().diskTrouble();
        if (!disks.isEmpty()) {
            return "nothing can commit on disk, because " + disks;
        }
        return site != null && site.waits() ? "this site serves only stale reads: " + site.problem() : "";
    }

    private static SiteStatus site(Node node) {
        SiteRecord record = node.disk().site(node.cluster().clusterId());
        return SiteStatus.of(
                record, node.disk().epoch(), node.engine().linkNews().lagMillis(record));
    }

    NodeStatus withLevelAtMost(int level) {
        FeatureStatus shown =
                new FeatureStatus(Math.min(level, features.level()), features.highest(), features.heldBackBy());
        return new NodeStatus(
                node,
                ready,
                waitingFor,
                awaitedSeats,
                epoch,
                lockManager,
                reset,
                mayLoseOne,
                clockUnconfirmed,
                credentialsUnconfirmed,
                clusterId,
                version,
                seats,
                outgoingSeats,
                replicaSource,
                diskLog,
                memoryLog,
                memory,
                disk,
                counts,
                activity,
                integrity,
                shown,
                links,
                certificateExpiresAt,
                restartObstacle,
                troubleBySeat,
                backupAgeSeconds,
                backupNeeded,
                site);
    }

    private static Map<String, Long> backupAges(BackupProgress backups) {
        Map<String, Long> ages =
                new TreeMap<>(Map.of("full", backups.fullMillis(), "continuous", backups.continuousMillis()));
        ages.values().removeIf(millis -> millis == 0);
        ages.replaceAll((_, millis) -> Math.max(0, System.currentTimeMillis() - millis) / 1000);
        return ages;
    }

    /** Whether it is heard from, and votes in both groups. */
    public static boolean isUp(ClusterStatus.SeatStatus seat) {
        return seat.contact() == ClusterStatus.Contact.HEARD && votes(seat.disk()) && votes(seat.memory());
    }

    static boolean votes(ClusterStatus.Role role) {
        return role == ClusterStatus.Role.VOTER || role == ClusterStatus.Role.LEADER;
    }

    private static @Nullable LockManager lockManager(Node node, ClusterStatus cluster, EngineStatus engine) {
        String address = node.cluster().leaderAddress();
        return cluster.seats().stream()
                .filter(seat -> seat.address().equals(address) && seat.name().equals(engine.registeredNode()))
                .filter(seat -> engine.isLockManager() || !seat.name().equals(cluster.node()))
                .map(seat -> new LockManager(seat.name(), address, engine.registration()))
                .findFirst()
                .orElse(null);
    }

    private static Activity activity(EngineStatus engine) {
        Counters.Totals totals = engine.totals();
        return new Activity(
                engine.registration(),
                totals.memoryCommits(),
                totals.diskCommits(),
                totals.reads(),
                totals.wounds(),
                engine.cacheMisses(),
                totals.failures(),
                latency(totals.memoryLatency().plus(totals.diskLatency())),
                latency(totals.memoryLatency()),
                latency(totals.diskLatency()));
    }

    static Latency latency(LatencyHistogram.Totals totals) {
        return new Latency(LATENCY_BOUNDS, totals.counts(), totals.sumMicros());
    }

    private static String toSecond(long millis) {
        return Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).toString();
    }
}

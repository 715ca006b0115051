package io.twinlog.server.admin;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.FeatureStatus;
import io.twinlog.node.integrity.IntegrityStatus;
import io.twinlog.protocol.Generations;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** One status as Prometheus metrics. The loop keeps plain counters, so nothing here costs a transaction anything. */
public final class Metrics {
    private static final String PREFIX = "twinlog_";
    private static final double MICROS_PER_SECOND = 1e6;

    private final NodeStatus status;
    private final List<MetricSnapshot> all = new ArrayList<>();

    private Metrics(NodeStatus status) {
        this.status = status;
    }

    public static MetricSnapshots of(NodeStatus status, Iterable<MetricSnapshot> others) {
        Metrics metrics = new Metrics(status);
        metrics.addHealth();
        metrics.addSite();
        metrics.addIntegrity();
        metrics.addSeats();
        metrics.addMemory();
        metrics.addDisk();
        metrics.addCounts();
        metrics.addActivity();
        others.forEach(metrics.all::add);
        return new MetricSnapshots(metrics.all);
    }

    private void addHealth() {
        NodeStatus.LockManager manager = status.lockManager();
        flag("ready", "Whether this node is caught up and knows a lock manager", status.ready());
        flag(
                "lock_manager",
                "Whether this node is it",
                manager != null && manager.node().equals(status.node()));
        flag("lock_manager_known", "Whether this node knows one", manager != null);
        flag(
                "clock_unconfirmed",
                "Whether disk rows wait for twinlog clock confirm before they expire",
                status.clockUnconfirmed());
        flag(
                "credentials_unconfirmed",
                "Whether only the root token works until twinlog credentials confirm",
                status.credentialsUnconfirmed());
        flag("may_lose_one", "Whether both groups would outlast one more node going down", status.mayLoseOne());
        flag(
                "may_lose_rack",
                "Whether both groups would outlast any one rack going down",
                status.links().mayLoseRack());
        flag(
                "could_restart",
                "Whether the certificates and root hashes would let a restarted node rejoin",
                status.restartObstacle() == null);
        String expiry = status.certificateExpiresAt();
        gauge(
                "certificate_expiry_timestamp_seconds",
                "When this node's certificate, or its authority, expires; infinite without TLS",
                expiry == null
                        ? Double.POSITIVE_INFINITY
                        : (double) Instant.parse(expiry).getEpochSecond());
        Map<Labels, Number> backupAges = new HashMap<>(labelled("kind", status.backupAgeSeconds()));
        backupAges.putIfAbsent(
                Labels.of("kind", "full"), status.backupNeeded() ? Double.POSITIVE_INFINITY : Double.NaN);
        backupAges.putIfAbsent(Labels.of("kind", "continuous"), Double.NaN);
        gauges(
                "backup_age_seconds",
                "How old the newest backup of each kind is; NaN if there is none, or infinite after a restore",
                backupAges);
        gauge("epoch", "Rises with each reset of the memory tables", status.epoch());
        gauge(
                "registration",
                "Rises with each new lock manager",
                status.activity().registration());
        FeatureStatus features = status.features();
        gauge("feature_level", "The cluster's feature level", features.level());
        gauge("feature_level_highest", "The highest that this node can follow", features.highest());
        byLog("log_term", "The Raft term", ClusterStatus.Log::term);
        byLog("log_commit_index", "The last entry known to be committed", ClusterStatus.Log::commitIndex);
        byLog("log_applied_index", "The last entry applied here", ClusterStatus.Log::appliedIndex);
    }

    private void addSite() {
        flag("primary", "Whether this site takes writes, and is no standby", !Generations.isStandby(status.epoch()));
        SiteStatus site = status.site();
        flag(
                "primary_waits",
                "Whether this primary serves only stale reads until it hears from the other site",
                site != null && site.waits());
        Long lagMs = site == null ? null : site.lagMs();
        boolean isStandby = site != null && !site.role().equals(SiteStatus.PRIMARY);
        gauge(
                "standby_lag_seconds",
                "How far this site is behind its primary; NaN if it is that, or infinite while it copies or is fenced",
                lagMs != null ? lagMs / 1000.0 : isStandby ? Double.POSITIVE_INFINITY : Double.NaN);
    }

    private void addIntegrity() {
        IntegrityStatus integrity = status.integrity();
        counters(
                "disk_comparisons",
                "How often all disk rows of this node have been compared with a majority's",
                Map.of(Labels.EMPTY, integrity.diskComparisons()));
        counters(
                "checksum_comparisons",
                "Checksums of the lock manager that this node has compared with its own",
                Map.of(Labels.EMPTY, integrity.comparisons()));
        counters(
                "divergences",
                "Times that this node differed from a majority, and was rebuilt",
                Map.of(Labels.EMPTY, integrity.divergences()));
        flag("divergence_disputed", "Whether it differs from a node, and no majority settles it", integrity.disputed());
        flag(
                "tables_withheld",
                "Whether it withholds a table whose rows may be wrong",
                !integrity.waitingFor().isEmpty());
    }

    private void addSeats() {
        Map<Labels, Long> up = new HashMap<>();
        Map<Labels, Long> lag = new HashMap<>();
        Map<Labels, Long> awaited = new HashMap<>();
        Map<Labels, Long> racks = new HashMap<>();
        List<String> awaitedSeats = status.awaitedSeats();
        for (ClusterStatus.SeatStatus seat : status.seats()) {
            awaited.put(Labels.of("seat", seat.name()), awaitedSeats.contains(seat.name()) ? 1L : 0L);
            racks.merge(Labels.of("rack", status.links().racks().getOrDefault(seat.name(), "")), 1L, Long::sum);
            boolean heard = seat.contact() == ClusterStatus.Contact.HEARD;
            Labels disk = Labels.of("seat", seat.name(), "log", "disk");
            Labels memory = Labels.of("seat", seat.name(), "log", "memory");
            up.put(disk, heard && NodeStatus.votes(seat.disk()) ? 1L : 0L);
            up.put(memory, heard && NodeStatus.votes(seat.memory()) ? 1L : 0L);
            lag.put(disk, seat.diskLag());
            lag.put(memory, seat.memoryLag());
        }
        gauges("seat_up", "Whether the seat votes in the group, as this node sees it", up);
        gauges("awaited_seat", "Whether the cluster waits for the seat to return or to be declared lost", awaited);
        gauges("rack_seats", "Seats in each rack", racks);
        gauges("seat_lag_entries", "Entries that the seat has yet to apply", lag);
    }

    private void addMemory() {
        NodeStatus.Memory memory = status.memory();
        gauge("table_bytes", "Used by memory tables", memory.tableBytes());
        gauge("table_reserved_bytes", "Taken from the system for memory tables", memory.tableReservedBytes());
        gauge("table_limit_bytes", "Past this, writes that grow memory tables are refused", memory.tableLimitBytes());
        gauge("memory_log_bytes", "Used by the window of the memory log", memory.logBytes());
        gauge("cache_bytes", "Used by the cache of disk rows", memory.cacheBytes());
        gauge("watch_history_bytes", "Used by the history for watches that resume", memory.historyBytes());
        Map<Labels, Long> used = new HashMap<>();
        Map<Labels, Long> limits = new HashMap<>();
        memory.callers().forEach((pool, use) -> {
            used.put(Labels.of("pool", pool), use.usedBytes());
            limits.put(Labels.of("pool", pool), use.limitBytes());
        });
        gauges("caller_bytes", "Held for callers in each pool of the budget", used);
        gauges("caller_limit_bytes", "The size of each pool of the callers' budget", limits);
        gauge("heap_bytes", "Used on the Java heap", memory.heapBytes());
        gauges("table_rows", "Rows of each memory table", labelled("table", memory.rows()));
    }

    private void addDisk() {
        NodeStatus.Disk disk = status.disk();
        Map<Labels, Long> sizes = new HashMap<>();
        status.memory()
                .bytesByTable()
                .forEach((table, bytes) -> sizes.put(Labels.of("table", table, "storage", "memory"), bytes));
        if (disk != null) {
            disk.bytesByTable()
                    .forEach((table, bytes) -> sizes.put(Labels.of("table", table, "storage", "disk"), bytes));
            gauge("disk_used_bytes", "Taken by the data folder", disk.usedBytes());
            gauge("disk_free_bytes", "Free on the data folder's disk", disk.freeBytes());
            gauge("disk_size_bytes", "The size of the data folder's disk", disk.totalBytes());
            HistogramSnapshot.Builder flushes = HistogramSnapshot.builder()
                    .name(PREFIX + "disk_flush_seconds")
                    .help("How long a synced write takes, by store");
            disk.flushes().forEach((store, latency) -> flushes.dataPoint(histogram("store", store, latency)));
            all.add(flushes.build());
        }
        gauges("table_size_bytes", "Taken by each table with its indexes", sizes);
    }

    private void addCounts() {
        NodeStatus.Counts counts = status.counts();
        gauge("connections", "Clients connected to this node", counts.connections());
        gauge("sessions", "Clients known to the cluster", counts.sessions());
        gauge("locks", "Locks held or waited for", counts.locks());
        gauge("waiting_transactions", "Waiting for a lock, the disk or their client", counts.waiting());
        gauge("leases", "Leases in the cluster", counts.leases());
        gauge("watches", "Watches served by this node", counts.watches());
    }

    private void addActivity() {
        NodeStatus.Activity activity = status.activity();
        Map<String, Long> commits = Map.of("memory", activity.memoryCommits(), "disk", activity.diskCommits());
        counters("commits", "Transactions that this node committed as the lock manager", labelled("log", commits));
        counters("failures", "Requests that ended in an error", labelled("code", activity.failures()));
        counters("reads", "Transactions that wrote nothing", Map.of(Labels.EMPTY, activity.reads()));
        counters("wounds", "Transactions that lost their locks to older ones", Map.of(Labels.EMPTY, activity.wounds()));
        counters("cache_misses", "Reads that went to the disk", Map.of(Labels.EMPTY, activity.cacheMisses()));

        all.add(HistogramSnapshot.builder()
                .name(PREFIX + "commit_latency_seconds")
                .help("How long an answer waits for its commit, by the log that commits it")
                .dataPoint(histogram("log", "memory", activity.memoryLatency()))
                .dataPoint(histogram("log", "disk", activity.diskLatency()))
                .build());
    }

    private static HistogramDataPointSnapshot histogram(String label, String value, NodeStatus.Latency latency) {
        List<Double> bounds = Stream.concat(
                        latency.boundsMicros().stream().map(micros -> micros / MICROS_PER_SECOND),
                        Stream.of(Double.POSITIVE_INFINITY))
                .toList();
        return HistogramDataPointSnapshot.builder()
                .labels(Labels.of(label, value))
                .classicHistogramBuckets(ClassicHistogramBuckets.of(bounds, latency.counts()))
                .sum(latency.sumMicros() / MICROS_PER_SECOND)
                .build();
    }

    private static Map<Labels, Long> labelled(String label, Map<String, Long> values) {
        Map<Labels, Long> labelled = new HashMap<>();
        values.forEach((name, value) -> labelled.put(Labels.of(label, name), value));
        return labelled;
    }

    private void byLog(String name, String help, ToLongFunction<ClusterStatus.Log> value) {
        long disk = value.applyAsLong(status.diskLog());
        gauges(name, help, labelled("log", Map.of("disk", disk, "memory", value.applyAsLong(status.memoryLog()))));
    }

    private void flag(String name, String help, boolean value) {
        gauge(name, help, value ? 1 : 0);
    }

    private void gauge(String name, String help, long value) {
        gauges(name, help, Map.of(Labels.EMPTY, value));
    }

    private void gauge(String name, String help, double value) {
        gauges(name, help, Map.of(Labels.EMPTY, value));
    }

    private void gauges(String name, String help, Map<Labels, ? extends Number> values) {
        GaugeSnapshot.Builder gauge =
                GaugeSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((labels, value) -> gauge.dataPoint(GaugeDataPointSnapshot.builder()
                .labels(labels)
                .value(value.doubleValue())
                .build()));
        all.add(gauge.build());
    }

    private void counters(String name, String help, Map<Labels, Long> values) {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name(PREFIX + name).help(help);
        values.forEach((labels, value) -> counter.dataPoint(CounterDataPointSnapshot.builder()
                .labels(labels)
                .value((double) value)
                .build()));
        all.add(counter.build());
    }
}

package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.node.replica.Engine;
import io.twinlog.ports.Clock;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Storage;
import io.twinlog.transactions.execute.SchemaChanges;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.Disputes.Dispute;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.Quarantine;
import io.twinlog.transactions.state.TableRef;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;

/** Gathers the reasons to doubt this node's rows, and keeps its {@link Quarantine} in step with them. */
final class DivergenceEvidence {
    private static final Logger LOG = NodeLog.of(DivergenceEvidence.class);

    /** Checksums that have not differed for this long differ anew. */
    private static final long UNDECIDED_NANOS = TimeUnit.MINUTES.toNanos(1);

    final Invalidations invalidations;

    private final Logs logs;
    private final Clock clock;
    private final Engine engine;
    private final DiskChecksum disk;
    private final Origins origins;

    /** The kinds of table whose checksum differs, until a full comparison has said in which tables. */
    private final Set<Storage> suspected = EnumSet.noneOf(Storage.class);

    private final Map<Storage, Long> undecidedUntil = new EnumMap<>(Storage.class);
    private Disputes noted = Disputes.NONE;

    /** Those of both logs, since either may be ahead. */
    private List<Dispute> standing = List.of();

    private long reviewedRevision;
    private boolean unrecorded;
    private boolean doubtsSchema;

    private String logged = "";

    DivergenceEvidence(Logs logs, Clock clock, Engine engine, DiskChecksum disk, Origins origins) {
        this.logs = logs;
        this.clock = clock;
        this.engine = engine;
        this.disk = disk;
        this.origins = origins;
        this.invalidations = new Invalidations(logs, clock, engine);
    }

    Disputes noted() {
        return noted;
    }

    /** As {@link #readNote}, for tables that have followed the log since it was last read. */
    void followNote() {
        List<Dispute> before = noted.all();
        readNote();
        noted.all().stream()
                .filter(dispute -> !before.contains(dispute))
                .forEach(dispute -> invalidations.onDifference(dispute.table().storage()));
    }

    /** Stops the workers. */
    void readNote() {
        noted = Disputes.notedIn(engine.memory());
        review();
    }

    void suspect(Storage storage) {
        if (!isUndecided(storage) && !isRecorded(storage)) {
            suspected.add(storage);
            review();
        }
    }

    void acquit(Storage storage) {
        suspected.remove(storage);
        undecidedUntil.remove(storage);
    }

    /** No majority says whose checksum is right. Returns whether that is news. */
    boolean onUndecided(Storage storage) {
        boolean news = !isUndecided(storage);
        suspect(storage);
        unrecorded |= !isRecorded(storage);
        undecidedUntil.put(storage, clock.nowNanos() + UNDECIDED_NANOS);
        return news;
    }

    /** A full comparison found a difference, and lost the lead before that was recorded. */
    void onUnrecorded() {
        unrecorded = true;
    }

    /** Whatever differs is now among the disputes. */
    void onCompared(boolean clean) {
        suspected.clear();
        unrecorded = false;
        if (clean) {
            undecidedUntil.clear();
        }
    }

    boolean isUndecided(Storage storage) {
        return clock.nowNanos() < undecidedUntil.getOrDefault(storage, Long.MIN_VALUE);
    }

    boolean isRecorded(Storage storage) {
        return disputesOf(storage).findAny().isPresent();
    }

    private Stream<Dispute> disputesOf(Storage storage) {
        return standing.stream().filter(dispute -> dispute.table().storage() == storage);
    }

    boolean isDisputed(Storage storage) {
        return isUndecided(storage) || disputesOf(storage).anyMatch(Dispute::tied);
    }

    boolean hasDisputes() {
        return !standing.isEmpty();
    }

    boolean isDisputed() {
        return isDisputed(Storage.MEMORY) || isDisputed(Storage.DISK);
    }

    /** On a tie no seat is better than this one, and its copy gains it no vote. */
    boolean mayBeCopied(Storage storage) {
        boolean isBeingJudged = suspected.contains(storage) && !isUndecided(storage) && !unrecorded;
        return !isBeingJudged
                && disputesOf(storage).allMatch(dispute -> dispute.tied() || !dispute.withholdsOn(logs.name()));
    }

    /** The seats that are right in every decided table, unless this one is too. */
    List<String> betterSeats() {
        return isRight(logs.name())
                ? List.of()
                : Seat.names(logs.seats()).stream().filter(this::isRight).toList();
    }

    private boolean isRight(String node) {
        return standing.stream().allMatch(dispute -> dispute.tied() || !dispute.withholdsOn(node));
    }

    /** Whether a full comparison could tell more about this node than is recorded. */
    boolean wantsComparison() {
        return unrecorded
                || origins.isDiskSuspect()
                || standing.stream()
                        .anyMatch(dispute -> noted.about(dispute.table()).isEmpty())
                || standing.stream().anyMatch(dispute -> !dispute.nodes().contains(logs.name()));
    }

    String waitingFor() {
        return engine.memory().tables().quarantine().describe(EnumSet.allOf(Storage.class));
    }

    void followSchema() {
        boolean doubted = doubtsSchema;
        doubtsSchema = mayHaveAWrongSchema(engine.memory());
        if (engine.memory().schema().revision() != reviewedRevision || doubtsSchema != doubted) {
            review();
        }
    }

    /**
     * Below feature level 7 the schema in use may have come from one wrong disk, even this node's own. So every node waits until a
     * majority is seen to store it. A follower whose own disk disagrees waits for the comparison.
     */
    private boolean mayHaveAWrongSchema(MemoryState memory) {
        return SchemaChanges.needsMigration(memory.schema())
                && (!memory.isSchemaSeconded() || (logs.leadership() == 0 && memory.differsFromOwnDisk()));
    }

    void review() {
        reviewedRevision = engine.memory().schema().revision();
        List<Dispute> recorded = Stream.concat(noted.all().stream(), disk.disputes().all().stream())
                .distinct()
                .toList();
        Map<TableRef, String> names =
                recorded.isEmpty() ? Map.of() : TableNames.of(engine.memory().schema());
        // An id beyond the schema's belongs to a table that this node has yet to hear of, and not to a dropped one.
        int nextId = engine.memory().schema().nextId();
        List<Dispute> live = recorded.stream()
                .filter(dispute ->
                        names.containsKey(dispute.table()) || dispute.table().id() >= nextId)
                .toList();
        if (!live.equals(standing)) {
            standing = live;
            engine.forgetCachedDiskRows();
        }
        Map<TableRef, String> tables = new LinkedHashMap<>();
        for (Dispute dispute : standing) {
            if (dispute.withholdsOn(logs.name())) {
                tables.put(dispute.table(), explain(dispute, TableNames.find(names, dispute.table())));
            }
        }
        Map<Storage, String> kinds = new EnumMap<>(Storage.class);
        suspected.forEach(
                storage -> kinds.put(storage, explain(storage, "their checksum differs from another node's")));
        if (origins.isDiskSuspect()) {
            kinds.put(Storage.DISK, explain(Storage.DISK, "they were found to differ from another node's"));
        }
        if (doubtsSchema) {
            for (Storage storage : Storage.values()) {
                kinds.putIfAbsent(
                        storage,
                        logs.name() + " withholds its " + DivergenceDetector.label(storage)
                                + " tables until a majority of the seats is seen to store the schema in use");
            }
        }
        Quarantine quarantine = new Quarantine(tables, kinds, isRecorded(Storage.DISK));
        engine.memory().tables().setQuarantine(quarantine);
        engine.memory().credentialChanges().onQuarantine(quarantine);
        String waiting = waitingFor();
        if (!waiting.equals(logged)) {
            logged = waiting;
            LOG.warn("{}", waiting.isEmpty() ? "This node serves all tables again" : "In doubt: " + waiting);
        }
    }

    private String explain(Storage storage, String why) {
        return logs.name() + " withholds its " + DivergenceDetector.label(storage)
                + " tables until they have been compared, because " + why;
    }

    private String explain(Dispute dispute, String table) {
        return dispute.tied()
                ? "table " + table + " waits, because the seats differ and no majority of independent copies agrees."
                        + " Bring back any absent seat, or name the right one with: twinlog verify --trust SEAT"
                : logs.name() + " withholds table " + table + " until it is found the same as on "
                        + String.join(", ", dispute.nodes()) + ". For details, run: twinlog verify";
    }
}

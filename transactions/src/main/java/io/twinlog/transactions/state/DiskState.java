package io.twinlog.transactions.state;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.DiskOutcomes.Committed;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * All that the disk log has built. A commit waits in the outbox until a later entry <i>settles</i> it, by noting that
 * the memory log has committed its publish, or by a reset. Only then do its rows and its schema reach the table store,
 * which is therefore never ahead of what is published.
 *
 * <p>Each commit has a <i>disk index</i>. Those count the entries of the disk log, and a batch as one for each of its commits.
 */
public final class DiskState implements DiskMachine {
    private static final int FORMAT = 1;
    private static final int SKIPPED_IDS = 1000;
    private static final long START_OF_2025 = 1_735_689_600;
    private static final int HIGHEST_JUMP = 2_000_000_000;

    private record Settling(long entryIndex, long settledThrough, long settledBytes, Version changesThrough) {}

    private final NavigableMap<Long, DiskCommand.Commit> outbox = new TreeMap<>();

    /** By the disk index of the last commit in each. */
    private final Map<Long, OutboxRow> outboxRows = new HashMap<>();

    private DiskOutcomes outcomes = new DiskOutcomes();
    private final Deque<Settling> unwritten = new ArrayDeque<>();
    private final RequestVersions requestVersions = new RequestVersions();
    private boolean loaded;
    private long loads;
    private long applied;

    /** How many more commits than entries the batches so far have had. */
    private long batchedBeyond;

    private long epoch;
    private long registration;
    private long registeredAt;
    private long settledThrough;
    private long writtenThrough;
    private long abandonedThrough;
    private long memoryTableDroppedAt;
    private long outboxBytes;
    // The sizes of all the commits that have left the outbox, and of those that the table store then took.
    private long settledBytes;
    private long writtenBytes;
    private StoredSchema schema = new StoredSchema();
    private FormerTables formers = new FormerTables();
    private ChangeLog changeLog = new ChangeLog();
    private Version changesWrittenThrough = Version.ZERO;
    private @Nullable StoredTime time;
    /** A copy of the one row of its table, which is not loaded. */
    private @Nullable SiteRecord site;

    public boolean isLoaded() {
        return loaded;
    }

    /** Changes whenever the table store's content is replaced. */
    public long loads() {
        return loads;
    }

    /** The index of the last entry. */
    public long applied() {
        return applied;
    }

    /** No later commit can have this disk index or a lower one. */
    public long lastDiskIndex() {
        return diskIndexOf(applied);
    }

    /** For an entry that no applied batch follows. */
    public long diskIndexOf(long entryIndex) {
        return entryIndex + batchedBeyond;
    }

    /** The index of an entry that comes no sooner than the commit with this disk index. */
    public long entryCovering(long diskIndex) {
        return applied + Math.max(0, diskIndex - lastDiskIndex());
    }

    public long epoch() {
        return epoch;
    }

    /** The highest so far. */
    public long registration() {
        return registration;
    }

    /** The index of the entry that began the current registration, or zero if a reset has ended it. */
    public long registeredAt() {
        return registeredAt;
    }

    /** The index of the last commit that has left the outbox. The table store holds no later rows. */
    public long settledThrough() {
        return settledThrough;
    }

    /** The table store holds the rows of every commit up to this one. */
    public long writtenThrough() {
        return writtenThrough;
    }

    /** The outcome of a commit up to this index may have been dropped before its client had it. */
    public long abandonedThrough() {
        return abandonedThrough;
    }

    /** Whether a commit after this index has dropped a memory table, up to the one that left this schema. */
    public boolean droppedMemoryTableAfter(long index, Schema published) {
        return memoryTableDroppedAt > index || lacksMemoryTable(schema.get(), published);
    }

    private static boolean lacksMemoryTable(Schema earlier, Schema later) {
        Set<TableRef> kept = later.tables().stream().map(TableRef::of).collect(Collectors.toSet());
        return earlier.tables().stream().map(TableRef::of).anyMatch(table -> !table.onDisk() && !kept.contains(table));
    }

    /** The schema as of {@link #settledThrough}. */
    public Schema schema() {
        return schema.get();
    }

    public boolean keepsFormerTablesThroughEras() {
        return formers.areKeptThroughEras();
    }

    /** The tables with the names that they had at a client's version, if the table store knows those. */
    public Optional<List<Table>> tablesAt(Version at, List<Integer> tableIds) {
        return formers.mayBeOfAnotherHistory(at) ? Optional.empty() : tablesOfOutcome(at, tableIds);
    }

    /** The same for the version of an outcome that this history has kept. */
    public Optional<List<Table>> tablesOfOutcome(Version at, List<Integer> tableIds) {
        return formers.at(at, tableIds, epoch, schema.get());
    }

    /** It is another object after the table store's content was replaced, or the log erased. */
    public ChangeLog changeLog() {
        return changeLog;
    }

    /** The table store holds the change log up to this version at least. */
    public Version changesWrittenThrough() {
        return changesWrittenThrough;
    }

    /** The table as of a commit in the change log, or null if that is forgotten. */
    public @Nullable Table tableOfCommit(Version version, int tableId) {
        // Release 0.6 did not note which tables it forgot. While the log has every commit, only a lack of room made it
        // forget.
        boolean beganEmpty = changeLog.hasEveryCommit()
                && (schema.get().identities().hasNoOlderPast() || formers.hasAlwaysHadRoom());
        return formers.ofCommit(beganEmpty ? formers.notBeforeFirstCommit(version) : version, tableId, schema.get());
    }

    /** Null until a lock manager has stored one. */
    public @Nullable StoredTime time() {
        return time;
    }

    /** As of the last settled commit. */
    public SiteRecord site(long clusterId) {
        return SiteRecord.inEffect(site, clusterId, epoch);
    }

    /** A restored cluster has those of the site whose tables it has. */
    public SiteMarks siteMarks() {
        return site == null ? SiteMarks.NONE : site.marks();
    }

    public boolean hasOtherSite(long clusterId) {
        return site != null && site.siteId() == clusterId && site.otherId() != 0;
    }

    @Override
    public long lowestEpoch(long clusterId) {
        return site(clusterId).epoch();
    }

    @Override
    public boolean hasUnsettledCommits() {
        return !outbox.isEmpty();
    }

    @Override
    public long sharedId(long clusterId) {
        return site(clusterId).sharedId();
    }

    public NavigableMap<Long, DiskCommand.Commit> outbox() {
        return Collections.unmodifiableNavigableMap(outbox);
    }

    public Map<CallId, Committed> outcomes() {
        return outcomes.all();
    }

    public long outboxBytes() {
        return outboxBytes;
    }

    /** The size of the commits that have left the outbox, and still wait on the heap for the table store. */
    public long unwrittenBytes() {
        return settledBytes - writtenBytes;
    }

    public long outcomeBytes() {
        return outcomes.resultBytes();
    }

    @Override
    public void unload() {
        loaded = false;
        loads++;
        outbox.clear();
        outboxRows.clear();
        outcomes = new DiskOutcomes();
        unwritten.clear();
        applied = batchedBeyond = epoch = registration = registeredAt = 0;
        settledThrough = writtenThrough = abandonedThrough = memoryTableDroppedAt = 0;
        outboxBytes = settledBytes = writtenBytes = 0;
        schema = new StoredSchema();
        formers = new FormerTables();
        changeLog = new ChangeLog();
        changesWrittenThrough = Version.ZERO;
        time = null;
        site = null;
    }

    @Override
    public void check(List<StoredRow> state) {
        state.forEach(StoredSchema::check);
    }

    @Override
    public void load(List<StoredRow> state) {
        check(state);
        unload();
        List<StoredRow> unsettled = new ArrayList<>();
        for (StoredRow row : state) {
            ByteSource key = new ByteSource(row.key(), 1, row.key().length - 1);
            ByteSource value = new ByteSource(row.value());
            switch (key.readByte()) {
                case DiskKeys.HEAD -> readHead(value);
                case DiskKeys.SCHEMA -> schema.load(row.value());
                case DiskKeys.TABLE -> schema.loadTable(row.value());
                case DiskKeys.FORMER -> formers.load(key, value);
                case DiskKeys.CHANGE_LOG -> changeLog.load(key, value);
                case DiskKeys.TIME -> time = StoredTime.read(value);
                case DiskKeys.SITE -> site = SiteRecord.decode(row.value());
                case DiskKeys.OUTBOX -> unsettled.add(row);
                case DiskKeys.OUTCOME -> outcomes.loadRow(key, value);
                case DiskKeys.OUTCOME_PAGE -> outcomes.loadPage(key, value);
                default -> throw new MalformedException("the table store has a key of a later format");
            }
        }
        unsettled.forEach(this::enqueue);
        writtenThrough = settledThrough;
        loaded = true;
    }

    @Override
    public void apply(long index, byte[] encoded, WriteBatch effects) {
        applied = index;
        DiskCommand command = DiskCommand.decode(encoded);
        boolean current = registeredAt != 0 && command.registration() == registration;
        switch (command) {
            case DiskCommand.Register register
            when register.registration() > registration -> {
                registration = register.registration();
                registeredAt = index;
                writeHead(effects);
            }
            case DiskCommand.Commit _, DiskCommand.Batch _
            when current -> commit(index, command.commits(), encoded, effects);
            case DiskCommand.Settle settle
            when current -> {
                settle.confirmed().forEach(call -> outcomes.forget(call, effects));
                settle.abandoned()
                        .forEach(call -> abandonedThrough = Math.max(abandonedThrough, outcomes.forget(call, effects)));
                settle.positions().forEach(position -> settleOldest(position, 0, effects));
                if (!settle.confirmed().isEmpty() || !settle.abandoned().isEmpty()) {
                    formers.forgetUnneeded(this::firstToName, schema.get(), effects);
                }
                writeHead(effects);
            }
            case DiskCommand.Time stored when current -> storeTime(stored.time(), effects);
            case DiskCommand.KeepFormerTables keep when current -> formers.beginKeeping(keep.throughEras(), effects);
            case DiskCommand.TendChangeLog order
            when current -> {
                changeLog.tend(order, this, effects);
                formers.forgetUnneeded(this::firstToName, schema.get(), effects);
            }
            default -> {}
        }
    }

    private void commit(long index, List<DiskCommand.Commit> commits, byte[] encoded, WriteBatch effects) {
        OutboxRow row = new OutboxRow(diskIndexOf(index), index);
        enqueue(row, commits);
        effects.put(row.key(), encoded);
        outcomes.add(row.firstIndex(), commits, epoch, effects);
        if (commits.size() > 1) {
            batchedBeyond += commits.size() - 1;
            writeHead(effects);
        }
    }

    private void storeTime(StoredTime next, WriteBatch effects) {
        time = next;
        effects.put(
                DiskKeys.state(DiskKeys.TIME).toByteArray(),
                next.write(new ByteSink()).toByteArray());
    }

    /** Repeats a commit of a continuous backup, on the tables of a full one. */
    void redo(RedoRecord record, WriteBatch effects) {
        LoggedCommit commit = record.commit();
        record.writeRows(effects);
        if (commit.schemaChange() != null) {
            changeSchema(commit.schemaChange(), commit.version(), effects);
        }
        long millis = commit.position().expiryMillis();
        if (millis != expiryMillis()) {
            // What the full backup knows of the machines' uptimes may have been overtaken since.
            storeTime(new StoredTime(millis, List.of(), time != null && time.unconfirmed()), effects);
        }
    }

    long expiryMillis() {
        return time == null ? 0 : time.millis();
    }

    @Override
    public void reset(long index, long newEpoch, WriteBatch effects) {
        applied = index;
        long sureThrough = unpublishedThrough();
        boolean keepsEarliest = schema.get().identities().isMigrated();
        if (outboxRows.values().stream().anyMatch(row -> row.firstIndex() <= settledThrough)) {
            Coverage.HALF_SETTLED_BATCH_RESET.mark();
        }
        for (long earliest = sureThrough; !outbox.isEmpty(); ) {
            Map.Entry<Long, DiskCommand.Commit> oldest = outbox.firstEntry();
            // Commits are published in this order, and each takes a position of its own.
            earliest = Math.max(earliest, oldest.getValue().time().position()) + 1;
            settleOldest(Version.END_OF_EPOCH + oldest.getKey(), keepsEarliest ? earliest : 0, effects);
        }
        changeLog.onReset(settledThrough, sureThrough, newEpoch, effects);
        if (site != null && site.phase() == SiteRecord.Phase.EMPTY && epoch < site.epoch()) {
            // The IDs of the tables that it has dropped will be used again.
            changeLog = changeLog.erase(effects);
        } else if (Generations.isStandby(epoch) && !Generations.isStandby(newEpoch)) {
            // A watcher has the other site's versions, and a standby's log has no old rows.
            changeLog.distrustBefore(new Version(newEpoch, 0), effects);
        }
        epoch = newEpoch;
        registeredAt = 0;
        writeHead(effects);
    }

    /** No commit in the outbox can have been published by this position. */
    private long unpublishedThrough() {
        Map.Entry<Long, DiskCommand.Commit> oldest = outbox.firstEntry();
        Version settled = changeLog.head().version();
        return oldest == null
                ? Long.MAX_VALUE
                : Math.max(oldest.getValue().time().position(), settled.epoch() == epoch ? settled.position() : 0);
    }

    /** Takes a row of the outbox that was not loaded, and settles it as a reset would. No earlier one may be left. */
    void settleStored(StoredRow row, WriteBatch effects) {
        long index = OutboxRow.of(row.key()).entryIndex();
        enqueue(row);
        reset(index, epoch, effects);
        written(index);
    }

    /** Returns false, and does nothing, unless the next commit would get the disk index of a settled one. */
    boolean mendCountOfBatches(long lastEntry, WriteBatch effects) {
        if (settledThrough <= diskIndexOf(lastEntry)) {
            return false;
        }
        batchedBeyond = settledThrough - lastEntry;
        writeHead(effects);
        return true;
    }

    @Override
    public void beginEra(long index, long number, WriteBatch effects) {
        Schema before = schema.get();
        // The other site can tell by the chain of checksums whether anything was lost. Marks show feature level 8.
        boolean keepsLog = site != null && !site.marks().equals(SiteMarks.NONE) && changeLog.hasBegun();
        // LoggedCommit tells an era's commit by its revision.
        long revision = Math.max(before.revision() + 1, keepsLog ? number + 1 : number);
        // An id is an int, so it jumps to the time in seconds, and counts those from a later year.
        int seconds = Math.clamp(Generations.countOf(number) / 1000 - START_OF_2025, 0, HIGHEST_JUMP);
        // A standby's ids are its primary's.
        int nextId = Generations.isStandby(number) ? before.nextId() : Math.max(before.nextId() + SKIPPED_IDS, seconds);
        SchemaChange jump =
                new SchemaChange.Edit(new SchemaEdit(before.revision(), revision, nextId, List.of(), List.of()), "");
        Version start = new Version(number, 0);
        schema.apply(jump, start, effects);
        // A standby gets any lost revocation from its primary again.
        boolean follows = site != null
                && Generations.isStandby(number)
                && !site.progress().isNone();
        String occasion = (follows ? CredentialHold.OF_STANDBY : "era") + "-" + number;
        if (keepsLog) {
            byte[] writes = CredentialHold.asWrites(before, occasion);
            changeLog.beginEra(
                    new DiskCommand.Commit(registration, new CallId(0, 0), new byte[0], jump, writes),
                    start,
                    expiryMillis(),
                    effects);
        } else {
            // A client may hold a version of the history that was given up.
            changeLog = changeLog.breakOff(effects);
        }
        formers = formers.inEra(number, effects);
        if (CredentialHold.put(before, occasion, effects) || keepsLog) {
            // It counts as a commit, so that no node reads the credentials from a store that lacks the row.
            settledThrough = diskIndexOf(index);
            writeHead(effects);
        }
    }

    @Override
    public void survive(List<StoredRow> state, long index, WriteBatch effects) {
        StoredState stored = new StoredState();
        state.forEach(stored::add);
        stored.eraseChangeLog(effects);
        var _ = CredentialHold.put(stored.schema(), "recovered-" + stored.epoch() + "-" + index, effects);
    }

    @Override
    public void written(long index) {
        while (!unwritten.isEmpty() && unwritten.getFirst().entryIndex <= index) {
            Settling written = unwritten.removeFirst();
            writtenThrough = written.settledThrough;
            writtenBytes = written.settledBytes;
            changesWrittenThrough = written.changesThrough;
        }
    }

    @Override
    public List<byte[]> rowsWrittenBy(byte[] command) {
        List<byte[]> keys = new ArrayList<>();
        for (DiskCommand.Commit commit : DiskCommand.decode(command).commits()) {
            for (Writes writes = new Writes(new ByteSource(commit.writes())); writes.next(); ) {
                if (writes.onDisk()) {
                    keys.add(DiskKeys.row(writes.tableId(), writes.key()));
                }
            }
        }
        return keys;
    }

    @Override
    public long firstHeldBack(List<StoredRow> state) {
        return state.stream()
                .filter(row -> row.key()[0] == StoreKeys.ENGINE && row.key()[1] == DiskKeys.OUTBOX)
                .mapToLong(row -> OutboxRow.of(row.key()).entryIndex())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private void enqueue(StoredRow row) {
        enqueue(OutboxRow.of(row.key()), DiskCommand.decode(row.value()).commits());
    }

    /** The first commits of a stored batch may be settled already. */
    private void enqueue(OutboxRow row, List<DiskCommand.Commit> commits) {
        long index = row.firstIndex();
        if (index <= settledThrough) {
            Coverage.HALF_SETTLED_BATCH_LOADED.mark();
        }
        for (DiskCommand.Commit commit : commits) {
            if (index > settledThrough) {
                outbox.put(index, commit);
                outboxBytes += commit.bytes();
            }
            index++;
        }
        outboxRows.put(index - 1, row);
    }

    private void settleOldest(long position, long earliestPosition, WriteBatch effects) {
        Map.Entry<Long, DiskCommand.Commit> oldest = Objects.requireNonNull(outbox.pollFirstEntry());
        Version version = new Version(epoch, position);
        DiskCommand.Commit commit = requestVersions.stamp(oldest.getValue(), schema.get(), version);
        settledThrough = oldest.getKey();
        outboxBytes -= commit.bytes();
        settledBytes += commit.bytes();
        OutboxRow emptied = outboxRows.remove(settledThrough);
        if (emptied != null) {
            effects.delete(emptied.key());
        }
        commit = AuditTrail.withRow(commit, version);
        for (Writes writes = new Writes(new ByteSource(commit.writes())); writes.next(); ) {
            if (writes.onDisk()) {
                writeRow(DiskKeys.row(writes.tableId(), writes.key()), writes.value(), effects);
            }
            if (writes.tableId() == TableRef.SITE.id()) {
                onSiteWritten(Objects.requireNonNull(writes.value()), effects);
            }
        }
        changeLog.append(commit, version, expiryMillis(), effects);
        formers.onSettled(version, effects);
        if (commit.schemaChange() != null) {
            changeSchema(commit.schemaChange(), version, effects);
        }
        outcomes.settle(commit.call(), position, earliestPosition, effects);
    }

    /** A standby's rows have deadlines by its primary's time, so that is the time from which it goes on. */
    private void onSiteWritten(byte[] row, WriteBatch effects) {
        site = SiteRecord.decode(row);
        effects.put(DiskKeys.state(DiskKeys.SITE).toByteArray(), row);
        long millis = site.progress().expiryMillis();
        if (Generations.isStandby(epoch) && millis != 0 && millis != expiryMillis()) {
            storeTime(new StoredTime(millis, List.of(), false), effects);
        }
    }

    static void writeRow(byte[] key, byte @Nullable [] value, WriteBatch effects) {
        if (value == null) {
            effects.delete(key);
        } else {
            effects.put(key, value);
        }
    }

    private void changeSchema(SchemaChange change, Version version, WriteBatch effects) {
        Schema before = schema.get();
        schema.apply(change, version, effects);
        Schema changed = schema.get();
        Set<TableRef> kept = new HashSet<>(TableRef.allOf(changed));
        for (TableRef table : TableRef.allOf(before)) {
            if (table.onDisk() && !kept.contains(table)) {
                effects.deleteRange(DiskKeys.tableStart(table.id()), DiskKeys.tableStart(table.id() + 1));
                changeLog.onDropped(table.id(), effects);
            }
        }
        if (lacksMemoryTable(before, changed)) {
            memoryTableDroppedAt = settledThrough;
        }
        long surelyThrough = version.position() < Version.END_OF_EPOCH ? version.position() : lastSettledOutcome();
        formers.onChange(
                settledThrough, version, surelyThrough, PastTables.superseded(before, changed), changed, effects);
    }

    /** No earlier commit needs the names that its columns had. */
    private long firstToName() {
        return outcomes().values().stream().mapToLong(Committed::diskIndex).reduce(changeLog.startIndex(), Math::min);
    }

    /** The highest position in this epoch that an outcome got before the reset, or zero. */
    private long lastSettledOutcome() {
        return outcomes().values().stream()
                .filter(outcome -> outcome.epoch() == epoch && outcome.position() < Version.END_OF_EPOCH)
                .mapToLong(Committed::position)
                .max()
                .orElse(0);
    }

    private void writeHead(WriteBatch effects) {
        unwritten.add(new Settling(
                applied, settledThrough, settledBytes, changeLog.head().version()));
        outcomes.writePages(effects);
        changeLog.writeHead(effects);
        schema.seal(effects);
        ByteSink head = new ByteSink().writeByte(FORMAT).writeVarLong(epoch);
        head.writeVarLong(registration).writeVarLong(registeredAt);
        head.writeVarLong(settledThrough).writeVarLong(abandonedThrough).writeVarLong(memoryTableDroppedAt);
        if (batchedBeyond != 0) {
            head.writeVarLong(batchedBeyond);
        }
        effects.put(DiskKeys.state(DiskKeys.HEAD).toByteArray(), head.toByteArray());
    }

    private void readHead(ByteSource head) {
        int format = head.readByte();
        if (format != FORMAT) {
            throw new MalformedException("the table store has format " + format);
        }
        epoch = head.readVarLong();
        registration = head.readVarLong();
        registeredAt = head.readVarLong();
        settledThrough = head.readVarLong();
        abandonedThrough = head.readVarLong();
        // A folder of release 0.1 lacks this field.
        memoryTableDroppedAt = head.hasRemaining() ? head.readVarLong() : 0;
        batchedBeyond = head.hasRemaining() ? head.readVarLong() : 0;
    }

    @Override
    public boolean mayHaveDropped() {
        int idsInUse = schema().tables().stream()
                .mapToInt(table -> 1 + table.indexes().size())
                .sum();
        return Schema.FIRST_TABLE_ID + idsInUse < schema().nextId();
    }
}

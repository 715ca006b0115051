package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.RowChanges;
import io.twinlog.transactions.locks.Chain;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.locks.Span;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.ChangeNote;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Strict two-phase locking, for interactive, disk and mixed transactions. Writes stay private until the commit.
 * A run only notes the locks that it needs. Its latches, and holding off safepoints, keep what it read still until it {@link #takeLocks takes} them.
 */
public final class LockingWorkspace extends WritingWorkspace {
    private static final class Pending {
        final byte @Nullable [] value;

        /** The row before the transaction; an empty stand-in if it was overwritten unread. */
        final byte @Nullable [] original;

        private int hash = RowKey.UNHASHED;

        Pending(byte @Nullable [] value, byte @Nullable [] original) {
            this.value = value;
            this.original = original;
        }

        /** A long key is hashed once, however many scans meet it. */
        int hashIn(MemoryTable rows, byte[] key) {
            hash = hash == RowKey.UNHASHED ? rows.hashOf(new RowKey(key)) : hash;
            return hash;
        }
    }

    private record Overwritten(
            NavigableMap<byte[], Pending> rows,
            byte[] key,
            @Nullable Pending earlier) {}

    // What a needed lock, and a private write, take of the heap beside their keys and values.
    private static final int NEED_BYTES = 64;
    private static final int WRITE_BYTES = 160;

    /** A run may need one lock many times. The repeats are looked for only once its needs take this much. */
    private static final int UNSIFTED_BYTES = 512 << 10;

    private static final byte[] UNKNOWN_ROW = {};

    private final ArrayList<LockTable.Need> needs = new ArrayList<>();
    private long neededBytes;
    private long siftAtBytes;
    private boolean locksOneStep;
    private boolean isStepUnlocked;
    private final Map<TableRef, NavigableMap<byte[], Pending>> pending = new LinkedHashMap<>();
    private final ArrayList<Overwritten> undoOfRun = new ArrayList<>();
    private @Nullable SchemaChange schemaChange;
    private @Nullable ChainView chain;
    private boolean usesMemory;
    private List<AuditNote> notes = List.of();
    private @Nullable ChangeNote changeNote;
    /** The lease that this run last found open, and has locked, and whose it is. */
    private long openLease;

    private String ownerOfOpenLease = "";

    // The totals before the last run.
    private boolean earlierRanWriteStep;
    private int earlierWriteCount;
    private long earlierWriteBytes;
    private long earlierGrowthBytes;
    private Map<Integer, Long> earlierGrowthByTable = Map.of();

    public LockingWorkspace(MemoryState state, TableAccess access, DiskRows.Reader diskRows, HeapMeter heap) {
        super(state, access, diskRows, heap);
    }

    /** Whether the call will probably write a disk table, and so should run here from the start. */
    public static boolean isLikelyFor(CallFrame call) {
        Plan plan = call.plan();
        return plan != null && plan.wroteDisk().get();
    }

    public static void noteDiskWrite(CallFrame call, boolean wrote) {
        Plan plan = call.plan();
        if (plan != null && plan.wroteDisk().get() != wrote) {
            plan.wroteDisk().set(wrote);
        }
    }

    /** About what its private rows and the locks that the last run needs take of the heap, with the copies that a commit makes. */
    public long commitBytes() {
        return 2 * writeBytes
                + needs.stream().mapToLong(need -> need.span().lockBytes()).sum();
    }

    /** Takes the locks that the last run needs. See {@link LockTable#acquire}. */
    public @Nullable LockOwner takeLocks(LockTable locks, LockOwner owner, long nowNanos, long deadlineNanos) {
        return taking(owner, () -> locks.acquire(owner, needs, nowNanos, deadlineNanos));
    }

    /**
     * The same for a run that goes on to the disk log. See {@link LockTable#acquireForDisk}.
     *
     * @param passesOn whether later writers may take its locks before it is published
     */
    public @Nullable LockOwner takeLocksForDisk(
            LockTable locks, LockOwner owner, long seenThrough, boolean passesOn, long nowNanos, long deadlineNanos) {
        Chain.Writes writes = passesOn ? new PassedWrites() : null;
        return taking(owner, () -> locks.acquireForDisk(owner, needs, seenThrough, writes, nowNanos, deadlineNanos));
    }

    private @Nullable LockOwner taking(LockOwner owner, Supplier<@Nullable LockOwner> acquire) {
        try {
            if (keepsRecord) {
                owner.allowForRecord();
            }
            return acquire.get();
        } finally {
            locksSearched = owner.searched();
            forgetNeeds();
        }
    }

    private final class PassedWrites implements Chain.Writes {
        /** The record of a keyed request lacks its version until it is published. */
        @Override
        public boolean passesOn(int tableId) {
            Table table = schema().withId(tableId);
            return table == null || !KeyedRequests.isTable(table.name());
        }

        @Override
        public Chain.@Nullable Write to(int tableId, byte[] key) {
            for (Map.Entry<TableRef, NavigableMap<byte[], Pending>> own : pending.entrySet()) {
                Pending write = own.getKey().id() == tableId ? own.getValue().get(key) : null;
                if (write != null) {
                    return new Chain.Write(write.value);
                }
            }
            return null;
        }
    }

    /** Lets its runs see the commits that are on their way. */
    public void lookThrough(@Nullable ChainView view) {
        chain = view;
    }

    /** A run that has failed on unpublished rows counts as one that wrote nothing, and keeps the locks that it needs. */
    @Override
    @Nullable
    Failure onFailure(Failure failure, ByteSink result) {
        if (chain == null || !chain.sawACommit() || !missed().isEmpty()) {
            return failure;
        } else if (chain.keep(failure)) {
            undoWrites();
            result.clear();
        } else {
            stopFor(Obstacle.NEEDS_LOCKS);
        }
        return null;
    }

    @Override
    void begin() {
        super.begin();
        if (chain != null) {
            chain.begin();
        }
        needs.clear();
        neededBytes = 0;
        siftAtBytes = UNSIFTED_BYTES;
        undoOfRun.clear();
        openLease = 0;
        isStepUnlocked = false;
        noteTotals();
    }

    /** Whether the next runs only read, and lock only for the first step after their last check. */
    public void setLocksOneStep(boolean value) {
        locksOneStep = value;
    }

    void runSteps(Action[] actions, CallFrame frame, ByteSink result) {
        if (!locksOneStep) {
            Action.runAll(actions, frame, this, result);
            return;
        }
        int locked = actions.length;
        while (locked > 0 && !(actions[locked - 1] instanceof CheckAction)) {
            locked--;
        }
        for (int at = 0; at < actions.length; at++) {
            isStepUnlocked = at != locked;
            Action.runAll(new Action[] {actions[at]}, frame, this, result);
        }
    }

    private void noteTotals() {
        earlierRanWriteStep = ranWriteStep;
        earlierWriteCount = writeCount;
        earlierWriteBytes = writeBytes;
        earlierGrowthBytes = growthBytes;
        earlierGrowthByTable = Map.copyOf(growthByTable);
    }

    /** The writes of an interactive transaction's earlier parts stay. */
    @Override
    public void discard() {
        undoWrites();
        forgetNeeds();
    }

    private void undoWrites() {
        while (!undoOfRun.isEmpty()) {
            Overwritten last = undoOfRun.removeLast();
            last.rows.compute(last.key, (_, _) -> last.earlier);
        }
        ranWriteStep = earlierRanWriteStep;
        writeCount = earlierWriteCount;
        writeBytes = earlierWriteBytes;
        growthBytes = earlierGrowthBytes;
        growthByTable.clear();
        growthByTable.putAll(earlierGrowthByTable);
        schemaChange = null;
        notes = List.of();
        changeNote = null;
        undoOfRun.trimToSize();
    }

    private void forgetNeeds() {
        needs.clear();
        needs.trimToSize();
    }

    /** The last run's writes can no longer be discarded. */
    public void keepWrites() {
        keyRecords.keep();
        undoOfRun.clear();
        undoOfRun.trimToSize();
        noteTotals();
    }

    /** About what its private rows take of the heap between runs. */
    public long heapBytes() {
        return writeBytes + (long) WRITE_BYTES * writeCount;
    }

    private void lock(TableRef table, Span span, boolean exclusive) {
        usesMemory |= !table.onDisk();
        var _ = need(new LockTable.Need(table.id(), span, exclusive));
    }

    /** Returns what a commit that is on its way has written to the row, if the run can see that. */
    private Chain.@Nullable Write lockRow(TableRef table, byte[] key, boolean exclusive) {
        usesMemory |= !table.onDisk();
        return need(new LockTable.Need(table.id(), Span.prefix(key), exclusive, true));
    }

    private Chain.@Nullable Write need(LockTable.Need need) {
        if (isStepUnlocked) {
            return null;
        }
        needs.add(need);
        neededBytes += bytesOf(need);
        if (neededBytes > siftAtBytes) {
            Set<LockTable.Need> seen = new TreeSet<>(LockTable.Need.ORDER);
            needs.removeIf(one -> !seen.add(one));
            neededBytes = needs.stream().mapToLong(LockingWorkspace::bytesOf).sum();
            siftAtBytes = neededBytes + Math.max(UNSIFTED_BYTES, neededBytes / 2);
            checkSize(neededBytes, Limits.LOCK_BYTES_PER_TRANSACTION, "bytes of locks in a transaction");
        }
        return chain == null ? null : chain.look(need);
    }

    private static long bytesOf(LockTable.Need need) {
        return NEED_BYTES + need.span().keyBytes();
    }

    @Override
    void lockTable(TableRef table, boolean exclusive) {
        lock(table, Span.TABLE, exclusive);
    }

    @Override
    int get(TableRef table, RowKey key, boolean forWrite, @Nullable ByteSink out) {
        byte[] exactKey = key.toByteArray();
        Chain.Write passed = lockRow(table, exactKey, forWrite);
        NavigableMap<byte[], Pending> written = pending.get(table);
        Pending own = written == null ? null : written.get(exactKey);
        byte[] value;
        if (own != null) {
            value = own.value;
        } else if (passed != null) {
            tables.quarantine().check(table);
            value = passed.value();
        } else {
            return super.get(table, key, forWrite, out);
        }
        if (value != null && out != null) {
            out.writeRaw(value);
        }
        countRead(lengthOf(value));
        return lengthOf(value);
    }

    /** The lock covers only what was seen. */
    @Override
    void scan(TableRef table, KeyRange range, int rows, boolean forWrite, Predicate<StoredRow> consumer) {
        if (range.isEmpty()) {
            return;
        }
        List<StoredRow> refused = new ArrayList<>(1);
        Predicate<StoredRow> notingEnd = row -> consumer.test(row) || !refused.add(row);
        byte[] to = range.to();
        NavigableMap<byte[], Pending> own = pendingIn(table);
        own = to == null ? own.tailMap(range.from(), true) : own.subMap(range.from(), true, to, false);
        boolean complete = range.inHashOrder()
                ? scanInHashOrder(table, range, source(table, range, rows, forWrite), notingEnd)
                : RowChanges.scan(
                        source(table, range, rows, forWrite),
                        changesIn(range.descending() ? own.descendingMap() : own),
                        range.descending(),
                        notingEnd);
        if (complete || range.inHashOrder()) {
            lock(table, Span.range(range.from(), to), forWrite);
        } else if (!refused.isEmpty()) {
            byte[] end = refused.getFirst().key();
            lock(
                    table,
                    range.descending() ? Span.range(end, to) : Span.range(range.from(), Keys.successor(end)),
                    forWrite);
        }
    }

    /** A scan takes its changes one after another, so no key needs a search. */
    private RowChanges.Cursor changesIn(NavigableMap<byte[], Pending> own) {
        Iterator<Map.Entry<byte[], Pending>> rest = own.entrySet().iterator();
        return _ -> rest.hasNext() ? read(rest.next()) : null;
    }

    private RowChanges.Change read(Map.Entry<byte[], Pending> own) {
        countRead(lengthOf(own.getValue().value));
        return new RowChanges.Change(own.getKey(), own.getValue().value);
    }

    private boolean scanInHashOrder(
            TableRef table, KeyRange range, RowChanges.Source source, Predicate<StoredRow> consumer) {
        tables.quarantine().check(table);
        MemoryTable rows = tables.table(table.id());
        HashOrderedChanges changes = new HashOrderedChanges(rows, range.after());
        for (Map.Entry<byte[], Pending> own : pendingIn(table).entrySet()) {
            changes.add(read(own), own.getValue().hashIn(rows, own.getKey()));
        }
        return changes.scanOver(source, consumer);
    }

    @Override
    int write(TableRef table, RowKey key, @Nullable ByteSink value, @Nullable ByteSink wantedOld) {
        ByteSink old = wantedOld == null ? new ByteSink(0) : wantedOld;
        int oldAt = old.size();
        int oldLength = get(table, key, true, old);
        byte[] before = oldLength == Writes.NONE ? null : old.copy(oldAt, oldLength);
        byte[] after = value == null ? null : RowStamps.stamp(table, value.toByteArray(), before, this);
        keep(table, key.toByteArray(), after, before);
        return oldLength;
    }

    @Override
    void overwrite(TableRef table, byte[] key, byte @Nullable [] value, byte[] old) {
        if (table.onDisk()) {
            var _ = lockRow(table, key, true);
            keep(table, key, value, old);
        } else if (table.equals(TableRef.NOTES)) {
            // An expiry's note exists, keeps its size and is never read. A lock would make all disk tables take turns.
            keep(table, key, value, value);
        } else {
            super.overwrite(table, key, value, old);
        }
    }

    /** For a disk row that another lock of this transaction protects, and that no watcher sees. */
    void putUnlocked(TableRef table, byte[] key, byte[] value) {
        keep(table, key, value, value);
    }

    /** For a standby, which has no other writer and no watcher. Its primary has held the write to the limits. */
    void repeat(TableRef table, byte[] key, byte @Nullable [] value) {
        pendingIn(table).put(key, new Pending(value, UNKNOWN_ROW));
        writeCount++;
        writeBytes += key.length + (value == null ? 0 : value.length);
        checkSize(writeBytes, Long.MAX_VALUE, "bytes");
    }

    private void keep(TableRef table, byte[] key, byte @Nullable [] value, byte @Nullable [] old) {
        if (locksOneStep) {
            throw ErrorCode.BAD_REQUEST.failure("a part that locks only one step cannot write");
        }
        NavigableMap<byte[], Pending> own = pendingIn(table);
        // A first write is by far the most common, and takes only this one search.
        Pending earlier = own.put(key, new Pending(value, old));
        byte[] original = earlier == null ? old : earlier.original;
        if (value == null && original == null) {
            own.remove(key);
        } else if (earlier != null) {
            own.put(key, new Pending(value, original));
        }
        undoOfRun.add(new Overwritten(own, key, earlier));
        countWrite(table, key.length, lengthOf(value), lengthOf(old));
        if (value != null) {
            keyRecords.compare(table, old == null ? key : old, 0, lengthOf(old), value, value.length);
        }
    }

    private NavigableMap<byte[], Pending> pendingIn(TableRef table) {
        return pending.computeIfAbsent(table, _ -> new TreeMap<>(Arrays::compareUnsigned));
    }

    @Override
    String ownerOfOpenLease(long epoch, long number) {
        if (openLease == 0 || number != openLease || epoch != state.epoch()) {
            ownerOfOpenLease = super.ownerOfOpenLease(epoch, number);
            openLease = number;
        }
        return ownerOfOpenLease;
    }

    @Override
    LockingWorkspace withLocks() {
        return this;
    }

    void changeSchema(SchemaChange change) {
        schemaChange = change;
    }

    public @Nullable SchemaChange schemaChange() {
        return schemaChange;
    }

    void noteChange(ChangeNote note) {
        if (changeNote != null) {
            throw ErrorCode.BAD_REQUEST.failure("a transaction has only one note");
        }
        changeNote = note;
        writeBytes += note.encode().length;
    }

    public @Nullable ChangeNote changeNote() {
        return changeNote;
    }

    void note(List<AuditNote> all) {
        notes = all;
    }

    public List<AuditNote> notes() {
        return notes;
    }

    /** Whether any run has read or written a memory table. */
    public boolean usesMemory() {
        return usesMemory;
    }

    public boolean commitsOnDisk() {
        for (Map.Entry<TableRef, NavigableMap<byte[], Pending>> own : pending.entrySet()) {
            if (own.getKey().onDisk() && !own.getValue().isEmpty()) {
                return true;
            }
        }
        return schemaChange != null || !notes.isEmpty() || changeNote != null;
    }

    /** Makes the private writes in another workspace, for a transaction that does not commit on disk. */
    public void copyWritesTo(Workspace direct) {
        direct.keepsRecord = keepsRecord;
        if (hasWritten()) {
            direct.noteWriteStep();
        }
        pending.forEach((table, own) -> own.forEach((key, write) -> direct.overwrite(table, key, write.value)));
    }

    /** Gives up the private rows, as {@link Writes}. */
    public byte[] takeWrites() {
        ByteSink out = new ByteSink(Math.toIntExact(Math.max(writeBytes, 0) + 16L * writeCount + 16));
        pending.forEach((table, own) ->
                own.forEach((key, write) -> Writes.append(out, table, key, write.value, write.original)));
        pending.clear();
        undoOfRun.clear();
        return out.toByteArray();
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.ports.HeapGauge;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Version;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The fast path, for a one-shot transaction that writes only memory tables. It runs in one step, so it takes no locks: it
 * writes straight into the tables and into records for the log. Its reads never wait for a lock, since those who hold one
 * keep their writes private. Its writes wait for any lock on the row.
 */
public final class DirectWorkspace extends WritingWorkspace {
    private static final int REMEMBERED_LEASES = 4096;
    private static final int NO_KEY_RECORD = -1;

    private final LockTable.Probe probe;

    /** The lock table wants a key to start its array. */
    private final ByteSink lockedKey = new ByteSink();

    private final RowVisitor keyCollector = this::collectKey;
    // The bounds of the last group. The next prefix is usually as long, and then leaves no garbage.
    private byte[] groupStart = {};
    private byte[] groupEnd = {};

    private @Nullable LockOwner blocker;

    private ByteSink records = new ByteSink(0);
    private ByteSink undo = records;
    private int recordStart;
    private int writesStart;
    private int undoStart;

    /** Where in {@link #records} the run wrote the record of a keyed request that lacks its version. */
    private int keyRecordStart = NO_KEY_RECORD;

    /** The owners of the leases that were found open since any lease last changed, by number. */
    private final Long2ObjectHashMap<String> openLeases = new Long2ObjectHashMap<>();

    private long checkedAtLeaseWrites = -1;
    private long lastLease;
    private @Nullable String lastOwner;

    /** For the loop, which runs nothing of a caller's. */
    public DirectWorkspace(MemoryState state, TableAccess access, DiskRows.Reader diskRows, LockTable locks) {
        this(state, access, diskRows, new HeapMeter(HeapGauge.NONE, () -> 0, () -> {}), locks);
    }

    public DirectWorkspace(
            MemoryState state, TableAccess access, DiskRows.Reader diskRows, HeapMeter heap, LockTable locks) {
        super(state, access, diskRows, heap);
        this.probe = locks.newProbe();
    }

    /** Says where later runs append their records, and the rows that they replace. */
    public void writeTo(ByteSink newRecords, ByteSink newUndo) {
        records = newRecords;
        undo = newUndo;
    }

    /** Whose lock the last run met, if it met one. */
    public LockOwner blocker() {
        return Objects.requireNonNull(blocker);
    }

    /** Runs an operation of a transaction that holds locks, which must not hold it up. */
    public @Nullable Failure runAs(@Nullable LockOwner owner, Operation operation, ByteSink result) {
        probe.setOwn(owner);
        capTables(0);
        setAllowance(Long.MAX_VALUE, true);
        try {
            return run(operation, 0, null, result);
        } finally {
            probe.setOwn(null);
        }
    }

    @Override
    void begin() {
        super.begin();
        blocker = null;
        keyRecordStart = NO_KEY_RECORD;
        ranWriteStep = false;
        writeCount = 0;
        writeBytes = 0;
        growthBytes = 0;
        growthByTable.clear();
    }

    @Override
    boolean findGroup(TableRef table, RowKey prefix) {
        tables.quarantine().check(table);
        MemoryTable rows = tables.table(table.id());
        if (unlatched(access.probeGroup(rows, prefix, true)) != MemoryTable.ABSENT) {
            if (groupStart.length != prefix.length()) {
                groupStart = new byte[prefix.length()];
                groupEnd = Keys.endOfPrefix(groupStart);
            }
            System.arraycopy(prefix.array(), prefix.offset(), groupStart, 0, prefix.length());
            System.arraycopy(prefix.array(), prefix.offset(), groupEnd, 0, prefix.length());
            unlatched(access.scan(rows, groupStart, groupEnd, null, true, keyCollector));
        }
        return true;
    }

    private boolean collectKey(byte[] row, int keyLength, int valueLength) {
        countRead(keyLength + valueLength);
        foundKeys.add(row, 0, keyLength);
        return true;
    }

    @Override
    int write(TableRef table, RowKey key, @Nullable ByteSink value, @Nullable ByteSink old) {
        if (table.onDisk()) {
            throw Suspended.NEEDS_LOCKS;
        }
        tables.quarantine().check(table);
        int imageAt = undo.size();
        int valueLength = value == null ? Writes.NONE : value.size();
        byte[] bytes = value == null ? key.array() : value.array();
        int oldLength = tables.write(access, table.id(), key, bytes, 0, valueLength, undo);
        if (oldLength >= 0 && old != null) {
            old.writeRaw(undo.array(), imageAt + Integer.BYTES, oldLength);
        } else if (oldLength == TableAccess.BUSY || (oldLength < 0 && value == null)) {
            undo.truncate(imageAt);
            checkUnlocked(table, key);
            return unlatched(oldLength);
        }
        if (writeCount == 0) {
            undoStart = imageAt;
            recordStart = records.size();
            writesStart = MemoryEntry.beginCommit(records);
        }
        int writeStart = records.size();
        Writes.appendMemory(records, table.id(), key, bytes, valueLength);
        countWrite(table, key.length(), valueLength, oldLength);
        if (keepsRecord && keyRecords.isTable(table)) {
            keyRecordStart = keyRecords.takesVersion(bytes, valueLength) ? writeStart : NO_KEY_RECORD;
        }
        if (value != null) {
            keyRecords.compare(table, undo.array(), imageAt + Integer.BYTES, oldLength, bytes, valueLength);
        }
        checkUnlocked(table, key);
        return oldLength;
    }

    /** The table has changed the entry already, and so will every node's. */
    @Override
    void followRow(TableRef index, ByteSink entry, boolean added) {
        tables.quarantine().check(index);
        checkUnlocked(index, entry.array(), entry.size());
        int entryLength = IndexMaintainer.ENTRY_VALUE.length;
        countWrite(index, entry.size(), added ? entryLength : Writes.NONE, added ? Writes.NONE : entryLength);
    }

    boolean mayHaveLocks(TableRef table) {
        return probe.mayHaveLocks(table.id());
    }

    /** Only a hint, since the row is not latched. */
    boolean seemsLocked(TableRef table, byte[] key, int keyLength) {
        LockOwner holder = probe.holderOf(table.id(), key, keyLength);
        locksSearched += probe.searched();
        return holder != null;
    }

    private void checkUnlocked(TableRef table, RowKey key) {
        if (mayHaveLocks(table)) {
            lockedKey.truncate(0);
            checkUnlocked(
                    table,
                    lockedKey.writeRaw(key.array(), key.offset(), key.length()).array(),
                    key.length());
        }
    }

    private void checkUnlocked(TableRef table, byte[] key, int keyLength) {
        LockTable.checkSearch(locksSearched);
        LockOwner holder = probe.holderOf(table.id(), key, keyLength);
        locksSearched += probe.searched();
        if (holder != null) {
            blocker = holder;
            throw Suspended.LOCK;
        }
    }

    /** Leases change only at a safepoint, so a worker needs no latch to rely on what it has seen. */
    @Override
    String ownerOfOpenLease(long epoch, long number) {
        tables.quarantine().check(TableRef.LEASES);
        if (tables.leaseWrites() != checkedAtLeaseWrites || openLeases.size() >= REMEMBERED_LEASES) {
            checkedAtLeaseWrites = tables.leaseWrites();
            openLeases.clear();
            lastOwner = null;
        }
        if (lastOwner != null && number == lastLease && epoch == state.epoch()) {
            return lastOwner;
        }
        String owner = epoch == state.epoch() ? openLeases.get(number) : null;
        if (owner == null) {
            owner = super.ownerOfOpenLease(epoch, number);
            openLeases.put(number, owner);
        }
        lastLease = number;
        lastOwner = owner;
        return owner;
    }

    @Override
    LockingWorkspace withLocks() {
        throw Suspended.NEEDS_LOCKS;
    }

    @Override
    public void discard() {
        if (writeCount > 0) {
            Writes writes = new Writes(new ByteSource(records.array(), writesStart, records.size() - writesStart));
            tables.undo(access, List.of(writes), new ByteSource(undo.array(), undoStart, undo.size() - undoStart));
            records.truncate(recordStart);
            undo.truncate(undoStart);
            writeCount = 0;
        }
    }

    /** Keeps what the last run wrote. Returns whether that made a record, which must be given the next position. */
    public boolean commit(long clientId, long sequence, ByteSink result) {
        if (hasWritten()) {
            int start = writeCount == 0 ? MemoryEntry.beginCommit(records) : writesStart;
            MemoryEntry.endCommit(records, start, clientId, sequence, result);
        }
        return hasWritten();
    }

    /** Whether the run that has just been committed is a keyed request, whose record needs {@link #noteVersion}. */
    public boolean awaitsVersion() {
        return keyRecordStart != NO_KEY_RECORD;
    }

    /** Writes it into the table and into the log's record alike. The run's latches must still be held. */
    public void noteVersion(long position) {
        ByteSource rest = new ByteSource(records.copy(keyRecordStart, records.size() - keyRecordStart));
        Writes write = new Writes(rest);
        var _ = write.next();
        RowKey key = new RowKey(write.key());
        byte[] row = KeyRecords.withVersion(write, new Version(state.epoch(), position));
        // Only an index of the answers could need another latch. The caller's own note is then left.
        if (tables.write(access, write.tableId(), key, row, 0, row.length, new ByteSink()) != TableAccess.BUSY) {
            records.truncate(keyRecordStart);
            Writes.appendMemory(records, write.tableId(), key, row, row.length);
            MemoryEntry.growWrites(records, writesStart, records.size() - keyRecordStart - rest.position());
            records.writeRaw(rest.array(), rest.position(), rest.remaining());
        }
    }
}

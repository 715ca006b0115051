package io.twinlog.transactions.execute;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.HashMap;
import java.util.Map;

/** A workspace on the lock manager, where a run may write and may have to wait. */
public abstract sealed class WritingWorkspace extends Workspace permits DirectWorkspace, LockingWorkspace {
    /** What a memory table spends on a row beside its key and value. */
    private static final int ROW_OVERHEAD = 16;

    private static final int BATCH_BYTES = 1 << 20;

    private static final int LOCKS_PER_ROW_OF_WORK = 16;

    /** How many locks the last run has had to look at. */
    long locksSearched;

    boolean ranWriteStep;
    int writeCount;
    long writeBytes;
    long growthBytes;
    private boolean putsUsersRows;
    long tableCapBytes;

    /** By the id of each memory table and index. Direct writes keep it only under a cap. */
    final Map<Integer, Long> growthByTable = new HashMap<>();

    final KeyRecords keyRecords;

    WritingWorkspace(MemoryState state, TableAccess access, DiskRows.Reader diskRows, HeapMeter heap) {
        super(state, access, diskRows, heap);
        keyRecords = new KeyRecords(state);
    }

    @Override
    void begin() {

        locksSearched = 0;
        keyRecords.begin();
    }

    @Override
    public long work() {
        return super.work()
                + 4L * writeCount
                + writeBytes / BYTES_PER_ROW_OF_WORK
                + locksSearched / LOCKS_PER_ROW_OF_WORK;
    }

    @Override
    final boolean keepsWritesPrivate() {
        return this instanceof LockingWorkspace;
    }

    /** Whether a transaction of the store's own has written enough, with its index entries, and should leave the rest to the next. */
    static boolean hasWrittenABatch(Workspace workspace) {
        return workspace instanceof WritingWorkspace writing && writing.writeBytes >= BATCH_BYTES;
    }

    public final boolean hasWritten() {
        return writeCount > 0 || ranWriteStep;
    }

    @Override
    final void noteWriteStep() {
        ranWriteStep = true;
    }

    /** Whether the writes put a row in a user's memory table. Deletes, the records of keys, and the upkeep of leases do not count. */
    public final boolean putsUsersRows() {
        return putsUsersRows && writeCount > 0;
    }

    /** An estimate of how much the writes would make the memory tables grow. */
    public final long growthBytes() {
        return growthBytes;
    }

    final void countWrite(TableRef table, int keyLength, int valueLength, int oldLength) {
        putsUsersRows = putsUsersRows();

        if (!table.onDisk()) {
            long growth = footprint(keyLength, valueLength) - footprint(keyLength, oldLength);
            boolean isRecord = keyRecords.count(table, growth);
            putsUsersRows |= !isRecord && valueLength != Writes.NONE && table.id() >= Schema.FIRST_TABLE_ID;
            growthBytes += growth;
            if (!isRecord && (tableCapBytes > 0 || keepsWritesPrivate())) {
                growthByTable.merge(
                        table.id(), storedBytes(keyLength, valueLength) - storedBytes(keyLength, oldLength), Long::sum);
            }
        }
        writeBytes += (long) keyLength + valueLength + oldLength;
        Failure.checkLimit(
                ++writeCount - (keepsRecord ? KeyedRequests.SPARE_ROWS : 0L),
                Limits.WRITES,
                "rows and index entries written by a transaction");
        checkSize(writeBytes, Limits.WRITE_BYTES + spareBytes(), "bytes of old and new rows written by a transaction");
    }

    /** The size past which later runs may make no memory table grow, or zero. */
    public final void capTables(long bytes) {
        tableCapBytes = bytes;
    }

    /** A row's blocks, and its part of the tree that leads to them. An index entry that is too long is never stored. */
    private static long storedBytes(int keyLength, int valueLength) {
        return valueLength == Writes.NONE
                ? 0
                : MemoryTable.blockBytes(Math.min(keyLength, Limits.KEY_BYTES), valueLength) + ROW_OVERHEAD;
    }

    private static long footprint(int keyLength, int valueLength) {
        return valueLength == Writes.NONE ? 0 : (long) keyLength + valueLength + ROW_OVERHEAD;
    }

    /** Of the old rows and the new. */
    public final long writeBytes() {
        return writeBytes;
    }
}

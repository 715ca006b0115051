package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowColumns;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchedRows;
import io.twinlog.transactions.diskrows.RowChanges;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.MemoryTables;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's view of the tables: memory rows at the tail, disk rows as published there. This class only reads;
 * its subclasses write. No key or value is kept past the call that gives it.
 *
 * <p>A disk row that has to be fetched is noted and taken as absent, so that one run finds many misses. A run with any
 * {@link #missed miss} means nothing: its caller discards it, fetches, and runs it again.
 */
public class Workspace {
    /** Why a run stopped before its end, if it did. */
    public enum Obstacle {
        NONE,
        /** Another worker has latched something that it needs. */
        LATCH,
        /** A transaction holds a lock that it needs. */
        LOCK,
        /** It writes to disk or changes the schema, and must be run again with locks. */
        NEEDS_LOCKS,
        /** It is within the limits, but past its {@link #setAllowance allowance}. */
        TOO_LARGE
    }

    /** What a row that was read may take of the heap beside its bytes. */
    private static final int READ_ROW_BYTES = 64;

    /** A run stops once the keys that it has missed take this much. The next one finds the rest. */
    private static final int MISSED_BYTES = 1 << 20;

    /** Rows that were just deleted from a disk table, which scans must step over. A long key counts for more. */
    private static final int MOST_DELETED_ROWS = 250_000;

    private static final int KEPT_SCRATCH_BYTES = 128 << 10;

    private static final byte[] UNREAD = {};
    /** Copying this many bytes takes about as long as finding a row. */
    static final int BYTES_PER_ROW_OF_WORK = 256;

    final MemoryState state;
    final MemoryTables tables;
    final TableAccess access;
    final DiskRows.Reader diskRows;
    final HeapMeter heap;

    /** Where each row that a step writes is put together. */
    final ByteSink newRow = new ByteSink();

    // What a step works with. Nothing here outlives the step.
    final ByteSink foundRow = new ByteSink(0);
    final ByteSink oldEntry = new ByteSink(0);
    final ByteSink newEntry = new ByteSink(0);
    final RowColumns oldColumns = new RowColumns();
    final RowColumns newColumns = new RowColumns();
    final KeyList foundKeys = new KeyList();

    private List<FetchRequest> missed = new ArrayList<>();
    private int missesCounted;
    private long missedBytes;
    private int deletedRows;
    private @Nullable FetchedRows fetched;

    /** Whether the last run has reached the steps of a keyed request's record. */
    boolean keepsRecord;

    private int rowsRead;
    private long bytesRead;
    private long otherBytes;
    private long allowance = Long.MAX_VALUE;
    private boolean mayExceed = true;
    private Obstacle obstacle = Obstacle.NONE;

    public Workspace(MemoryState state, TableAccess access, DiskRows.Reader diskRows, HeapMeter heap) {
        this.state = state;
        this.tables = state.tables();
        this.access = access;
        this.diskRows = diskRows;
        this.heap = heap;
    }

    /** The next run stops once it has read, written, computed or answered more than this many bytes, unless it may exceed them. */
    public final void setAllowance(long bytes, boolean mayExceed) {
        allowance = bytes;
        this.mayExceed = mayExceed;
    }

    /** Whether the last run needed more than its allowance, be it granted or not. */
    public final boolean hasOutgrownAllowance() {
        return allowance == Long.MAX_VALUE || obstacle == Obstacle.TOO_LARGE;
    }

    /** Lifts the allowance, or stops the run. */
    final void exceedAllowance() {
        if (!mayExceed) {
            throw Suspended.TOO_LARGE;
        }
        allowance = Long.MAX_VALUE;
    }

    /** Runs for each step that is compiled or run, and each row that is read. */
    final void checkHeap() {
        if (heap.tick()) {
            exceedAllowance();
        }
    }

    final long allowance() {
        return allowance;
    }

    final void checkSize(long bytes, long limit, String what) {
        Failure.checkLimit(bytes, limit, what);
        if (bytes > allowance) {
            exceedAllowance();
        }
        heap.expectGrowthOf(bytes);
    }

    /** Throws a {@link Failure} unless a request that names an epoch names this one. */
    public static void checkEpoch(long wanted, long epoch) {
        if (wanted != 0 && wanted != epoch) {
            throw ErrorCode.WRONG_EPOCH.failure("the request is for epoch " + wanted + ", but the epoch is " + epoch);
        }
    }

    /**
     * Runs the operation. Returns null if it ran to its end or met an obstacle, and otherwise why it failed.
     *
     * @param epoch the one that the request is meant for, or zero for any
     */
    public final @Nullable Failure run(
            Operation operation, long epoch, @Nullable FetchedRows fetchedSoFar, ByteSink result) {
        fetched = fetchedSoFar;
        forgetMisses();
        deletedRows = 0;
        rowsRead = 0;
        keepsRecord = false;
        bytesRead = 0;
        otherBytes = 0;
        obstacle = Obstacle.NONE;
        result.clear();
        begin();
        try {
            checkEpoch(epoch, state.epoch());
            if (fetchedSoFar != null) {
                long spare = operation instanceof CallFrame call && call.keepsRecord() ? KeyedRequests.SPARE_BYTES : 0;
                Failure.checkLimit(fetchedSoFar.bytes() - spare, 2L * Limits.READ_BYTES, "bytes fetched from disk");
            }
            operation.run(this, result);
            return null;
        } catch (Suspended suspended) {
            obstacle = suspended.obstacle;
            return null;
        } catch (Failure failure) {
            return onFailure(failure, result);
        } finally {
            fetched = null;
            shrinkScratch();
        }
    }

    /** Returns the failure that the run ends with, if any. */
    @Nullable
    Failure onFailure(Failure failure, ByteSink result) {
        return failure;
    }

    final void stopFor(Obstacle met) {
        obstacle = met;
    }

    /** No pool pays for the scratch, so one large row or long scan may not leave it large. */
    private void shrinkScratch() {
        // There is a workspace with private writes for each open transaction, and of the others one for each worker.
        int keptBytes = keepsWritesPrivate() ? 0 : KEPT_SCRATCH_BYTES;
        newRow.clear(keptBytes);
        foundRow.clear(keptBytes);
        oldEntry.clear(keptBytes);
        newEntry.clear(keptBytes);
        foundKeys.shrink(keptBytes);
        spendBytes(oldColumns.release(keptBytes) + newColumns.release(keptBytes));
    }

    void begin() {}

    /** Takes back what the last run wrote. */
    public void discard() {}

    public final Obstacle obstacle() {
        return obstacle;
    }

    /** Whether the last run came to an end that counts, be it a result or a failure. */
    public final boolean isFinished() {
        return obstacle == Obstacle.NONE && missed.isEmpty();
    }

    /** Passes on what the tables answered, unless that was another worker's latch. */
    static int unlatched(int answer) {
        if (answer == TableAccess.BUSY) {
            throw Suspended.LATCH;
        }
        return answer;
    }

    /** About how long the last run took, counted in rows read. */
    public long work() {
        return (long) rowsRead + deletedRows + (bytesRead + otherBytes) / BYTES_PER_ROW_OF_WORK;
    }

    final void spendBytes(long bytes) {
        otherBytes += bytes;
    }

    /** What the last run needed from the table store. */
    public final List<FetchRequest> missed() {
        return missed;
    }

    /** Leaves what the last run missed to whoever has taken it. */
    public final void forgetMisses() {
        if (!missed.isEmpty()) {
            missed = new ArrayList<>();
            missesCounted = 0;
            missedBytes = 0;
        }
    }

    /** Runs before each look-up. */
    private void countKeys(int bytes) {
        otherBytes += bytes;
        for (; missesCounted < missed.size(); missesCounted++) {
            missedBytes += missed.get(missesCounted).bytes();
        }
        if (missedBytes > MISSED_BYTES) {
            throw Suspended.ENOUGH_MISSED;
        }
    }

    private void countDeleted(int keyLength) {
        deletedRows += 1 + keyLength / BYTES_PER_ROW_OF_WORK;
        if (deletedRows > MOST_DELETED_ROWS) {
            throw ErrorCode.OVERLOADED.failure("the request's scans cross too many disk rows that were just deleted");
        }
    }

    public final Schema schema() {
        return state.schema();
    }

    /** Appends the row's value to the sink, if there is one, and returns its length, or {@link Writes#NONE}. */
    int get(TableRef table, RowKey key, boolean forWrite, @Nullable ByteSink out) {
        tables.quarantine().check(table);
        countKeys(key.length());
        int length = table.onDisk()
                ? diskRows.get(table.id(), key, fetched, missed, out)
                : unlatched(access.get(tables.table(table.id()), key, forWrite, out));
        countRead(length);
        return length;
    }

    final byte @Nullable [] get(TableRef table, byte[] key, boolean forWrite) {
        ByteSink out = new ByteSink();
        return get(table, new RowKey(key), forWrite, out) == Writes.NONE ? null : out.toByteArray();
    }

    /**
     * Gives rows to the consumer, which must not use the workspace, until it refuses one.
     *
     * @param rows about how many it will take
     */
    void scan(TableRef table, KeyRange range, int rows, boolean forWrite, Predicate<StoredRow> consumer) {
        if (!range.isEmpty()) {
            source(table, range, rows, forWrite).scan(consumer);
        }
    }

    /** A {@link #scan} that copies no memory row unless it must. Returns false if the visitor refused a row. */
    final boolean visit(TableRef table, KeyRange range, int rows, boolean forWrite, RowVisitor visitor) {
        if (table.onDisk() || keepsWritesPrivate()) {
            CopyingVisit copying = new CopyingVisit(visitor);
            scan(table, range, rows, forWrite, copying);
            return !copying.refused;
        }
        RowVisitor counting = (row, keyLength, valueLength) -> {
            countRead(keyLength + valueLength);
            return visitor.visit(row, keyLength, valueLength);
        };
        return range.isEmpty() || visitMemory(table, range, forWrite, counting);
    }

    private static final class CopyingVisit implements Predicate<StoredRow> {
        private final RowVisitor visitor;
        private final ByteSink joined = new ByteSink(0);
        private boolean refused;

        CopyingVisit(RowVisitor visitor) {
            this.visitor = visitor;
        }

        @Override
        public boolean test(StoredRow row) {
            joined.truncate(0);
            joined.writeRaw(row.key()).writeRaw(row.value());
            refused = !visitor.visit(joined.array(), row.key().length, row.value().length);
            return !refused;
        }
    }

    /** Whether it must lock what it reads, and may see rows that are not in the tables. */
    boolean keepsWritesPrivate() {
        return false;
    }

    /**
     * Adds the keys under a prefix of a hashed memory table to {@link #foundKeys}, for a step that will write them.
     * Returns false, having done nothing, if that takes a {@link #visit}.
     */
    boolean findGroup(TableRef table, RowKey prefix) {
        return false;
    }

    final RowChanges.Source source(TableRef table, KeyRange range, int rows, boolean forWrite) {
        tables.quarantine().check(table);
        countKeys(range.from().length);
        RowChanges.Source source = table.onDisk()
                ? RowChanges.sift(
                        diskRows.range(
                                table.id(),
                                range.from(),
                                range.to(),
                                range.descending(),
                                range.sieve(),
                                rows,
                                fetched,
                                missed,
                                this::countDeleted),
                        range.sieve(),
                        range.descending())
                : consumer -> scanMemory(table, range, forWrite, consumer);
        return consumer -> source.scan(row -> {
            countRead(row.key().length + row.value().length);
            return consumer.test(row);
        });
    }

    private boolean scanMemory(TableRef table, KeyRange range, boolean forWrite, Predicate<StoredRow> consumer) {
        RowVisitor visitor = (row, key, value) ->
                consumer.test(new StoredRow(Arrays.copyOf(row, key), Arrays.copyOfRange(row, key, key + value)));
        return visitMemory(table, range, forWrite, visitor);
    }

    private boolean visitMemory(TableRef table, KeyRange range, boolean forWrite, RowVisitor visitor) {
        Sieve sieve = range.sieve();
        return sieve == null
                ? visitEvery(table, range, forWrite, visitor)
                : SiftedVisit.run(range, sieve, visitor, (rest, sifting) -> visitEvery(table, rest, forWrite, sifting));
    }

    private boolean visitEvery(TableRef table, KeyRange range, boolean forWrite, RowVisitor visitor) {
        tables.quarantine().check(table);
        MemoryTable rows = tables.table(table.id());
        int end = range.descending()
                ? access.scanDescending(rows, range.from(), Objects.requireNonNull(range.to()), visitor)
                : access.scan(rows, range.from(), range.to(), range.after(), forWrite, visitor);
        return unlatched(end) == TableAccess.ENDED;
    }

    final long spareBytes() {
        return keepsRecord ? KeyedRequests.SPARE_BYTES : 0;
    }

    final void countRead(int length) {
        bytesRead += length;
        Failure.checkLimit(
                ++rowsRead - (keepsRecord ? KeyedRequests.SPARE_ROWS : 0L), Limits.READ_ROWS, "rows read by a request");
        Failure.checkLimit(bytesRead - spareBytes(), Limits.READ_BYTES, "bytes read by a request");
        checkHeap();
        if (bytesRead + (long) READ_ROW_BYTES * rowsRead > allowance) {
            exceedAllowance();
        }
    }

    /** Puts, or deletes if the value is null. Gives the old value as {@code get} does. */
    int write(TableRef table, RowKey key, @Nullable ByteSink value, @Nullable ByteSink old) {
        throw readOnly();
    }

    /** A write whose old row the caller has, which saves a disk table from fetching it. Null deletes. */
    void overwrite(TableRef table, byte[] key, byte @Nullable [] value, byte[] old) {
        write(
                table,
                new RowKey(key),
                value == null ? null : new ByteSink(value.length).writeRaw(value),
                new ByteSink(old.length));
    }

    /** Writes a row that no watcher sees, so any stand-in serves as its old value. */
    final void overwrite(TableRef table, byte[] key, byte @Nullable [] value) {
        overwrite(table, key, value, UNREAD);
    }

    /** Adds or deletes the index entry with this key, since its row has just been written. */
    void followRow(TableRef index, ByteSink entry, boolean added) {
        overwrite(index, entry.toByteArray(), added ? IndexMaintainer.ENTRY_VALUE : null);
    }

    /** A run that happens in one step needs no lock to keep a table still. */
    void lockTable(TableRef table, boolean exclusive) {}

    /** A step that writes has run. The transaction then takes a version of its own, even if the step found no row. */
    void noteWriteStep() {}

    /** Fails unless the lease is open. Returns the credential that it belongs to. */
    String ownerOfOpenLease(long epoch, long number) {
        return LeaseRow.open(this, new Version(epoch, number), false).principal();
    }

    /** An operation calls this when it is about to change the schema. */
    LockingWorkspace withLocks() {
        throw readOnly();
    }

    static int lengthOf(byte @Nullable [] value) {
        return value == null ? Writes.NONE : value.length;
    }

    private static Failure readOnly() {
        return ErrorCode.BAD_REQUEST.failure("a read-only transaction cannot write");
    }
}

package io.twinlog.core.transactions;

import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.disk.RowChanges;
import io.twinlog.core.disk.Wanted;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.TableRef;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's view of the tables: memory rows at the tail, disk rows as published there. This class only reads;
 * its subclasses write. Every key fills its array, and neither keys nor values are changed once they are given.
 *
 * <p>A disk row that has to be fetched is noted and taken as absent, so that one run finds many misses. A run with any
 * {@link #missed miss} means nothing: its caller discards it, fetches, and runs it again.
 */
public class Workspace {
    private static final byte[] UNREAD = {};
    /** Copying this many bytes takes about as long as finding a row. */
    static final int BYTES_PER_ROW_OF_WORK = 256;

    final MemoryState state;
    final DiskRows diskRows;
    private final List<Wanted> missed = new ArrayList<>();
    private @Nullable Fetched fetched;
    private int rowsRead;
    private long bytesRead;
    private long otherBytes;

    public Workspace(MemoryState state, DiskRows diskRows) {
        this.state = state;
        this.diskRows = diskRows;
    }

    /** Runs the operation. Returns null if it ran to its end or was suspended, and otherwise why it failed. */
    public final @Nullable Failure run(Operation operation, @Nullable Fetched fetchedSoFar, ByteSink result) {
        fetched = fetchedSoFar;
        missed.clear();
        rowsRead = 0;
        bytesRead = 0;
        otherBytes = 0;
        result.clear();
        begin();
        try {
            if (fetchedSoFar != null) {
                Failure.checkLimit(fetchedSoFar.bytes(), 2L * Limits.READ_BYTES, "bytes fetched from disk");
            }
            operation.run(this, result);
            return null;
        } catch (Suspended _) {
            return null;
        } catch (Failure failure) {
            return failure;
        } catch (MalformedException e) {
            return ErrorCode.BAD_REQUEST.failure("malformed arguments: " + e.getMessage());
        }
    }

    void begin() {}

    /** About how long the last run took, counted in rows read. */
    public long work() {
        return rowsRead + (bytesRead + otherBytes) / BYTES_PER_ROW_OF_WORK;
    }

    final void spendBytes(long bytes) {
        otherBytes += bytes;
    }

    /** What the last run needed from the table store. */
    public final List<Wanted> missed() {
        return missed;
    }

    public final Schema schema() {
        return state.schema();
    }

    /** Appends the row's value and returns its length, or {@link Writes#NONE}. */
    int get(TableRef table, RowKey key, boolean forWrite, ByteSink out) {
        int length = table.onDisk()
                ? diskRows.get(table.id(), key, fetched, missed, out)
                : state.tables().table(table.id()).get(key, out);
        countRead(length);
        return length;
    }

    final byte @Nullable [] get(TableRef table, byte[] key, boolean forWrite) {
        ByteSink out = new ByteSink();
        return get(table, new RowKey(key), forWrite, out) == Writes.NONE ? null : out.toByteArray();
    }

    /** Changes nothing, but lets the cache misses of these rows overlap. */
    final void willGet(TableRef table, List<RowKey> keys) {
        if (!table.onDisk() && keys.size() > 1) {
            keys.forEach(state.tables().table(table.id())::willNeed);
            state.tables().store().prefetch();
        }
    }

    /**
     * Gives rows to the consumer, which must not use the workspace, until it refuses one.
     *
     * @param rows about how many it will take
     */
    void scan(TableRef table, KeyRange range, int rows, boolean forWrite, Predicate<StoredRow> consumer) {
        if (!range.isEmpty()) {
            source(table, range, rows).scan(consumer);
        }
    }

    /** True only if a scan of the keys with this first column would find nothing, and leave no trace. */
    boolean lacksGroup(TableRef table, RowKey key) {
        return false;
    }

    final RowChanges.Source source(TableRef table, KeyRange range, int rows) {
        RowChanges.Source source = table.onDisk()
                ? diskRows.range(table.id(), range.from(), range.to(), rows, fetched, missed)
                : consumer -> scanMemory(table, range, consumer);
        return consumer -> source.scan(row -> {
            countRead(row.key().length + row.value().length);
            return consumer.test(row);
        });
    }

    private boolean scanMemory(TableRef table, KeyRange range, Predicate<StoredRow> consumer) {
        return state.tables()
                .table(table.id())
                .scan(
                        range.from(),
                        range.to(),
                        range.after(),
                        (row, key, value) -> consumer.test(
                                new StoredRow(Arrays.copyOf(row, key), Arrays.copyOfRange(row, key, key + value))));
    }

    final void countRead(int length) {
        bytesRead += length;
        Failure.checkLimit(++rowsRead, Limits.READ_ROWS, "rows read by a request");
        Failure.checkLimit(bytesRead, Limits.READ_BYTES, "bytes read by a request");
    }

    /** Puts, or deletes if the value is null. Appends the old value and returns its length, or {@link Writes#NONE}. */
    int write(TableRef table, RowKey key, byte @Nullable [] value, ByteSink old) {
        throw readOnly();
    }

    /** A write whose old row the caller has, which saves a disk table from fetching it. Null deletes. */
    void overwrite(TableRef table, byte[] key, byte @Nullable [] value, byte[] old) {
        write(table, new RowKey(key), value, new ByteSink(old.length));
    }

    /** The same, for a row that no watcher sees, so that any stand-in serves as its old value. */
    final void overwrite(TableRef table, byte[] key, byte @Nullable [] value) {
        overwrite(table, key, value, UNREAD);
    }

    /** A run that happens in one step needs no lock to keep a table still. */
    void lockTable(TableRef table, boolean exclusive) {}

    /** A step that writes has run. The transaction then takes a version of its own, even if the step found no row. */
    void noteWriteStep() {}

    /** Fails unless the lease is open and belongs to this caller. */
    void checkLease(Version granted, String principal) {
        Lease.open(this, granted, false).ownedBy(principal);
    }

    /** For an operation that is about to change the schema. */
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

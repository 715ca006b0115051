package io.twinlog.core.memory;

import io.twinlog.protocol.ByteSink;
import org.jspecify.annotations.Nullable;

/**
 * One thread's way into the tables of one store.
 *
 * <p>A {@link Mode#LATCHING latching} access latches what it reads and writes, absent rows and scanned ranges included,
 * until {@link #releaseLatches}. Reads share latches. It never waits for another's latch, but answers {@link #BUSY} and
 * changes nothing. A key that it has written can be written again without that answer, so a caller can always undo.
 */
public final class TableAccess implements AutoCloseable {
    /** Another access holds a latch that the operation needs. */
    public static final int BUSY = -3;
    /** A scan reached the end of its range. */
    public static final int ENDED = 1;
    /** The visitor stopped a scan. */
    public static final int STOPPED = 0;

    public enum Mode {
        /** For the only thread that is using the store. It takes no latches. */
        SOLE,
        /** For threads that read and write at the same time. */
        LATCHING,
        /** For threads that read while nobody writes. */
        READING
    }

    private final MemoryStore store;
    private final Mode mode;
    private final Prefetcher prefetcher = new Prefetcher();
    private boolean reading;

    TableAccess(MemoryStore store, Mode mode) {
        this.store = store;
        this.mode = mode;
    }

    /** Appends the key's value to {@code out} and returns its length, {@link MemoryTable#ABSENT} or {@link #BUSY}. */
    public int get(MemoryTable table, RowKey key, boolean forWrite, ByteSink out) {
        synchronized (store) {
            return latch(forWrite) ? table.get(key, out) : BUSY;
        }
    }

    /** Stores the row. Appends the old value to {@code old}, and returns as {@link #get} does. */
    public int put(MemoryTable table, RowKey key, byte[] value, int offset, int length, ByteSink old) {
        synchronized (store) {
            return latch(true) ? table.put(key, value, offset, length, old) : BUSY;
        }
    }

    /** Deletes the row. Appends its value to {@code old}, and returns as {@link #get} does. */
    public int remove(MemoryTable table, RowKey key, ByteSink old) {
        synchronized (store) {
            return latch(true) ? table.remove(key, old) : BUSY;
        }
    }

    /**
     * Visits rows as {@link MemoryTable#scan} does. Returns {@link #ENDED}, {@link #STOPPED} or {@link #BUSY}, which
     * may come after some rows were visited.
     */
    public int scan(
            MemoryTable table,
            byte[] from,
            byte @Nullable [] to,
            byte @Nullable [] after,
            boolean forWrite,
            RowVisitor visitor) {
        synchronized (store) {
            return !latch(forWrite) ? BUSY : table.scan(from, to, after, visitor) ? ENDED : STOPPED;
        }
    }

    /** Returns {@link MemoryTable#ABSENT} if surely no row starts with these columns, else 1 or {@link #BUSY}. */
    public int probeGroup(MemoryTable table, RowKey firstColumns, boolean forWrite) {
        synchronized (store) {
            return !latch(forWrite) ? BUSY : table.mayHaveGroup(firstColumns) ? 1 : MemoryTable.ABSENT;
        }
    }

    /** A guess at the key's value, which keeps no latch. It is a whole value that a row has had, or absence. */
    public int peek(MemoryTable table, RowKey key, ByteSink out) {
        synchronized (store) {
            return table.get(key, out);
        }
    }

    /** Notes a key, or its first columns, for the next {@link #prefetch}. */
    public void willNeed(MemoryTable table, RowKey key) {
        synchronized (store) {
            AbstractTable own = (AbstractTable) table;
            prefetcher.add(own, own.hash(key.array(), key.offset(), key.length()), key);
        }
    }

    /** Brings the rows of the noted keys into the processor's cache, together. */
    public void prefetch() {
        synchronized (store) {
            prefetcher.run();
        }
    }

    public void releaseLatches() {
        synchronized (store) {
            if (store.writer == this) {
                store.writer = null;
            }
            store.readers -= reading ? 1 : 0;
            reading = false;
        }
    }

    @Override
    public void close() {
        releaseLatches();
    }

    private boolean latch(boolean exclusive) {
        if (mode != Mode.LATCHING || store.writer == this) {
            return true;
        }
        if (store.writer != null || (exclusive && store.readers > (reading ? 1 : 0))) {
            return false;
        }
        if (exclusive) {
            store.writer = this;
        } else if (!reading) {
            reading = true;
            store.readers++;
        }
        return true;
    }
}

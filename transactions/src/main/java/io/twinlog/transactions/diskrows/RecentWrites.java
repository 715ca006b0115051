package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last write to each disk row since a <i>floor</i>. They lie on a {@link WriteTape}, which finds a row by its hash and forgets
 * any number at once. Scans need the keys in a tree too. That costs more than all the rest, so a table that takes many writes and no scan
 * is left out of it, until the next scan. See journal/recent-writes.md.
 */
final class RecentWrites implements AutoCloseable {
    private static final int ROW_OVERHEAD = 64;

    /** So many keys enter or leave the tree in one step. */
    private static final int KEYS_AT_ONCE = 500;

    /** Writes are forgotten a chunk at a time. This many chunks make up the limit. */
    private static final int CHUNKS = 512;

    /** A table's keys stay out of the tree once it has taken this part of the limit since its last scan. */
    private static final int UNSCANNED_PART = 16;

    /** Consecutive writes. */
    private static final class Chunk {
        long end;
        long lastIndex;
        long bytes;
    }

    private static final class Table {
        long lastWrite;

        /** The last write whose key is not in the tree. */
        long lastLoose = WriteTape.NONE;

        long unscannedBytes;
        boolean isBeingOrdered;

        /** Readers set it. */
        volatile boolean wasScanned;
    }

    private final MemoryStore store;
    private final WriteTape tape;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final Int2ObjectHashMap<Table> tables = new Int2ObjectHashMap<>();
    private final ByteSink storeKey = new ByteSink();
    private final ByteSink noValue = new ByteSink(0);

    /** The keys, as in the table store, of the writes that are marked on the tape. */
    private MemoryTable ordered;

    private volatile boolean isOrderWanted;

    /** How far the keys of the tables that are being ordered have been put in the tree. */
    private long orderedUpTo = WriteTape.NONE;

    private @Nullable Chunk open;
    private long maxBytes;
    private long bytes;
    private long floor;

    RecentWrites(MemoryStore store, long maxBytes) {
        this.store = store;
        this.maxBytes = maxBytes;
        this.tape = new WriteTape(maxBytes);
        this.ordered = store.createOrdered();
    }

    long floor() {
        return floor;
    }

    long bytes() {
        return bytes;
    }

    long maxBytes() {
        return maxBytes;
    }

    /** What it has taken beside its store. */
    long reservedBytes() {
        return tape.reservedBytes();
    }

    /** The new limit holds from the next write on. */
    void setMaxBytes(long bytes) {
        maxBytes = bytes;
    }

    void restartAt(long diskIndex) {
        store.drop(ordered);
        ordered = store.createOrdered();
        tape.forgetBefore(tape.end());
        chunks.clear();
        tables.clear();
        orderedUpTo = WriteTape.NONE;
        open = null;
        bytes = 0;
        floor = diskIndex;
    }

    /** Loads what an {@link #add} of this row will first need into the processor's cache. */
    int touch(int tableId, int hash) {
        return tape.touch(tableId, hash);
    }

    /** Past the limit, the floor rises whether or not the table store has caught up. */
    void add(long diskIndex, RowKey key, Writes write) {
        long at = tape.add(key, write);
        long weight = 2L * key.length() + Math.max(write.valueLength(), 0) + ROW_OVERHEAD;
        Table table = tables.computeIfAbsent(write.tableId(), (int _) -> new Table());
        if (table.wasScanned && table.lastLoose < tape.start()) {
            table.wasScanned = false;
            table.unscannedBytes = 0;
        }
        table.lastWrite = at;
        table.unscannedBytes += weight;
        if (table.wasScanned || table.unscannedBytes <= maxBytes / UNSCANNED_PART) {
            putInOrder(at);
        } else if (!tape.isMarked(at)) {
            table.lastLoose = at;
        }
        if (open == null || open.bytes >= maxBytes / CHUNKS) {
            open = new Chunk();
            chunks.add(open);
        }
        open.end = tape.end();
        open.lastIndex = diskIndex;
        open.bytes += weight;
        bytes += weight;
        while (bytes > maxBytes) {
            var _ = forgetOldestChunk();
        }
    }

    private void putInOrder(long write) {
        if (tape.mark(write)) {
            setStoreKey(write);
            ordered.put(storeKey.array(), 0, storeKey.size(), noValue.array(), 0, 0, noValue);
        }
    }

    private void setStoreKey(long write) {
        storeKey.truncate(0);
        tape.readKey(write, DiskKeys.beginRow(storeKey, tape.tableOf(write)));
    }

    /** Whether {@link #between} may be used for the table. If not, {@link #orderSome} will see to that. Readers may call it. */
    boolean canScan(int tableId) {
        Table table = tables.get(tableId);
        if (table == null) {
            return true;
        } else if (!table.wasScanned) {
            table.wasScanned = true;
        }
        if (table.lastLoose < tape.start()) {
            return true;
        }
        isOrderWanted = true;
        return false;
    }

    boolean hasKeysToOrder() {
        return isOrderWanted || orderedUpTo != WriteTape.NONE;
    }

    /** Takes a step towards the scans that were refused. */
    void orderSome() {
        if (orderedUpTo == WriteTape.NONE) {
            isOrderWanted = false;
            tables.values().forEach(table -> table.isBeingOrdered = table.wasScanned);
        }
        long at = Math.max(orderedUpTo, tape.start());
        for (int keys = 0; keys < KEYS_AT_ONCE && at < tape.end(); at = tape.after(at), keys++) {
            Table table = tables.get(tape.tableOf(at));
            if (table != null && table.isBeingOrdered && table.lastLoose >= at) {
                putInOrder(at);
            }
        }
        orderedUpTo = at < tape.end() ? at : WriteTape.NONE;
        if (orderedUpTo == WriteTape.NONE) {
            tables.values().forEach(table -> table.lastLoose = table.isBeingOrdered ? WriteTape.NONE : table.lastLoose);
        }
    }

    /** Later writes will not keep the earlier ones from being forgotten. */
    void endChunk() {
        open = null;
    }

    boolean canForgetThrough(long diskIndex) {
        return !chunks.isEmpty() && chunks.getFirst().lastIndex <= diskIndex;
    }

    /** Forgets some of the writes up to this index. */
    void forgetSomeThrough(long diskIndex) {
        for (int keys = 0; keys < KEYS_AT_ONCE && canForgetThrough(diskIndex); ) {
            keys += forgetOldestChunk();
        }
        if (!canForgetThrough(diskIndex)) {
            tables.values().removeIf(table -> table.lastWrite < tape.start());
            tape.shrinkTo(Math.min(maxBytes, 2 * bytes));
        }
    }

    /** Returns how many writes it had to look at. */
    private int forgetOldestChunk() {
        Chunk oldest = chunks.removeFirst();
        open = chunks.isEmpty() ? null : open;
        bytes -= oldest.bytes;
        floor = oldest.lastIndex;
        int seen = 0;
        for (long at = tape.start(); at < oldest.end && tape.mayHaveMarkedFrom(at); at = tape.after(at), seen++) {
            if (tape.isMarked(at)) {
                setStoreKey(at);
                ordered.remove(storeKey.array(), 0, storeKey.size(), noValue);
            }
        }
        tape.forgetBefore(oldest.end);
        return seen;
    }

    /** Appends the row and returns its length, or {@link Writes#NONE} if it is deleted, or {@link RowCache#UNKNOWN}. */
    int get(int tableId, RowKey key, ByteSink out) {
        RowKey hashed = key.hash() != RowKey.UNHASHED
                ? key
                : new RowKey(
                        key.array(),
                        key.offset(),
                        key.length(),
                        store.hasher().tag(key.array(), key.offset(), key.length()));
        long write = tape.find(tableId, hashed);
        return write == WriteTape.NONE ? RowCache.UNKNOWN : tape.readValue(write, out);
    }

    RowChanges.Cursor between(TableAccess access, byte[] from, byte[] to) {
        return between(access, from, to, false);
    }

    /** The keys are those of the table store. */
    RowChanges.Cursor between(TableAccess access, byte[] from, byte[] to, boolean descending) {
        return after -> {
            RowChanges.@Nullable Change[] next = new RowChanges.Change[1];
            RowVisitor first = (row, keyLength, _) -> {
                byte[] key = Arrays.copyOf(row, keyLength);
                ByteSink value = new ByteSink(0);
                int length = get(DiskKeys.tableOf(key), new RowKey(DiskKeys.keyOf(key)), value);
                next[0] = new RowChanges.Change(key, length == Writes.NONE ? null : value.toByteArray());
                return false;
            };
            var _ = descending
                    ? access.scanDescending(ordered, from, after == null ? to : after, first)
                    : access.scan(ordered, from, to, after, false, first);
            return next[0];
        };
    }

    @Override
    public void close() {
        tape.close();
    }
}

package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The last write to each disk row since a <i>floor</i>, under its key in the table store. They live for several young
 * collections, so they are kept off the heap; only their keys are on it, packed into a few arrays.
 */
final class RecentWrites {
    private static final int ROW_OVERHEAD = 64;
    private static final int FORGOTTEN_AT_ONCE = 500;
    /** Writes are forgotten a chunk at a time. This many chunks make up the limit. */
    private static final int CHUNKS = 512;

    /** The keys of consecutive writes. */
    private static final class Chunk {
        final ByteSink keys = new ByteSink();
        int writes;
        long lastIndex;
        long bytes;
    }

    private final MemoryStore store;
    private long maxBytes;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private final ByteSink stored = new ByteSink();
    private final ByteSink replaced = new ByteSink();
    /** Each value is the write's disk index and then the row, which is empty only for a delete. */
    private MemoryTable rows;

    private @Nullable Chunk open;
    private long bytes;
    private long floor;

    RecentWrites(MemoryStore store, long maxBytes) {
        this.store = store;
        this.maxBytes = maxBytes;
        this.rows = store.createOrdered();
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

    /** The new limit holds from the next write on. */
    void setMaxBytes(long bytes) {
        maxBytes = bytes;
    }

    void restartAt(long diskIndex) {
        store.drop(rows);
        rows = store.createOrdered();
        chunks.clear();
        open = null;
        bytes = 0;
        floor = diskIndex;
    }

    /** Past the limit, the floor rises whether or not the table store has caught up. */
    void add(long diskIndex, ByteSink key, Writes write) {
        stored.clear();
        replaced.clear();
        stored.writeLong(diskIndex).writeRaw(write.array(), write.valueOffset(), Math.max(write.valueLength(), 0));
        rows.put(key.array(), 0, key.size(), stored.array(), 0, stored.size(), replaced);
        if (open == null || open.bytes >= maxBytes / CHUNKS) {
            open = new Chunk();
            chunks.add(open);
        }
        long weight = 2L * key.size() + stored.size() + ROW_OVERHEAD;
        open.keys.writeBytes(key.array(), 0, key.size());
        open.writes++;
        open.lastIndex = diskIndex;
        open.bytes += weight;
        bytes += weight;
        while (bytes > maxBytes) {
            forgetOldestChunk();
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
        for (int forgotten = 0; forgotten < FORGOTTEN_AT_ONCE && canForgetThrough(diskIndex); ) {
            forgotten += chunks.getFirst().writes;
            forgetOldestChunk();
        }
    }

    private void forgetOldestChunk() {
        Chunk oldest = chunks.removeFirst();
        open = chunks.isEmpty() ? null : open;
        bytes -= oldest.bytes;
        floor = oldest.lastIndex;
        byte[] keys = oldest.keys.array();
        for (ByteSource in = new ByteSource(keys, 0, oldest.keys.size()); in.hasRemaining(); ) {
            int length = in.readVarInt();
            int at = in.skip(length);
            stored.clear();
            if (rows.remove(keys, at, length, stored) != MemoryTable.ABSENT
                    && new ByteSource(stored.array()).readLong() > floor) {
                rows.put(keys, at, length, stored.array(), 0, stored.size(), replaced);
            }
        }
    }

    /** Appends the row and returns its length, or {@link Writes#NONE} if it is deleted, or {@link RowCache#UNKNOWN}. */
    int get(TableAccess access, RowKey key, ByteSink out) {
        int at = out.size();
        int stored = access.get(rows, key, false, out);
        if (stored == MemoryTable.ABSENT) {
            return RowCache.UNKNOWN;
        }
        int length = stored - Long.BYTES;
        System.arraycopy(out.array(), at + Long.BYTES, out.array(), at, length);
        out.truncate(at + length);
        return length == 0 ? Writes.NONE : length;
    }

    RowChanges.Cursor between(TableAccess access, byte[] from, byte[] to) {
        return between(access, from, to, false);
    }

    RowChanges.Cursor between(TableAccess access, byte[] from, byte[] to, boolean descending) {
        return after -> {
            RowChanges.@Nullable Change[] next = new RowChanges.Change[1];
            RowVisitor first = (row, keyLength, length) -> {
                next[0] = new RowChanges.Change(
                        Arrays.copyOf(row, keyLength),
                        length == Long.BYTES
                                ? null
                                : Arrays.copyOfRange(row, keyLength + Long.BYTES, keyLength + length));
                return false;
            };
            var _ = descending
                    ? access.scanDescending(rows, from, after == null ? to : after, first)
                    : access.scan(rows, from, to, after, false, first);
            return next[0];
        };
    }
}

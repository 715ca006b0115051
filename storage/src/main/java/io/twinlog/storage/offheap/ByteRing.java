package io.twinlog.storage.offheap;

import io.twinlog.protocol.ByteSource;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest of a series of numbered byte strings, off the heap and within a given size. Memory is taken only as it
 * fills. Indexes rise, but may skip.
 */
public final class ByteRing implements AutoCloseable {

    /** Bounds the heap that the records' index takes, to 4 MiB. */
    private static final int MOST_RECORDS = 1 << 18;

    private static final int FIRST_SLOTS = 16;

    private final long mostBytes;
    private final int chunkBytes;
    private final Chunks chunks;
    private long capacity;

    /** Where the first chunk starts, counted over all bytes ever appended. */
    private long firstChunkAt;

    private long[] indexes = new long[FIRST_SLOTS];
    /** Where each record starts, counted over all bytes ever appended. */
    private long[] starts = new long[FIRST_SLOTS];

    private int head;
    private int count;
    private long end;
    private long evictedUpTo;

    public ByteRing(long mostBytes) {
        this.mostBytes = mostBytes;
        capacity = mostBytes;
        chunkBytes = Math.clamp(mostBytes, 1, Chunks.BYTES);
        chunks = new Chunks(chunkBytes == Chunks.BYTES);
    }

    /** Changes the size, up to the one that it was made with. What no longer fits is evicted, and its memory given back. */
    public void resize(long bytes) {
        capacity = Math.min(bytes, mostBytes);
        evictFor(0);
        chunks.keepFirst(Math.toIntExact(Math.ceilDiv(capacity, chunkBytes) + 1));
    }

    public long capacityBytes() {
        return capacity;
    }

    /** The memory that it has taken, which is less than two chunks more than its size. */
    public long reservedBytes() {
        return (long) chunks.count() * chunkBytes;
    }

    /** Adds a record and evicts the oldest to make room. One that is larger than the ring evicts all, itself too. */
    public void append(long index, byte[] bytes) {
        append(index, List.of(new ByteSource(bytes)));
    }

    /** The same for a record in several pieces, which it does not use up. */
    public void append(long index, List<ByteSource> pieces) {
        long length = 0;
        for (ByteSource piece : pieces) {
            length += piece.remaining();
        }
        if (index <= Math.max(lastIndex(), evictedUpTo)) {
            throw new IllegalArgumentException("index " + index + " is not above the last");
        }
        evictFor(length);
        if (length > capacity) {
            evictedUpTo = index;
            return;
        }
        if (count == indexes.length) {
            indexes = doubled(indexes);
            starts = doubled(starts);
            head = 0;
        }
        indexes[slot(count)] = index;
        starts[slot(count)] = end;
        count++;
        for (ByteSource piece : pieces) {
            transfer(piece.array(), piece.position(), piece.remaining(), end, true);
            end += piece.remaining();
        }
    }

    /** A copy of the record, or null if it was evicted or never there. */
    public byte @Nullable [] get(long index) {
        return getStart(index, Integer.MAX_VALUE);
    }

    /** The same, of no more than its first bytes. */
    public byte @Nullable [] getStart(long index, int most) {
        int low = countBelow(index);
        if (low == count || indexes[slot(low)] != index) {
            return null;
        }
        long start = starts[slot(low)];
        byte[] bytes = new byte[(int) Math.min(most, (low + 1 == count ? end : starts[slot(low + 1)]) - start)];
        transfer(bytes, 0, bytes.length, start, false);
        return bytes;
    }

    /** Zero when empty. */
    public long firstIndex() {
        return count == 0 ? 0 : indexes[head];
    }

    /** Zero when empty. */
    public long lastIndex() {
        return count == 0 ? 0 : indexes[slot(count - 1)];
    }

    /** The highest index evicted since the last {@link #clear}, or zero. Every record above it is still here. */
    public long evictedUpTo() {
        return evictedUpTo;
    }

    public long sizeInBytes() {
        return count == 0 ? 0 : end - starts[head];
    }

    /** The size of the records above an index. */
    public long bytesAfter(long index) {
        int skipped = countBelow(index + 1);
        return skipped == count ? 0 : end - starts[slot(skipped)];
    }

    /** Forgets every record and keeps the memory. Indexes may start again. */
    public void clear() {
        count = 0;
        end = 0;
        firstChunkAt = 0;
        evictedUpTo = 0;
    }

    @Override
    public void close() {
        clear();
        chunks.keepFirst(0);
    }

    private int countBelow(long index) {
        int low = 0;
        int high = count;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (indexes[slot(middle)] < index) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void transfer(byte[] bytes, int from, int total, long start, boolean intoRing) {
        for (int done = 0; done < total; ) {
            long at = start + done - firstChunkAt;
            int offset = (int) (at % chunkBytes);
            long address = chunks.addressOf((int) (at / chunkBytes)) + offset;
            int length = Math.min(total - done, chunkBytes - offset);
            if (intoRing) {
                Memory.write(address, bytes, from + done, length);
            } else {
                Memory.read(address, bytes, from + done, length);
            }
            done += length;
        }
    }

    private void evictFor(long length) {
        while (count > 0 && (count == MOST_RECORDS || sizeInBytes() + length > capacity)) {
            evictedUpTo = indexes[head];
            head = slot(1);
            count--;
        }
        for (long oldest = end - sizeInBytes(); oldest - firstChunkAt >= chunkBytes; firstChunkAt += chunkBytes) {
            chunks.rotate();
        }
    }

    private long[] doubled(long[] slots) {
        long[] larger = new long[slots.length * 2];
        System.arraycopy(slots, head, larger, 0, slots.length - head);
        System.arraycopy(slots, 0, larger, slots.length - head, head);
        return larger;
    }

    private int slot(int offset) {
        return (head + offset) & (indexes.length - 1);
    }
}

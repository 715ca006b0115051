package io.twinlog.storage.offheap;

import java.util.Arrays;
import java.util.Objects;

/** An array of longs off the heap. They begin as zeros, and take memory as they are touched. */
public final class Words implements AutoCloseable {
    private static final int PER_CHUNK_BITS = AddressSpace.CHUNK_BITS - 3;
    private static final int PER_CHUNK = 1 << PER_CHUNK_BITS;

    private int[] chunks;
    private int count;

    public Words(int count) {
        this.count = count;
        chunks = new int[Math.ceilDiv(count, PER_CHUNK)];
        Arrays.setAll(
                chunks,
                chunk ->
                        chunk < count / PER_CHUNK ? ChunkSupply.SHARED.takeHuge() : ChunkSupply.SHARED.takeUntouched());
    }

    public int count() {
        return count;
    }

    public long get(int index) {
        return Memory.getLong(addressOf(index));
    }

    public void set(int index, long word) {
        Memory.putLong(addressOf(index), word);
    }

    private long addressOf(int index) {
        int chunk = chunks[Objects.checkIndex(index, count) >>> PER_CHUNK_BITS];
        return AddressSpace.startOf(chunk) + (long) Long.BYTES * (index & (PER_CHUNK - 1));
    }

    @Override
    public void close() {
        ChunkSupply.SHARED.giveBack(chunks);
        chunks = new int[0];
        count = 0;
    }
}

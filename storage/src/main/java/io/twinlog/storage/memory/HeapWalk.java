package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import java.util.stream.IntStream;

/**
 * Passes over the blocks of the chunks that a heap has now, in the order of their addresses, which is many times quicker
 * than a scan of the tables. Others may write and compact between its steps: it meets every block that stays where it is.
 * For the store's sole owner.
 */
final class HeapWalk {
    private final int[] chunks;
    private final int[] lives;
    private int place;
    private long cursor;

    HeapWalk(BlockHeap heap) {
        chunks = IntStream.range(0, heap.chunkCount()).map(heap::chunkAt).toArray();
        lives = IntStream.of(chunks).map(ChunkSupply.SHARED::lifeOf).toArray();
        cursor = AddressSpace.startOf(chunks[0]);
    }

    /** The next block, or 0 after the last. */
    long next() {
        while (place < chunks.length) {
            if (ChunkSupply.SHARED.lifeOf(chunks[place]) == lives[place] && Block.kind(cursor) != Block.END) {
                long block = cursor;
                cursor += Block.bytes(block);
                return block;
            }
            if (++place < chunks.length) {
                cursor = AddressSpace.startOf(chunks[place]);
            }
        }
        return 0;
    }
}

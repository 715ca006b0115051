package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.AddressSpace;
import java.util.Arrays;

/**
 * One thread's stock of free blocks. The block that was freed last, and is likely to be in the cache, is used first,
 * whichever thread made it. A stock that runs out or grows too large trades a batch with the {@link BlockHeap}.
 */
final class Allocator {
    private static final int BATCH_BYTES = 4096;
    private static final int MAX_BATCH_BLOCKS = 32;
    private static final long[] NO_STOCK = {};

    final TableCounters counters = new TableCounters();
    final PackedValue packer = new PackedValue();

    /** Nothing in it outlives a step of an operation. */
    final ByteSink scratch = new ByteSink();

    final LeaseRowIndex leaseRows;

    private final BlockHeap heap;
    private final long[][] stocks = new long[SizeClass.COUNT][];
    private final int[] counts = new int[SizeClass.COUNT];
    private int avoidedChunk;

    Allocator(TableSet set, int avoidedChunk) {
        this.heap = set.heap;
        this.leaseRows = new LeaseRowIndex(set, this);
        this.avoidedChunk = avoidedChunk;
        Arrays.fill(stocks, NO_STOCK);
    }

    /** Returns a block with its header set and anything at all after that. */
    long allocate(int kind, int owner, int sizeClass) {
        if (counts[sizeClass] == 0) {
            counts[sizeClass] = heap.take(sizeClass, stockOf(sizeClass), Math.max(1, batchOf(sizeClass)));
        }
        long block = stocks[sizeClass][--counts[sizeClass]];
        Block.format(block, kind, sizeClass, owner);
        counters.addBytes(owner, SizeClass.bytes(sizeClass));
        return block;
    }

    void free(long block) {
        int sizeClass = Block.sizeClass(block);
        int bytes = SizeClass.bytes(sizeClass);
        counters.addBytes(Block.owner(block), -bytes);
        Block.format(block, Block.LOOSE, sizeClass, 0);
        if (bytes > BATCH_BYTES || AddressSpace.chunkOf(block) == avoidedChunk) {
            heap.giveBack(sizeClass, block);
            return;
        }
        if (counts[sizeClass] == stocks[sizeClass].length) {
            makeRoom(sizeClass);
        }
        stocks[sizeClass][counts[sizeClass]++] = block;
    }

    /** Gives back the stock that lies in a chunk which is being emptied, and keeps none of it from now on. */
    void avoid(int chunk) {
        avoidedChunk = chunk;
        for (int sizeClass = 0; sizeClass < SizeClass.COUNT; sizeClass++) {
            long[] stock = stocks[sizeClass];
            for (int i = counts[sizeClass] - 1; i >= 0; i--) {
                if (AddressSpace.chunkOf(stock[i]) == chunk) {
                    heap.giveBack(sizeClass, stock[i]);
                    stock[i] = stock[--counts[sizeClass]];
                }
            }
        }
    }

    void giveBackAll() {
        for (int sizeClass = 0; sizeClass < SizeClass.COUNT; sizeClass++) {
            heap.giveBack(sizeClass, stocks[sizeClass], counts[sizeClass]);
            counts[sizeClass] = 0;
        }
    }

    private void makeRoom(int sizeClass) {
        long[] stock = stockOf(sizeClass);
        int older = counts[sizeClass] / 2;
        heap.giveBack(sizeClass, stock, older);
        counts[sizeClass] -= older;
        System.arraycopy(stock, older, stock, 0, counts[sizeClass]);
    }

    private long[] stockOf(int sizeClass) {
        if (stocks[sizeClass] == NO_STOCK) {
            stocks[sizeClass] = new long[2 * Math.max(1, batchOf(sizeClass))];
        }
        return stocks[sizeClass];
    }

    private static int batchOf(int sizeClass) {
        return Math.min(MAX_BATCH_BLOCKS, BATCH_BYTES / SizeClass.bytes(sizeClass));
    }
}

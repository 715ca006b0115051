package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Touches;
import java.util.stream.IntStream;

/**
 * Passes over the rows in the chunks that a heap has now, in the order of their addresses, which is many times quicker
 * than a scan of the tables. Others may write and compact between its steps: it meets every row that stays where it is.
 * For the store's sole owner.
 */
final class HeapWalk {
    /** Each block is found from the one before it, so its line is loaded ahead, with those of so many bytes. */
    private static final int WINDOW_BYTES = 16 << 10;

    /** The work of a step, in blocks passed. */
    private static final int STEP_UNITS = 32 << 10;

    private static final int WINDOW_UNITS = 64;

    private final int[] chunks;
    private final int[] lives;
    private final boolean[] wanted = new boolean[1 << Byte.SIZE];
    private int place;
    private long cursor;
    private long windowEnd;
    private int unitsLeft;

    HeapWalk(BlockHeap heap) {
        chunks = IntStream.range(0, heap.chunkCount()).map(heap::chunkAt).toArray();
        lives = IntStream.of(chunks).map(ChunkSupply.SHARED::lifeOf).toArray();
        cursor = AddressSpace.startOf(chunks[0]);
    }

    /** It stops only at the rows whose values start with such a byte. */
    void want(byte first) {
        wanted[first & 0xFF] = true;
    }

    void beginStep() {
        unitsLeft = STEP_UNITS;
    }

    boolean isOver() {
        return place == chunks.length;
    }

    /** The next wanted row, or 0 at the end of the step or of the walk. */
    long next() {
        long row = 0;
        while (row == 0 && unitsLeft > 0 && !isOver()) {
            if (ChunkSupply.SHARED.lifeOf(chunks[place]) != lives[place] || Block.kind(cursor) == Block.END) {
                cursor = ++place == chunks.length ? 0 : AddressSpace.startOf(chunks[place]);
                windowEnd = 0;
            } else if (cursor >= windowEnd) {
                loadWindow();
            } else {
                row = searchWindow();
            }
        }
        return row;
    }

    private void loadWindow() {
        long sum = 0;
        for (int at = 0; at < WINDOW_BYTES; at += SizeClass.LINE_BYTES) {
            sum += Memory.getLong(cursor + at);
        }
        Touches.keep((int) sum);
        windowEnd = cursor + WINDOW_BYTES;
        unitsLeft -= WINDOW_UNITS;
    }

    private long searchWindow() {
        long block = cursor;
        long found = 0;
        int passed = 0;
        for (; found == 0 && block < windowEnd && Block.kind(block) != Block.END; passed++) {
            if (Block.kind(block) == Block.ROW && wanted[(int) (RowLayout.firstWordOfValue(block) >>> -Byte.SIZE)]) {
                found = block;
            }
            block += Block.bytes(block);
        }
        cursor = block;
        unitsLeft -= passed;
        return found;
    }
}

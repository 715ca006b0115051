package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;

/**
 * Brings many places into the cache at once. Java has no prefetch instruction, and a load that misses
 * lets the processor run only a few hundred instructions ahead. So addresses are collected first, and
 * then loaded in a loop that does nothing else.
 */
final class CacheWarmer {
    private static final int LINE_BYTES = SizeClass.LINE_BYTES;
    private static final int CAPACITY = 512;
    /**
     * No more of a block is loaded ahead. Beyond this, the processor sees that a copy is sequential and loads ahead
     * itself.
     */
    private static final int MAX_BLOCK_BYTES = 640;

    private final long[] lines = new long[CAPACITY];
    private final long[] blocks = new long[CAPACITY];
    private int lineCount;
    private int blockCount;

    private long lastLine;

    /** Where the range lies in its cache lines does not change the number of turns, so the loop is predicted well. */
    void addRange(long address, int bytes) {
        for (int offset = 0; offset < bytes; offset += LINE_BYTES) {
            add(address + offset);
        }
        add(address + bytes - 1);
    }

    /** Adds a block whose size is not known until its header has been loaded. */
    void addBlock(long block) {
        if (blockCount == CAPACITY) {
            load();
        }
        blocks[blockCount++] = block;
        add(block);
        add(block + LINE_BYTES - 1);
    }

    void load() {
        loadStarts();
        loadLines();
    }

    /** Waits for memory once. The rest of each block comes with the next load. */
    void loadStarts() {
        loadLines();
        for (int i = 0; i < blockCount; i++) {
            long block = blocks[i];
            if (InlineEntry.is(block)) {
                // The rest of its key lies at the start of its row.
                add(InlineEntry.row(block));
                add(InlineEntry.row(block) + LINE_BYTES / 2);
                continue;
            }
            int last = Math.max(0, Math.min(Block.bytes(block), MAX_BLOCK_BYTES) - 1);
            lastLine = lineOf(block + LINE_BYTES - 1);
            // Adding a line twice is cheaper than a branch on the size of a small block.
            add(block + Math.min(last, 2 * LINE_BYTES - 1));
            add(block + Math.min(last, 3 * LINE_BYTES - 1));
            for (int offset = 4 * LINE_BYTES - 1; offset < last; offset += LINE_BYTES) {
                add(block + offset);
            }
            add(block + last);
        }
        blockCount = 0;
    }

    void add(long address) {
        if (lineCount == CAPACITY) {
            loadLines();
        }
        // Repeats are left out, because each would take the place of another cache miss in flight. They come at random,
        // so this uses no branch.
        long line = lineOf(address);
        lines[lineCount] = line;
        lineCount += Long.signum(line ^ lastLine);
        lastLine = line;
    }

    private static long lineOf(long address) {
        return address & -LINE_BYTES;
    }

    private void loadLines() {
        // A load must be used, or the compiler removes it. Stores let more of them be in flight than a sum does.
        for (int i = 0; i < lineCount; i++) {
            lines[i] = Memory.getLong(lines[i]);
        }
        lineCount = 0;
    }
}

package io.twinlog.server.memory;

/**
 * Brings many places into the cache at once. Java has no prefetch instruction, and a load that misses
 * lets the processor run only a few hundred instructions ahead. So addresses are collected first, and
 * then loaded in a loop that does nothing else.
 */
final class CacheWarmer {
    private static final int CAPACITY = 256;
    /** Beyond this the hardware sees that a copy is sequential. */
    private static final int MAX_BLOCK_BYTES = 640;

    private final long[] lines = new long[CAPACITY];
    private final long[] blocks = new long[CAPACITY];
    private int lineCount;
    private int blockCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    void addRange(long address, int bytes) {
        for (long line = address & -Memory.CACHE_LINE_BYTES; line < address + bytes; line += Memory.CACHE_LINE_BYTES) {
            if (lineCount == CAPACITY) {
                loadLines();
            }
            lines[lineCount++] = line;
        }
    }

    /** Adds a block whose size is not known until its header has been loaded. */
    void addBlock(long block) {
        if (blockCount == CAPACITY) {
            load();
        }
        blocks[blockCount++] = block;
        addRange(block, Memory.CACHE_LINE_BYTES);
    }

    void load() {
        loadLines();
        for (int i = 0; i < blockCount; i++) {
            long block = blocks[i];
            long loadedEnd = (block + 2 * Memory.CACHE_LINE_BYTES - 1) & -Memory.CACHE_LINE_BYTES;
            addRange(loadedEnd, (int) (block + Math.min(Block.bytes(block), MAX_BLOCK_BYTES) - loadedEnd));
        }
        blockCount = 0;
        loadLines();
    }

    private void loadLines() {
        int sum = 0;
        for (int i = 0; i < lineCount; i++) {
            sum += Memory.getByte(lines[i]);
        }
        checksum += sum;
        lineCount = 0;
    }
}

package io.twinlog.server.state;

import io.twinlog.server.memory.MemoryTable;

/** Touches the slots of many keys and then their rows, so that the cache misses overlap instead of adding up. */
public final class Prefetcher {
    private static final int CAPACITY = 256;

    private final MemoryTable[] tables = new MemoryTable[CAPACITY];
    private final long[] tokens = new long[CAPACITY];
    private int size;

    public int size() {
        return size;
    }

    public boolean hasRoom() {
        return size < CAPACITY;
    }

    public void add(MemoryTable table, byte[] key, int offset, int length) {
        tables[size] = table;
        tokens[size++] = table.prefetchSlot(key, offset, length);
    }

    public void finish() {
        for (int i = 0; i < size; i++) {
            tables[i].prefetchRow(tokens[i]);
        }
        size = 0;
    }
}

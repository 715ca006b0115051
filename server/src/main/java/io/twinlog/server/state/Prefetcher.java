package io.twinlog.server.state;

import io.twinlog.server.memory.MemoryTable;
import java.util.ArrayList;
import java.util.List;

/** Notes many keys and then touches their rows together, so that the cache misses overlap instead of adding up. */
public final class Prefetcher {
    /** One table of each store that has keys noted. */
    private final List<MemoryTable> tables = new ArrayList<>();

    private int size;

    public int size() {
        return size;
    }

    public void add(MemoryTable table, byte[] key, int offset, int length) {
        table.prefetchSlot(key, offset, length);
        if (!tables.contains(table)) {
            tables.add(table);
        }
        size++;
    }

    public void finish() {
        for (MemoryTable table : tables) {
            table.prefetchRow(0);
        }
        tables.clear();
        size = 0;
    }
}

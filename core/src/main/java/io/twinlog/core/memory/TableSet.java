package io.twinlog.core.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A store's tables, by the numbers that their blocks carry, and the working parts that they share. */
final class TableSet {
    final Heap heap = new Heap();
    final Compactor compactor = new Compactor(heap, this::live);
    final Prefetcher prefetcher = new Prefetcher();

    /** One for each level of nesting, since a visitor may start another scan. */
    private final List<RowScanner> scanners = new ArrayList<>();

    private @Nullable AbstractTable[] tables = new AbstractTable[0];
    private int runningScans;
    private boolean closed;

    /** Makes a table with a number that no block carries. */
    AbstractTable add(IntFunction<AbstractTable> constructor) {
        if (closed) {
            throw new IllegalStateException("the memory store is closed");
        }
        int owner = 0;
        while (owner < tables.length && (tables[owner] != null || heap.usedBytes(owner) > 0)) {
            owner++;
        }
        if (owner > Block.MAX_OWNER) {
            throw new IllegalStateException("a memory store holds at most " + owner + " tables");
        }
        if (owner == tables.length) {
            tables = Arrays.copyOf(tables, 2 * owner + 1);
            heap.admit(tables.length - 1);
        }
        AbstractTable table = constructor.apply(owner);
        tables[owner] = table;
        return table;
    }

    void drop(MemoryTable table) {
        if (!(table instanceof AbstractTable own && own.owner < tables.length && tables[own.owner] == own)) {
            throw new IllegalArgumentException("the table is not one of this store's, or was dropped before");
        }
        own.retire();
        tables[own.owner] = null;
        compactor.tableDropped(own.owner);
    }

    /** Makes every table refuse further use. */
    void close() {
        for (AbstractTable table : tables) {
            if (table != null) {
                table.retire();
            }
        }
        tables = new AbstractTable[0];
        closed = true;
    }

    @Nullable
    AbstractTable live(int owner) {
        return tables[owner];
    }

    RowScanner beginScan() {
        if (runningScans == scanners.size()) {
            scanners.add(new RowScanner());
        }
        return scanners.get(runningScans++);
    }

    void endScan() {
        runningScans--;
    }

    /** A scan holds addresses while its visitor runs, so no block may move then. */
    boolean mayCompact() {
        return runningScans == 0 && !closed;
    }
}

package io.twinlog.core.manager;

import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.TableAccess;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import org.agrona.collections.LongHashSet;

/**
 * One search through the tables for the rows of some closed leases that are too large to be listed. It latches rows as a
 * worker does, so the workers go on while it reads.
 */
final class LeaseSearch {
    private static final int ROWS_PER_STEP = 4_096;

    /** It lets its latches go after so many rows, which is sooner than a worker that meets one gives up. */
    private static final int ROWS_PER_LATCHING = 256;

    private static final int BYTES_PER_ROW_OF_WORK = 512;
    private static final byte[] START = {};

    final LongHashSet leases = new LongHashSet();

    private final EngineContext context;
    private final Deque<Table> tablesLeft = new ArrayDeque<>();

    /** Empty at the start of a table. */
    private final ByteSink lastKey = new ByteSink();

    private int rowsSeen;

    LeaseSearch(EngineContext context, Collection<Long> sought) {
        this.context = context;
        leases.addAll(sought);
        context.memory().schema().tables().stream()
                .filter(table -> context.memory().tables().mayHaveLeasedRows(table.id()))
                .forEach(tablesLeft::add);
    }

    boolean isOver() {
        return tablesLeft.isEmpty();
    }

    LeasedRows step() {
        LeasedRows found = new LeasedRows();
        rowsSeen = 0;
        while (!isOver() && !found.isFull() && rowsSeen < ROWS_PER_STEP) {
            int seenBefore = rowsSeen;
            int outcome = scan(tablesLeft.getFirst(), found);
            if (outcome == TableAccess.ENDED) {
                tablesLeft.removeFirst();
                lastKey.clear();
            } else if (outcome == TableAccess.BUSY && rowsSeen == seenBefore) {
                // Workers may never leave a hot row alone.
                context.gate().shut();
            }
        }
        return found;
    }

    private int scan(Table table, LeasedRows found) {
        MemoryTable rows = context.memory().tables().find(table.id());
        if (rows == null) {
            return TableAccess.ENDED;
        }
        int enough = rowsSeen + ROWS_PER_LATCHING;
        TableAccess access = context.memory().tables().latchingAccess();
        try {
            return access.scan(
                    rows,
                    START,
                    null,
                    lastKey.size() == 0 ? null : lastKey.toByteArray(),
                    false,
                    (row, keyLength, valueLength) -> {
                        if (row[keyLength] != 0
                                && leases.contains(new ByteSource(row, keyLength, valueLength).readVarLong())) {
                            found.add(table, Arrays.copyOf(row, keyLength), valueLength);
                        }
                        lastKey.clear();
                        lastKey.writeRaw(row, 0, keyLength);
                        rowsSeen += 1 + valueLength / BYTES_PER_ROW_OF_WORK;
                        return rowsSeen < enough && !found.isFull();
                    });
        } finally {
            access.releaseLatches();
        }
    }
}

package io.twinlog.core.state;

import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.memory.TableAccess;
import io.twinlog.protocol.ByteSink;
import java.util.Arrays;

/** Writes row images to the memory tables in their order, a batch at a time, so that their cache misses overlap. */
final class RowImages {
    private static final int BATCH = 128;

    private final MemoryTables tables;
    private final int[] tableIds = new int[BATCH];

    /** Each value lies in the array of its key. */
    private final RowKey[] keys = new RowKey[BATCH];

    private final int[] valueOffsets = new int[BATCH];
    private final int[] valueLengths = new int[BATCH];
    private int count;

    RowImages(MemoryTables tables) {
        this.tables = tables;
    }

    /** Adds the memory rows among these. They are in the tables after the next {@link #write} at the latest. */
    void add(Writes writes, ByteSink undo) {
        while (writes.next()) {
            if (writes.onDisk()) {
                continue;
            }
            MemoryTable table = tables.owned(writes.tableId());
            keys[count] = table.hashed(writes.array(), writes.keyOffset(), writes.keyLength());
            tables.ownAccess().willNeed(table, keys[count]);
            tableIds[count] = writes.tableId();
            valueOffsets[count] = writes.valueOffset();
            valueLengths[count] = writes.valueLength();
            if (++count == BATCH) {
                write(undo);
            }
        }
    }

    void write(ByteSink undo) {
        TableAccess access = tables.ownAccess();
        access.prefetch();
        for (int i = 0; i < count; i++) {
            tables.write(access, tableIds[i], keys[i], keys[i].array(), valueOffsets[i], valueLengths[i], undo);
        }
        Arrays.fill(keys, 0, count, null);
        count = 0;
    }
}

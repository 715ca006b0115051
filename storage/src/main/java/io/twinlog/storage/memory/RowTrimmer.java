package io.twinlog.storage.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gets back the room that the {@link InlineEntry entries} of a dropped index take in their rows, by giving each row of the
 * table a new block. For the store's sole owner.
 */
final class RowTrimmer {
    private static final int BYTES_PER_STEP = 32 << 10;
    private static final int BYTES_PER_ROW = 128;
    private static final byte[] START = {};

    private final TableAccess access;
    private final Queue<MemoryTable> tables = new ConcurrentLinkedQueue<>();
    private byte @Nullable [] after;
    private int bytes;

    RowTrimmer(TableAccess access) {
        this.access = access;
    }

    void add(MemoryTable table) {
        // If this table is being trimmed now, it is queued again, because the rows already passed need another trim.
        if (tables.stream().skip(1).noneMatch(table::equals)) {
            tables.add(table);
        }
    }

    /** Any thread may call this. */
    boolean hasWork() {
        return !tables.isEmpty();
    }

    void step() {
        MemoryTable table = tables.peek();
        if (table == null) {
            return;
        }
        List<byte[]> keys = new ArrayList<>();
        bytes = 0;
        boolean ended = table.retired
                || table.scan(START, null, after, (row, keyLength, valueLength) -> {
                    keys.add(Arrays.copyOf(row, keyLength));
                    bytes += BYTES_PER_ROW + keyLength + valueLength;
                    return bytes < BYTES_PER_STEP;
                });
        keys.forEach(key -> access.renewEntries(table, new RowKey(key), null));
        after = ended ? null : keys.getLast();
        if (ended) {
            tables.remove();
        }
    }
}

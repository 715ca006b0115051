package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The keys of one row's entries, one for each index of its table. */
final class EntryKeys {
    private static final int KEPT_BYTES = 256 << 10;

    private final RowKey current = new RowKey();
    private final RowColumns row = new RowColumns();
    private ByteSink bytes = new ByteSink();

    /** Key {@code i} lies from element {@code i} to the next. */
    private int[] bounds = new int[2];

    /** @param valueLength {@link MemoryTable#ABSENT} for no row, which has no entries */
    void derive(SecondaryIndex[] indexes, RowKey key, byte[] value, int valueOffset, int valueLength) {
        derive(indexes, List.of(), key, value, valueOffset, valueLength);
    }

    /** @param leftOut the indexes in which the row is to have no entry */
    void derive(
            SecondaryIndex[] indexes,
            List<MemoryTable> leftOut,
            RowKey key,
            byte[] value,
            int valueOffset,
            int valueLength) {
        if (bounds.length <= indexes.length) {
            bounds = new int[indexes.length + 1];
        }
        if (bytes.array().length > KEPT_BYTES) {
            bytes = new ByteSink();
        }
        bytes.truncate(0);
        row.set(key.array(), key.offset(), value, valueOffset, valueLength);
        for (int i = 0; i < indexes.length; i++) {
            if (valueLength != MemoryTable.ABSENT && (leftOut.isEmpty() || !leftOut.contains(indexes[i].entries()))) {
                indexes[i].columns().append(row, bytes);
                if (bytes.size() > bounds[i]) {
                    bytes.writeRaw(key.array(), key.offset(), key.length());
                }
                if (bytes.size() - bounds[i] > indexes[i].maxEntryBytes()) {
                    bytes.truncate(bounds[i]);
                }
            }
            bounds[i + 1] = bytes.size();
        }
        row.release(KEPT_BYTES);
    }

    /** True only if the value at the end of the sink has the same entries as the other. It derives none. */
    boolean wouldStay(
            SecondaryIndex[] indexes, RowKey key, ByteSink old, int oldAt, byte[] value, int offset, int length) {
        int columns = 0;
        for (SecondaryIndex index : indexes) {
            columns = Math.max(columns, index.columns().valueColumns());
        }
        BitSet changed = row.set(key.array(), key.offset(), old.array(), oldAt, old.size() - oldAt)
                .changesIn(value, offset, length, columns);
        row.release(KEPT_BYTES);
        for (SecondaryIndex index : indexes) {
            if (index.columns().readsAny(changed)) {
                return false;
            }
        }
        return true;
    }

    boolean has(int index) {
        return bounds[index + 1] > bounds[index];
    }

    /** The key is valid until the next call. */
    RowKey get(int index) {
        return current.set(bytes.array(), bounds[index], bounds[index + 1] - bounds[index], 0);
    }

    boolean isSameAt(int index, EntryKeys other) {
        return Arrays.equals(
                bytes.array(),
                bounds[index],
                bounds[index + 1],
                other.bytes.array(),
                other.bounds[index],
                other.bounds[index + 1]);
    }

    boolean isSame(EntryKeys other, SecondaryIndex[] indexes) {
        for (int i = 0; i < indexes.length; i++) {
            if (!isSameAt(i, other)) {
                return false;
            }
        }
        return true;
    }
}

package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.IndexColumns;

/** The columns of a row that one index is sorted by. An entry's key is these, encoded as a key, and then the row's key. */
public final class IndexedColumns implements IndexColumns {
    private final int[] slots;
    private final int keyColumns;
    private final boolean leavesOutNulls;
    private final Table table;

    public IndexedColumns(Table table, Index index) {
        this.slots =
                index.definition().columns().stream().mapToInt(table::slotOf).toArray();
        this.keyColumns = table.keyColumns();
        this.leavesOutNulls = index.isForExpiry();
        this.table = table;
    }

    /** Appends the columns of the row whose key and value start at these offsets. */
    @Override
    public void append(byte[] key, int keyOffset, byte[] value, int valueOffset, int valueLength, ByteSink out) {
        for (int i = 0; i < slots.length; i++) {
            int slot = slots[i];
            if (slot < keyColumns) {
                int at = skipColumns(key, keyOffset, slot);
                out.writeRaw(key, at, Keys.columnEnd(key, at) - at);
            } else {
                int at = StoredRow.columnStartIfAny(value, valueOffset, valueLength, slot - keyColumns);
                if (!leavesOutNulls || (at >= 0 && value[at] != Values.NULL)) {
                    Keys.append(at < 0 ? table.encodedDefaultAt(slot) : value, Math.max(at, 0), out);
                }
            }
        }
    }

    /** Where the row's key starts in the entry that is at this offset. */
    public int rowKeyStart(byte[] entry, int offset) {
        return skipColumns(entry, offset, slots.length);
    }

    /** Whether any indexed column is null in the entry that starts the array. */
    public boolean hasNull(byte[] entry) {
        for (int column = 0, at = 0; column < slots.length; column++, at = Keys.columnEnd(entry, at)) {
            if (entry[at] == Values.NULL) {
                return true;
            }
        }
        return false;
    }

    private static int skipColumns(byte[] key, int offset, int columns) {
        int at = offset;
        for (int i = 0; i < columns; i++) {
            at = Keys.columnEnd(key, at);
        }
        return at;
    }
}

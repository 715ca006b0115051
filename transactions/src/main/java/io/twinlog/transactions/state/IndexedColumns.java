package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.IndexColumns;
import io.twinlog.storage.memory.RowColumns;
import java.util.BitSet;

/** The columns of a row that one index is sorted by. An entry's key is these, encoded as a key, and then the row's key. */
public final class IndexedColumns implements IndexColumns {
    private final int[] slots;
    private final int keyColumns;
    private final int firstValueColumn;
    private final int valueColumns;
    private final boolean leavesOutNulls;
    private final Table table;

    public IndexedColumns(Table table, Index index) {
        this.slots =
                index.definition().columns().stream().mapToInt(table::slotOf).toArray();
        this.keyColumns = table.keyColumns();
        int first = Integer.MAX_VALUE;
        int end = 0;
        for (int slot : slots) {
            if (slot >= keyColumns) {
                first = Math.min(first, slot - keyColumns);
                end = Math.max(end, slot - keyColumns + 1);
            }
        }
        this.firstValueColumn = first;
        this.valueColumns = end;
        this.leavesOutNulls = index.isForExpiry();
        this.table = table;
    }

    @Override
    public void append(RowColumns row, ByteSink out) {
        for (int slot : slots) {
            int column = slot - keyColumns;
            if (column < 0) {
                row.appendKeyColumn(slot, out);
            } else if (leavesOutNulls && row.isNull(column)) {
                return;
            } else if (row.has(column)) {
                row.appendColumn(column, out);
            } else {
                Keys.append(table.encodedDefaultAt(slot), 0, out);
            }
        }
    }

    @Override
    public int valueColumns() {
        return valueColumns;
    }

    @Override
    public boolean readsAny(BitSet changed) {
        int first = changed.nextSetBit(firstValueColumn);
        if (first < 0 || first >= valueColumns) {
            return false;
        }
        for (int slot : slots) {
            if (slot >= keyColumns && changed.get(slot - keyColumns)) {
                return true;
            }
        }
        return false;
    }

    /** Where the row's key starts in the entry that is at this offset. */
    public int rowKeyStart(byte[] entry, int offset) {
        return Keys.columnStart(entry, offset, slots.length);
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
}

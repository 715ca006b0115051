package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import org.jspecify.annotations.Nullable;

/** Gives a row that is older than some of its table's columns their defaults. */
public final class AddedColumns {
    private final Table table;

    private AddedColumns(Table table) {
        this.table = table;
    }

    /** Null if every row of the table is whole. */
    public static @Nullable AddedColumns of(Table table) {
        return table.isAdded(table.slotCount() - 1) ? new AddedColumns(table) : null;
    }

    /** Completes the row's value that runs from this offset to the end of the sink. Returns its new length. */
    public int complete(ByteSink sink, int offset) {
        int slot = table.keyColumns();
        for (int at = StoredRow.columnStart(sink.array(), offset, 0); at < sink.size(); slot++) {
            at = Values.end(sink.array(), at);
        }
        for (; slot < table.slotCount(); slot++) {
            sink.writeRaw(table.encodedDefaultAt(slot));
        }
        return sink.size() - offset;
    }
}

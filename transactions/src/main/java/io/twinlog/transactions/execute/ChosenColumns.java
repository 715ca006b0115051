package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The columns that a scan returns. The others travel as nulls, so that a row keeps its layout. */
record ChosenColumns(BitSet slots, int keyColumns) {
    /** Null if none are named, which stands for all. */
    static @Nullable ChosenColumns of(Table table, List<String> names) {
        BitSet slots = new BitSet();
        names.forEach(name -> slots.set(table.slotOf(name)));
        return names.isEmpty() ? null : new ChosenColumns(slots, table.keyColumns());
    }

    byte[] cut(byte[] array, int offset, int length) {
        int at = StoredRow.columnStart(array, offset, 0);
        ByteSink out = new ByteSink().writeRaw(array, offset, at - offset);
        for (int slot = keyColumns; at < offset + length; slot++) {
            int end = Values.end(array, at);
            if (slots.get(slot)) {
                out.writeRaw(array, at, end - at);
            } else {
                out.writeByte(Values.NULL);
            }
            at = end;
        }
        return out.toByteArray();
    }
}

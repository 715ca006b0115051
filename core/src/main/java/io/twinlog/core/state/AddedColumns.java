package io.twinlog.core.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Gives a row that is older than some of its table's columns their defaults. */
public final class AddedColumns {
    /** The default of each column outside the key. */
    private final byte[][] defaults;

    private AddedColumns(Table table) {
        defaults = IntStream.range(table.keyColumns(), table.slotCount())
                .mapToObj(slot -> Values.encode(List.of(table.defaultAt(slot))))
                .toArray(byte[][]::new);
    }

    /** Null if every row of the table is whole. */
    public static @Nullable AddedColumns of(Table table) {
        return table.isAdded(table.slotCount() - 1) ? new AddedColumns(table) : null;
    }

    /** The first column outside the key is number zero. */
    public byte[] defaultOf(int column) {
        return defaults[column];
    }

    /** Completes the row's value that runs from this offset to the end of the sink. Returns its new length. */
    public int complete(ByteSink sink, int offset) {
        int column = 0;
        for (int at = StoredRow.columnStart(sink.array(), offset, 0); at < sink.size(); column++) {
            at = Values.end(sink.array(), at);
        }
        for (; column < defaults.length; column++) {
            sink.writeRaw(defaults[column]);
        }
        return sink.size() - offset;
    }
}

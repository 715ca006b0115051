package io.twinlog.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row as it is stored and sent; {@link Table} describes the two parts. */
public record StoredRow(byte[] key, byte[] value) {
    /** The position part of the row's {@link LeaseId}, or zero if it has no lease. */
    public long leaseNumber() {
        return new ByteSource(value).readVarLong();
    }

    /** Where a column starts in the row's value that is at {@code offset}. The first outside the key is number zero. */
    public static int columnStart(byte[] array, int offset, int column) {
        int at = offset;
        while (array[at++] < 0) {
            // Past the lease number.
        }
        for (int i = 0; i < column; i++) {
            at = Values.end(array, at);
        }
        return at;
    }

    /** Returns where the column starts, or -1 if the value ends before it. */
    public static int columnStartIfAny(byte[] array, int offset, int length, int column) {
        int at = columnStart(array, offset, 0);
        for (int i = 0; i < column && at < offset + length; i++) {
            at = Values.end(array, at);
        }
        return at < offset + length ? at : -1;
    }

    /** One column, without decoding the others. Null if the row ends before it. */
    public @Nullable Value column(int slot, int keyColumns) {
        if (slot < keyColumns) {
            ByteSink column = new ByteSink();
            Keys.appendAsValue(key, Keys.columnStart(key, slot), column);
            return Values.read(new ByteSource(column.array(), 0, column.size()));
        }
        int start = columnStartIfAny(value, 0, value.length, slot - keyColumns);
        return start < 0 ? null : Values.read(new ByteSource(value, start, value.length - start));
    }

    /** Every column that it has, by slot. {@link Table#valueAt} also knows those that were added since. */
    public List<Value> columns() {
        List<Value> columns = Keys.decode(key);
        ByteSource in = new ByteSource(value);
        in.readVarLong();
        while (in.hasRemaining()) {
            columns.add(Values.read(in));
        }
        return columns;
    }
}

package io.twinlog.protocol;

import java.util.List;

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

    /** Every column, by slot. */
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

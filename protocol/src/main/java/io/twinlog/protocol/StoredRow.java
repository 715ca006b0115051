package io.twinlog.protocol;

import java.util.List;

/** A row as it is stored and sent; {@link Table} describes the two parts. */
public record StoredRow(byte[] key, byte[] value) {
    /** The position part of the row's {@link LeaseId}, or zero if it has no lease. */
    public long leaseNumber() {
        return new ByteSource(value).readVarLong();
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

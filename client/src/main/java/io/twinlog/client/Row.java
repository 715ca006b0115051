package io.twinlog.client;

import io.twinlog.client.internal.ColumnNames;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** One row. A typed getter throws a {@link TwinlogException} if the column is unknown, of another type, or null. */
public final class Row {
    /** A wider row is decoded whole, since finding a column means stepping over those before it. */
    private static final int NARROW_COLUMNS = 16;

    private final int tableId;
    private final ColumnNames names;
    private final StoredRow stored;
    /** The slots of the columns that a scan has chosen. Null if the row is whole. */
    private final @Nullable BitSet chosen;
    /** Decoded on first use. Threads may race to do it, and get equal immutable lists. */
    private @Nullable List<Value> columns;

    Row(int tableId, ColumnNames names, StoredRow stored) {
        this(tableId, names, stored, null);
    }

    Row(int tableId, ColumnNames names, StoredRow stored, @Nullable BitSet chosen) {
        this.chosen = chosen;
        this.tableId = tableId;
        this.names = names;
        this.stored = stored;
    }

    /**
     * The table as it was when the row was read. It is looked up only when it is needed, so that a write which has committed never throws for want of it.
     *
     * @throws IllegalStateException if it was replaced or renamed while the answer was lost, and no node remembers how it was
     */
    public Table table() {
        return names.table(tableId);
    }

    Scan.Origin origin(@Nullable String index, long epoch) {
        return Scan.Origin.of(names, tableId, index, epoch);
    }

    Table tableAsServed() {
        return names.tableAsServed(tableId);
    }

    ColumnNames names() {
        return names;
    }

    /** This one, if it has them already. */
    Row withNewestNames() {
        ColumnNames newest = names.newest();
        return newest.equals(names) ? this : new Row(tableId, newest, stored, chosen);
    }

    /** The columns that a scan has not chosen are null in it. */
    public StoredRow stored() {
        return stored;
    }

    public Value value(String column) {
        Table table = table();
        int slot = requireRead(TwinlogException.translating(() -> table.slotOf(column)), column);
        if (table.slotCount() > NARROW_COLUMNS) {
            return table.valueAt(columns(), slot);
        }
        Value value = stored.column(slot, table.keyColumns());
        return value != null ? value : table.defaultAt(slot);
    }

    private boolean wasRead(int slot) {
        return chosen == null || chosen.get(slot) || slot < table().keyColumns();
    }

    /** Returns the slot. */
    int requireRead(int slot, String column) {
        if (!wasRead(slot)) {
            throw TwinlogException.of(
                    ErrorCode.NO_SUCH_COLUMN,
                    table().name() + "." + column + " is not among the columns that the scan chose");
        }
        return slot;
    }

    public boolean isNull(String column) {
        return value(column) instanceof Value.Null;
    }

    public String getString(String column) {
        return typed(column, Value.Text.class, ColumnType.STRING).value();
    }

    public byte[] getBytes(String column) {
        return typed(column, Value.Bytes.class, ColumnType.BYTES).value().clone();
    }

    public long getLong(String column) {
        return typed(column, Value.Int64.class, ColumnType.INT64).value();
    }

    public double getDouble(String column) {
        return typed(column, Value.Float64.class, ColumnType.DOUBLE).value();
    }

    public boolean getBoolean(String column) {
        return typed(column, Value.Bool.class, ColumnType.BOOL).value();
    }

    /** The key columns, as a get or a delete takes them. */
    public Columns key() {
        Columns key = Columns.NONE;
        for (String column : table().definition().key()) {
            key = key.and(column, value(column));
        }
        return key;
    }

    private List<Value> columns() {
        List<Value> decoded = columns;
        if (decoded == null) {
            decoded = List.copyOf(stored.columns());
            columns = decoded;
        }
        return decoded;
    }

    private <T extends Value> T typed(String column, Class<T> kind, ColumnType wanted) {
        Value value = value(column);
        if (!kind.isInstance(value)) {
            String found = value instanceof Value.Null
                    ? "null"
                    : table().definition().column(column).type().label();
            throw TwinlogException.of(
                    ErrorCode.WRONG_TYPE, table().name() + "." + column + " is " + found + ", not " + wanted.label());
        }
        return kind.cast(value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Row row
                && tableId == row.tableId
                && Arrays.equals(stored.key(), row.stored.key())
                && Arrays.equals(stored.value(), row.stored.value());
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(stored.key());
    }

    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(", ", table().name() + "{", "}");
        for (Column column : table().definition().columns()) {
            if (wasRead(table().slotOf(column.name()))) {
                text.add(column.name() + "=" + value(column.name()));
            }
        }
        return text.toString();
    }
}

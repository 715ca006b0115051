package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * The schema in the table store. Release 0.2 keeps all of it in one row. From the first edit on, that row holds no table,
 * and each table has a row of its own, so that a change writes only what it changes.
 */
public final class StoredSchema {
    private Schema schema = Schema.EMPTY;
    private boolean inOneRow = true;
    private boolean sealed = true;

    Schema get() {
        return schema;
    }

    /** Its rows lie from here to {@link #endKey}, among no others. This is as long as a row's key, since a seat reads a table's id in it. */
    public static byte[] firstKey() {
        return DiskKeys.state((byte) (DiskKeys.SCHEMA - 1)).writeInt(-1).toByteArray();
    }

    public static byte[] endKey() {
        return DiskKeys.state((byte) (DiskKeys.TABLE + 1)).toByteArray();
    }

    /** Reads all of its rows, in their order. */
    public static Schema of(List<StoredRow> rows) {
        StoredSchema stored = new StoredSchema();
        for (StoredRow row : rows) {
            check(row);
            if (row.key()[1] == DiskKeys.SCHEMA) {
                stored.load(row.value());
            } else {
                stored.loadTable(row.value());
            }
        }
        return stored.get();
    }

    /** Whether the two have one revision, and yet are not the same. */
    public static boolean differ(Schema one, Schema other) {
        return one.revision() == other.revision()
                && (one.nextId() != other.nextId() || !one.tables().equals(other.tables()));
    }

    /** Throws a {@link io.twinlog.protocol.MalformedException} if this is a row of the schema, and is damaged. */
    static void check(StoredRow row) {
        switch (row.key()[1]) {
            case DiskKeys.SCHEMA -> SealedRow.check(row.value(), Schema::read);
            case DiskKeys.TABLE -> SealedRow.check(row.value(), Table::read);
            default -> {}
        }
    }

    void load(byte[] row) {
        sealed &= SealedRow.isSealed(row);
        schema = Schema.read(new ByteSource(row));
        inOneRow = !schema.tables().isEmpty();
    }

    /** The tables' rows must come after the schema's own, in the order of their ids. */
    void loadTable(byte[] row) {
        sealed &= SealedRow.isSealed(row);
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.add(Table.read(new ByteSource(row)));
        schema = new Schema(schema.revision(), schema.nextId(), tables, schema.identities());
    }

    void apply(SchemaChange change, Version version, WriteBatch effects) {
        Schema withOwnRows = inOneRow ? Schema.EMPTY : schema;
        schema = change.applyAt(version, schema);
        inOneRow = change instanceof SchemaChange.Whole;
        store(withOwnRows, effects);
    }

    /** Writes the rows anew if an earlier release wrote any. */
    void seal(WriteBatch effects) {
        if (!sealed) {
            sealed = true;
            store(Schema.EMPTY, effects);
        }
    }

    private void store(Schema withOwnRows, WriteBatch effects) {

        SchemaEdit rows = SchemaEdit.between(withOwnRows, inOneRow ? Schema.EMPTY : schema);
        rows.droppedIds().forEach(id -> effects.delete(keyOf(id)));
        for (Table table : rows.tables()) {
            ByteSink row = new ByteSink(table.encodedBytes());
            table.write(row);
            effects.put(keyOf(table.id()), SealedRow.seal(row));
        }
        Schema head =
                inOneRow ? schema : new Schema(schema.revision(), schema.nextId(), List.of(), schema.identities());
        effects.put(
                DiskKeys.state(DiskKeys.SCHEMA).toByteArray(), SealedRow.seal(new ByteSink().writeRaw(head.encode())));
    }

    private static byte[] keyOf(int tableId) {
        return DiskKeys.state(DiskKeys.TABLE).writeInt(tableId).toByteArray();
    }
}

package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;

/**
 * The schema in the table store. Release 0.2 keeps all of it in one row. From the first edit on, that row holds no table,
 * and each table has a row of its own, so that a change writes only what it changes.
 */
final class StoredSchema {
    private Schema schema = Schema.EMPTY;
    private boolean inOneRow = true;

    Schema get() {
        return schema;
    }

    void load(ByteSource row) {
        schema = Schema.read(row);
        inOneRow = !schema.tables().isEmpty();
    }

    /** The tables' rows must come after the schema's own, in the order of their ids. */
    void loadTable(ByteSource row) {
        List<Table> tables = new ArrayList<>(schema.tables());
        tables.add(Table.read(row));
        schema = new Schema(schema.revision(), schema.nextId(), tables, schema.identities());
    }

    void apply(SchemaChange change, Version version, WriteBatch effects) {
        Schema withOwnRows = inOneRow ? Schema.EMPTY : schema;
        schema = change.applyAt(version, schema);
        inOneRow = change instanceof SchemaChange.Whole;

        SchemaEdit rows = SchemaEdit.between(withOwnRows, inOneRow ? Schema.EMPTY : schema);
        rows.droppedIds().forEach(id -> effects.delete(keyOf(id)));
        for (Table table : rows.tables()) {
            ByteSink row = new ByteSink(table.encodedBytes());
            table.write(row);
            effects.put(keyOf(table.id()), row.toByteArray());
        }
        Schema head =
                inOneRow ? schema : new Schema(schema.revision(), schema.nextId(), List.of(), schema.identities());
        effects.put(DiskKeys.state(DiskKeys.SCHEMA).toByteArray(), head.encode());
    }

    private static byte[] keyOf(int tableId) {
        return DiskKeys.state(DiskKeys.TABLE).writeInt(tableId).toByteArray();
    }
}

package io.twinlog.client;

import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.TableDefinition;
import java.util.ArrayList;
import java.util.List;

/** Defines a table: {@code memoryTable("clients").key("id", STRING).column("owner", STRING)}. */
public final class TableBuilder {
    private final String name;
    private final Storage storage;
    private final List<Column> columns = new ArrayList<>();
    private final List<String> key = new ArrayList<>();
    private boolean ordered = true;

    private TableBuilder(String name, Storage storage) {
        this.name = name;
        this.storage = storage;
    }

    /** Its rows last while a majority of the nodes stays up. */
    public static TableBuilder memoryTable(String name) {
        return new TableBuilder(name, Storage.MEMORY);
    }

    public static TableBuilder diskTable(String name) {
        return new TableBuilder(name, Storage.DISK);
    }

    /** Adds a column that is the next part of the key. */
    public TableBuilder key(String column, ColumnType type) {
        key.add(column);
        return column(column, type);
    }

    public TableBuilder column(String column, ColumnType type) {
        columns.add(new Column(column, type));
        return this;
    }

    /** Hashes a memory table's first key column: faster and smaller, but a range must then fix that column. */
    public TableBuilder unordered() {
        ordered = false;
        return this;
    }

    public TableDefinition build() {
        return new TableDefinition(name, storage, columns, key, ordered);
    }
}

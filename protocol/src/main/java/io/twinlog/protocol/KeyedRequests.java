package io.twinlog.protocol;

import java.util.List;

/**
 * The two tables that remember the requests which came with a key. A request's row is written in its own transaction: on disk
 * if that may write there, and otherwise in memory. Every credential may use the rows that have its own name.
 */
public final class KeyedRequests {
    public static final String CALLER = "caller";
    public static final TableDefinition IN_MEMORY = table("_requests_in_memory", Storage.MEMORY);
    public static final TableDefinition ON_DISK = table("_requests_on_disk", Storage.DISK);

    private KeyedRequests() {}

    public static boolean isTable(String name) {
        return name.equals(IN_MEMORY.name()) || name.equals(ON_DISK.name());
    }

    /** A column's place among those that follow the key. */
    public static int placeInValue(String column) {
        return ON_DISK.columns().stream().map(Column::name).toList().indexOf(column)
                - ON_DISK.key().size();
    }

    private static TableDefinition table(String name, Storage storage) {
        List<Column> columns = List.of(
                new Column("key", ColumnType.STRING),
                new Column(CALLER, ColumnType.STRING),
                new Column("digest", ColumnType.BYTES),
                new Column("results", ColumnType.BYTES),
                new Column("answer", ColumnType.STRING),
                new Column("error", ColumnType.STRING));
        return new TableDefinition(name, storage, columns, List.of("key", CALLER), storage == Storage.DISK);
    }
}

package io.twinlog.server.storage;

import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.StoredState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads the tables of a folder that has been restored, without a node. */
public final class RestoredTables implements AutoCloseable {
    private final Database database;

    public RestoredTables(Path data) throws IOException {
        database = Restore.open(data, StoreKind.TABLES);
    }

    public StoredState state() throws IOException {
        return new BackupTables(database).state();
    }

    public void forEachRow(Table table, Consumer<StoredRow> visitor) throws IOException {
        new BackupTables(database)
                .forEachPage(
                        DiskKeys.tableStart(table.id()),
                        DiskKeys.tableStart(table.id() + 1),
                        rows -> rows.forEach(
                                row -> visitor.accept(new StoredRow(DiskKeys.keyOf(row.key()), row.value()))));
    }

    @Override
    public void close() throws IOException {
        database.close();
    }
}

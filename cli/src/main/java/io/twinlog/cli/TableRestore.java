package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.storage.RestoredTables;
import io.twinlog.transactions.state.StoredState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Copies one table of a backup into a new table of a running cluster. Unless that succeeds, closing drops the new table. */
public final class TableRestore implements AutoCloseable {
    private final Twinlog db;
    private final String newName;
    private boolean unfinished;
    private long rows;

    /** Refuses a name that is taken, before the backup is read. */
    public TableRestore(Twinlog db, String newName) {
        this.db = db;
        this.newName = newName;
        checkNameIsFree();
    }

    private void checkNameIsFree() {
        if (db.tables().schema().find(newName).isPresent()) {
            throw ErrorCode.ALREADY_DEFINED.failure("the table " + newName + " exists; restore under another name");
        }
    }

    /**
     * Returns the number of rows.
     *
     * @param pointMillis the restored point by the clock that expires rows, or zero
     */
    public long copy(RestoredTables backup, String name, long pointMillis) throws IOException {
        StoredState state = backup.state();
        Table old = state.schema()
                .find(name)
                .filter(table -> table.definition().storage() == Storage.DISK)
                .orElseThrow(() -> ErrorCode.NO_SUCH_TABLE.failure(
                        "at that point the backup has no disk table " + Failure.quote(name)));
        Table made = createLike(old);
        long expiryMillis = pointMillis != 0
                ? pointMillis
                : state.expiryMillis().orElseGet(() -> System.currentTimeMillis() + old.clockLeadMillis());
        RowLoader loader = new RowLoader(db, made, Step.RowOperation.PUT);
        try (Progress _ = new Progress(() -> Words.count(loader.loaded(), "row") + " restored")) {
            backup.forEachRow(
                    old, row -> loader.add(RowLoader.Line.of(++rows, valuesOf(row, old, expiryMillis), made)));
            loader.finish();
            for (Index index : old.indexes()) {
                if (index.state() != Index.State.FAILED && !index.isForExpiry()) {
                    db.tables().createIndex(newName, index.definition());
                }
            }
        }
        synchronized (this) {
            unfinished = false;
        }
        return rows;
    }

    /** Only a column that is added can have a default, so those are added again. */
    private synchronized Table createLike(Table old) {
        List<Column> first = new ArrayList<>();
        TableChange additions = TableChange.NONE;
        for (Column column : old.definition().columns()) {
            int slot = old.slotOf(column.name());
            if (old.isAdded(slot)) {
                additions = additions.add(column.name(), column.type(), old.defaultAt(slot));
            } else {
                first.add(column);
            }
        }
        checkNameIsFree();
        db.tables()
                .create(new TableDefinition(
                        newName, Storage.DISK, first, old.definition().key(), true));
        unfinished = true;
        if (!additions.equals(TableChange.NONE)) {
            db.tables().change(newName, additions);
        }
        return db.tables().schema().table(newName);
    }

    /** A row gets the time to live that it had left. */
    private static Map<String, Value> valuesOf(StoredRow row, Table table, long expiryMillis) {
        List<Value> stored = row.columns();
        Map<String, Value> values = new HashMap<>();
        for (Column column : table.definition().columns()) {
            values.put(column.name(), table.valueAt(stored, table.slotOf(column.name())));
        }
        if (table.expires() && table.valueAt(stored, table.slotOf(Table.TTL)) instanceof Value.Int64(long deadline)) {
            values.put(Table.TTL, Value.of(Math.clamp(deadline - expiryMillis, 1, Limits.ROW_MAX_TTL_MS)));
        }
        return values;
    }

    /** Any thread may call it. */
    @Override
    public synchronized void close() {
        if (unfinished) {
            unfinished = false;
            try {
                db.tables().drop(newName);
            } catch (TwinlogException failure) {
                System.err.println(
                        "The table " + newName + " is incomplete. Drop it, which failed here: " + failure.detail());
            }
        }
    }
}

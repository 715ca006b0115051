package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.Drafts;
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
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Copies one table of a backup into a running cluster, where it gets its name once it is whole. Until then, closing drops it. */
public final class TableRestore implements AutoCloseable {
    private final Twinlog db;
    private final String newName;
    private @Nullable String unfinished;
    private boolean closed;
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
                    build(index, made.name());
                }
            }
        }
        finish(made.name());
        return rows;
    }

    /** A build that was still going on at the point may have been bound to fail. */
    private void build(Index index, String table) {
        try {
            db.tables().createIndex(table, index.definition());
        } catch (TwinlogException failure) {
            if (index.state() == Index.State.READY
                    || (failure.code() != ErrorCode.UNIQUE_VIOLATION && failure.code() != ErrorCode.BAD_REQUEST)) {
                throw failure;
            }
            System.err.println("The index " + index.definition().name()
                    + " was being built at that point, and its build has failed.");
        }
    }

    private synchronized void finish(String name) {
        if (Drafts.isDraft(name)) {
            db.tables().finishDraftAsync(name).join();
        }
        unfinished = null;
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
        if (closed) {
            throw ErrorCode.UNAVAILABLE.failure("the restore was stopped");
        }
        checkNameIsFree();
        String name = create(first, old.definition().key());
        if (!additions.equals(TableChange.NONE)) {
            db.tables().change(name, additions);
        }
        return db.tables().schema().table(name);
    }

    /** Returns its name. A name or a credential that allows no draft gets the table at once. */
    private String create(List<Column> columns, List<String> key) {
        String name = Drafts.nameFor(newName, ThreadLocalRandom.current().nextInt());
        try {
            db.tables().create(new TableDefinition(name, Storage.DISK, columns, key, true));
        } catch (TwinlogException refusal) {
            if (refusal.code() != ErrorCode.BAD_REQUEST && refusal.code() != ErrorCode.FORBIDDEN) {
                throw refusal;
            }
            name = newName;
            db.tables().create(new TableDefinition(name, Storage.DISK, columns, key, true));
        }
        unfinished = name;
        return name;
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
        String name = unfinished;
        closed = true;
        if (name != null) {
            unfinished = null;
            try {
                db.tables().drop(name);
            } catch (TwinlogException failure) {
                System.err.println(
                        "The table " + name + " is incomplete. Drop it, which failed here: " + failure.detail());
            }
        }
    }
}

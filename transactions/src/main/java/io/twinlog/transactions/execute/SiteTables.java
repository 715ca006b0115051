package io.twinlog.transactions.execute;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.site.CopiedRows;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.CredentialHold;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Reads a primary's tables and writes a standby's, as they are stored: with the same IDs, and with the entries of their indexes. */
public final class SiteTables {
    /** A run may fetch a page of each. */
    private static final int TABLES_PER_PAGE = 8;

    private SiteTables() {}

    /** The disk tables and indexes that both sites have alike, in the order of their IDs. Each site lists its own holders. */
    public static List<TableRef> sharedIn(Schema schema) {
        List<Table> shared = schema.tables().stream()
                .filter(table -> !table.name().equals(CredentialHolders.TABLE.name()))
                .toList();
        return TableRef.allOf(Schema.ofOnly(shared)).stream()
                .filter(TableRef::onDisk)
                .sorted(Comparator.comparingInt(TableRef::id))
                .toList();
    }

    static CopiedRows readRows(Workspace workspace, byte[] cursor) {
        int firstId = DiskKeys.tableOf(cursor);
        Page page = new Page(workspace);
        int tables = 0;
        for (TableRef table : sharedIn(workspace.schema())) {
            if (table.id() >= firstId) {
                byte[] from = table.id() == firstId ? DiskKeys.keyOf(cursor) : new byte[0];
                byte[] rest = tables++ == TABLES_PER_PAGE ? from : page.add(table, from);
                if (rest != null) {
                    return new CopiedRows(page.tables, DiskKeys.row(table.id(), rest));
                }
            }
        }
        return new CopiedRows(page.tables, null);
    }

    private static final class Page {
        final List<TableRows> tables = new ArrayList<>();
        private final Workspace workspace;
        private int rows;
        private long bytes;
        private byte[] next = {};

        Page(Workspace workspace) {
            this.workspace = workspace;
        }

        /** Returns the key at which the table goes on, if the page is full. */
        byte @Nullable [] add(TableRef ref, byte[] from) {
            Schema schema = workspace.schema();
            Table table = schema.withId(ref.id());
            boolean redacts = table != null && Redaction.isNeededFor(table);
            ByteSink out = new ByteSink();
            workspace.scan(ref, KeyRange.ordered(from, null), Limits.SCAN_ROWS, false, row -> {
                byte[] value =
                        table != null && redacts ? Redaction.apply(table, row.value(), schema, _ -> true) : row.value();
                out.writeBytes(row.key()).writeOptionalBytes(value);
                next = Keys.successor(row.key());
                rows++;
                bytes += row.key().length + value.length;
                return !isFull();
            });
            tables.add(new TableRows(ref.id(), out.toByteArray()));
            return isFull() ? next : null;
        }

        private boolean isFull() {
            return rows >= Limits.SCAN_ROWS || bytes >= Limits.SCAN_BYTES;
        }
    }

    static void dropAll(LockingWorkspace workspace) {
        Schema schema = workspace.schema();
        List<Integer> all = schema.tables().stream().map(Table::id).toList();
        TableRef.allOf(schema).forEach(table -> workspace.lockTable(table, true));
        change(workspace, new SchemaChange.Edit(new SchemaEdit(0, 0, schema.nextId(), all, List.of()), ""));
    }

    /** For a standby that has caught up, and so has every revocation that its disks may have lost. */
    static void endOwnHold(LockingWorkspace workspace) {
        forStandbysHolds(workspace, (table, hold) -> workspace.repeat(table, hold.key(), null));
    }

    /** For a site that was promoted before that. Its own standby would end a standby's hold, so it becomes one that only an operator ends. */
    static void keepOwnHold(LockingWorkspace workspace) {
        RowKey lasting = new RowKey(CredentialHold.key("promoted-" + workspace.state.epoch()));
        forStandbysHolds(workspace, (table, hold) -> {
            workspace.overwrite(table, hold.key(), null, hold.value());
            var _ = workspace.write(table, lasting, new ByteSink().writeRaw(hold.value()), new ByteSink());
        });
    }

    private static void forStandbysHolds(LockingWorkspace workspace, BiConsumer<TableRef, StoredRow> step) {
        workspace.schema().find(CredentialChanges.TABLE).map(TableRef::of).ifPresent(table -> {
            List<StoredRow> holds = new ArrayList<>();
            KeyRange range = KeyRange.ordered(
                    CredentialHold.key(CredentialHold.OF_STANDBY + "-"),
                    CredentialHold.key(CredentialHold.OF_STANDBY + "."));
            workspace.scan(table, range, Limits.SCAN_ROWS, true, holds::add);
            holds.forEach(hold -> step.accept(table, hold));
        });
    }

    /** A first copy can bring rows of tables that are gone or still to come, and those are left out. */
    static void repeat(LockingWorkspace workspace, List<TableRows> rows, SchemaChange.@Nullable Edit change) {
        Set<TableRef> shared = new HashSet<>(sharedIn(workspace.schema()));
        if (change != null) {
            shared.addAll(sharedIn(change(workspace, change)));
        }
        for (TableRows written : rows) {
            TableRef table = new TableRef(written.tableId(), true);
            if (shared.contains(table)
                    || (table.equals(TableRef.COPIED) && workspace.state.hasReached(FeatureLevel.RELEASE_0_9))) {
                written.forEach((key, value) -> {
                    // A longer key is the delete of an index entry that was too long ever to be stored.
                    Failure.checkLimit(value == null ? 0 : key.length, Limits.KEY_BYTES, "bytes in a key");
                    workspace.repeat(table, key, value);
                });
            }
        }
    }

    /** Makes another site's edit under this site's own revisions. Returns the schema after it. */
    private static Schema change(LockingWorkspace workspace, SchemaChange.Edit theirs) {
        workspace.lockTable(TableRef.CATALOG, true);
        Schema schema = workspace.schema();
        SchemaEdit edit = theirs.edit();
        if (edit.tables().stream().anyMatch(table -> table.id() < Schema.FIRST_TABLE_ID)) {
            throw ErrorCode.BAD_REQUEST.failure("a table has the ID of one of the store's own");
        }
        Identities identities = schema.identities().ofEditRepeating(edit).migrating(schema);
        SchemaEdit own = new SchemaEdit(
                schema.revision(), schema.revision() + 1, edit.nextId(), edit.droppedIds(), edit.tables(), identities);
        Schema changed = own.applyTo(schema);
        workspace.changeSchema(new SchemaChange.Edit(own, theirs.droppedTable()));
        return changed;
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.transactions.state.ExpiryClock;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operations that change the schema. Each locks the catalog, and any table whose writers must all be finished
 * first, and commits an edit of the schema in the disk log.
 */
public final class SchemaChanges {
    private static final int MOST_BYTES_OF_A_CHAR = 3;

    private SchemaChanges() {}

    /** Makes the operation for a command that reads or changes the schema. */
    public static Operation of(Command command) {
        if (command instanceof Command.ReadSchema) {
            return SchemaChanges::read;
        }
        Operation change = changeFor(command);
        return (workspace, result) -> {
            // Even the answer that nothing needs to change must not come from a copy.
            if (!workspace.state.actsAsPrimary()) {
                throw workspace.state.notPrimary();
            }
            checkNotWithheld(workspace);
            change.run(workspace, result);
        };
    }

    /** No answer may rest on a schema that could have come from one wrong disk, not even an error. */
    static void checkNotWithheld(Workspace workspace) {
        if (!workspace.state.isSchemaSeconded() && needsMigration(workspace.schema())) {
            throw ErrorCode.UNAVAILABLE.failure(
                    "the schema is withheld until a majority of the seats is seen to store the one in use."
                            + " Bring back any absent seats; `twinlog verify` shows a difference");
        }
    }

    private static Operation changeFor(Command command) {
        return switch (command) {
            case Command.CreateTable create -> createTable(create.definition());
            case Command.ChangeTable change -> changeTable(change.table(), change.change());
            case Command.FinishDraft finish -> finishDraft(finish.table());
            case Command.DropTable drop -> dropTable(drop.table());
            case Command.CreateIndex create -> createIndex(create.table(), create.definition());
            case Command.DropIndex drop -> dropIndex(drop.table(), drop.index());
            default -> throw new IllegalArgumentException(command + " is not about the schema");
        };
    }

    /** The time by which rows expire follows the schema, if it runs. Identities go only with the schema that the session is sent. */
    private static void read(Workspace workspace, ByteSink result) {
        checkNotWithheld(workspace);
        workspace.schema().withoutRowData().with(Identities.NONE).write(result);
        ExpiryClock clock = workspace.state.expiryClock();
        boolean running = clock.isRunning();
        result.writeBoolean(running);
        if (running) {
            result.writeLong(clock.nowMillis());
        }
    }

    /** On a standby it succeeds only if the table exists. */
    public static Operation createTable(TableDefinition definition) {
        return (workspace, _) -> {
            definition.validate();
            Schema schema = workspace.schema();
            Table existing = schema.find(definition.name()).orElse(null);
            if (existing == null) {
                replace(workspace, null, new Table(schema.nextId(), definition, List.of()));
            } else if (!existing.isOrWas(definition)) {
                throw ErrorCode.ALREADY_DEFINED.failure(
                        "table " + definition.name() + " exists with another definition");
            }
        };
    }

    private static Operation changeTable(String name, TableChange change) {
        return (workspace, _) -> {
            Table table = workspace.schema().table(name);
            Table changed = change.equals(TableChange.STAMPS) && workspace.state.hasReached(FeatureLevel.RELEASE_0_9)
                    ? RowStamps.addTo(table, workspace.state)
                    : change.applyTo(table);
            if (!changed.equals(table)) {
                replace(workspace, table, changed);
            }
        };
    }

    /** Makes a table ready for rows that expire, unless it is or has gone, and notes how its clock stands. */
    public static Operation letRowsExpire(int tableId, long clockLeadMillis) {
        return (workspace, _) -> {
            Schema schema = workspace.schema();
            for (Table table : schema.tables()) {
                if (table.id() == tableId) {
                    Table ready = table.expires() ? table : table.withExpiry(schema.nextId());
                    edit(workspace, null, ready.withClockLead(clockLeadMillis));
                }
            }
        };
    }

    /** Whether the schema is from below feature level 7, and has not been changed since. One that never had a table needs nothing. */
    public static boolean needsMigration(Schema schema) {
        return !schema.identities().isMigrated()
                && (schema.nextId() > Schema.FIRST_TABLE_ID || !schema.tables().isEmpty());
    }

    /** Changes no table. Any edit at feature level 7 does what the migration needs. */
    public static Operation migrate() {
        return (workspace, _) -> {
            workspace.withLocks().lockTable(TableRef.CATALOG, true);
            if (needsMigration(workspace.schema())) {
                edit(workspace, null, null);
            }
        };
    }

    private static Operation finishDraft(String name) {
        return (workspace, _) -> {
            Table draft = workspace.schema().table(name);
            String finalName = Drafts.finalName(name);
            if (workspace.schema().find(finalName).isPresent()) {
                throw ErrorCode.ALREADY_DEFINED.failure("the table " + finalName + " exists");
            } else if (draft.indexes().stream().anyMatch(index -> index.state() == Index.State.BUILDING)) {
                throw ErrorCode.BAD_REQUEST.failure("an index of " + name + " is still being built");
            }
            replace(workspace, draft, draft.named(finalName));
        };
    }

    private static Operation dropTable(String name) {
        return (workspace, _) -> replace(workspace, workspace.schema().table(name), null);
    }

    private static Operation createIndex(String tableName, IndexDefinition definition) {
        return (workspace, _) -> {
            Table table = workspace.schema().table(tableName);
            definition.validate(table.definition());
            Index existing = table.index(definition.name()).orElse(null);
            if (existing == null || existing.state() == Index.State.FAILED) {
                Index index = new Index(workspace.schema().nextId(), definition, Index.State.BUILDING, "");
                replaceIndex(workspace, table, existing, index);
            } else if (!existing.definition().equals(definition)) {
                throw ErrorCode.ALREADY_DEFINED.failure(
                        "index " + definition.name() + " of table " + tableName + " exists with another definition");
            }
        };
    }

    private static Operation dropIndex(String tableName, String indexName) {
        return (workspace, _) -> {
            Table table = workspace.schema().table(tableName);
            replaceIndex(workspace, table, index(table, indexName), null);
        };
    }

    /** Ends a build. The problem is empty if it succeeded. */
    public static Operation finishIndex(String tableName, int indexId, String problem) {
        return (workspace, _) -> {
            Table table = workspace.schema().table(tableName);
            Index index = building(table, indexId);
            Index.State state = problem.isEmpty() ? Index.State.READY : Index.State.FAILED;
            // On a full schema the build must still end, so the problem is cut to the room that is left.
            long room = Limits.SCHEMA_BYTES - workspace.schema().definitionBytes() - Integer.BYTES;
            String kept = problem.substring(0, Math.clamp(room / MOST_BYTES_OF_A_CHAR, 0, problem.length()));
            replaceIndex(workspace, table, index, new Index(indexId, index.definition(), state, kept));
        };
    }

    static Index index(Table table, String name) {
        return table.index(name)
                .orElseThrow(() -> ErrorCode.NO_SUCH_INDEX.failure(
                        "table " + table.name() + " has no index " + Failure.quote(name)));
    }

    static Index building(Table table, int indexId) {
        return table.indexes().stream()
                .filter(index -> index.id() == indexId && index.state() == Index.State.BUILDING)
                .findFirst()
                .orElseThrow(() -> ErrorCode.NO_SUCH_INDEX.failure("the index is no longer being built"));
    }

    private static void replaceIndex(Workspace workspace, Table table, @Nullable Index old, @Nullable Index index) {
        List<Index> indexes = replaced(table.indexes(), old, index);
        Failure.checkLimit(indexes.size() - (table.expires() ? 1 : 0), Limits.INDEXES_PER_TABLE, "indexes on a table");
        replace(workspace, table, table.withIndexes(indexes));
    }

    private static void replace(Workspace workspace, @Nullable Table old, @Nullable Table table) {
        LockingWorkspace locking = workspace.withLocks();
        locking.lockTable(TableRef.CATALOG, true);
        if (old != null) {
            locking.lockTable(TableRef.of(old), true);
            old.indexes().forEach(index -> locking.lockTable(TableRef.of(old, index), true));
        }
        edit(workspace, table != null && old != null && table.name().equals(old.name()) ? null : old, table);
    }

    /** @param dropped a table whose name goes, which ends its watches. Its rows stay if another definition takes its place */
    private static void edit(Workspace workspace, @Nullable Table dropped, @Nullable Table table) {
        LockingWorkspace locking = workspace.withLocks();
        locking.lockTable(TableRef.CATALOG, true);
        Schema schema = workspace.schema();
        if (workspace.state.isStandby()) {
            throw Generations.refusal();
        } else if (needsMigration(schema) && !workspace.state.isSchemaConfirmed()) {
            throw ErrorCode.UNAVAILABLE.failure(
                    "the schema cannot change until a majority of the seats is seen to store the one in use, and none another."
                            + " Bring back any absent seats; `twinlog verify` shows a difference");
        }
        SchemaEdit edit = new SchemaEdit(
                schema.revision(),
                schema.revision() + 1,
                schema.nextId() + 1,
                dropped == null || table != null ? List.of() : List.of(dropped.id()),
                table == null ? List.of() : List.of(table.shared()));
        boolean creates = table != null && (table.id() == schema.nextId() || dropped != null);
        Identities news = schema.identities()
                .ofEditCreating(creates ? edit.tables() : List.of(), name -> OldTombstones.lastDrop(workspace, name));
        edit = edit.with(workspace.state.hasReached(FeatureLevel.RELEASE_0_8) ? news.migrating(schema) : news);
        if (!edit.droppedIds().isEmpty()) {
            OldTombstones.makeRoom(workspace);
        }
        checkRoom(schema, edit.applyTo(schema));
        locking.changeSchema(new SchemaChange.Edit(edit, dropped == null ? "" : dropped.name()));
    }

    /** No node takes tokens without the table of holders, so that one is made even in a full schema. */
    private static void checkRoom(Schema before, Schema after) {
        String holders = CredentialHolders.TABLE.name();
        if (before.find(holders).isEmpty() && after.find(holders).isPresent()) {
            return;
        }
        if (after.tables().size() > before.tables().size()) {
            Failure.checkLimit(after.tables().size(), Limits.TABLES, "tables");
        }
        if (after.definitionBytes() > before.definitionBytes()) {
            Failure.checkLimit(after.definitionBytes(), Limits.SCHEMA_BYTES, "bytes in all table definitions together");
        }
    }

    private static <T> List<T> replaced(List<T> items, @Nullable T old, @Nullable T item) {
        List<T> result = new ArrayList<>(items);
        int at = old == null ? items.size() : items.indexOf(old);
        result.remove(old);
        if (item != null) {
            result.add(at, item);
        }
        return result;
    }
}

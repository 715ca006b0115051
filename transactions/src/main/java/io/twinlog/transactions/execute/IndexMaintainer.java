package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.RowColumns;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.transactions.state.IndexedColumns;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one table's indexes in step with its rows. An entry's key is the indexed columns and then the row's key, and it
 * is locked like any row.
 */
final class IndexMaintainer {
    /** An index entry's value has no lease and no columns. */
    static final byte[] ENTRY_VALUE = {0};

    private record Kept(Index index, TableRef entries, IndexedColumns columns) {}

    private final Table table;
    private final Kept[] kept;
    private final int valueColumns;

    IndexMaintainer(Table table) {
        this.table = table;
        this.kept = table.indexes().stream()
                .filter(index -> index.state() != Index.State.FAILED)
                .map(index -> new Kept(index, TableRef.of(table, index), new IndexedColumns(table, index)))
                .toArray(Kept[]::new);
        this.valueColumns = Arrays.stream(kept)
                .mapToInt(index -> index.columns.valueColumns())
                .max()
                .orElse(0);
    }

    boolean isEmpty() {
        return kept.length == 0;
    }

    /**
     * Follows a write of the row with this key. The new value fills its sink, and is null for a delete.
     *
     * @param oldLength {@link Writes#NONE} if there was no row
     */
    void update(Workspace workspace, RowKey key, byte[] old, int oldAt, int oldLength, @Nullable ByteSink value) {
        if (isEmpty()) {
            return;
        }
        RowColumns oldRow = read(key, old, oldAt, oldLength, workspace.oldColumns);
        RowColumns newRow = value == null ? null : read(key, value.array(), 0, value.size(), workspace.newColumns);
        BitSet changed =
                oldRow == null || value == null ? null : oldRow.changesIn(value.array(), 0, value.size(), valueColumns);
        for (Kept index : kept) {
            if (changed != null && !index.columns.readsAny(changed)) {
                // A memory table may still have to move the entry along with its row.
                workspace.spendBytes(index.entries.onDisk() ? 0 : Math.min(key.length() + oldLength, Limits.KEY_BYTES));
                continue;
            }
            ByteSink before = entry(index, key, oldRow, workspace.oldEntry);
            ByteSink after = entry(index, key, newRow, workspace.newEntry);
            if (Arrays.equals(before.array(), 0, before.size(), after.array(), 0, after.size())) {
                continue;
            }
            if (before.size() > 0) {
                workspace.followRow(index.entries, before, false);
            }
            if (after.size() > 0) {
                checkSize(after);
                int columnBytes = after.size() - key.length();
                if (mustBeAlone(index, after) && !isKnownAlone(workspace, index, columnBytes)) {
                    checkAlone(workspace, index, after, columnBytes);
                }
                workspace.followRow(index.entries, after, true);
            }
        }
    }

    /** A hint that a delete of this row would wait for a lock on one of its entries, such as a count takes. */
    boolean seemsLocked(DirectWorkspace workspace, RowKey key) {
        RowColumns row = null;
        for (Kept index : kept) {
            if (!index.index.isForExpiry() && workspace.mayHaveLocks(index.entries)) {
                row = row != null ? row : fetch(workspace, key);
                ByteSink entry = entry(index, key, row, workspace.oldEntry);
                if (entry.size() > 0 && workspace.seemsLocked(index.entries, entry.array(), entry.size())) {
                    return true;
                }
            }
        }
        return false;
    }

    private @Nullable RowColumns fetch(Workspace workspace, RowKey key) {
        ByteSink value = workspace.foundRow;
        value.clear();
        int length = workspace.get(TableRef.of(table), key, false, value);
        return read(key, value.array(), 0, length, workspace.oldColumns);
    }

    /** For rows that are older than the index. They may have their entries already. */
    void addExisting(Workspace workspace, int indexId, List<StoredRow> rows) {
        Kept index = Arrays.stream(kept)
                .filter(one -> one.entries.id() == indexId)
                .findFirst()
                .orElseThrow();
        KeyList entries = workspace.foundKeys;
        entries.clear();
        for (StoredRow row : rows) {
            RowKey key = new RowKey(row.key());
            RowColumns columns = read(key, row.value(), 0, row.value().length, workspace.newColumns);
            ByteSink entry = entry(index, key, columns, workspace.newEntry);
            checkSize(entry);
            entries.add(entry.array(), 0, entry.size());
        }
        for (int i = 0; i < rows.size(); i++) {
            entries.prefetchFrom(i, index.entries, workspace);
            byte[] key = entries.get(i).toByteArray();
            ByteSink entry = new ByteSink(key.length).writeRaw(key);
            if (mustBeAlone(index, entry)) {
                checkAlone(workspace, index, entry, key.length - rows.get(i).key().length);
            }
            if (index.entries.onDisk() && !index.index.definition().unique()) {
                // Nobody reads the entry yet, and whoever else writes it needs the lock on its row.
                workspace.withLocks().putUnlocked(index.entries, key, ENTRY_VALUE);
            } else {
                workspace.overwrite(index.entries, key, ENTRY_VALUE);
            }
        }
    }

    /** Null if there is no row. */
    private static @Nullable RowColumns read(RowKey key, byte[] value, int valueAt, int valueLength, RowColumns into) {
        return valueLength == Writes.NONE ? null : into.set(key.array(), key.offset(), value, valueAt, valueLength);
    }

    /** Leaves the sink empty if there is no row, or if the index leaves it out. */
    private static ByteSink entry(Kept index, RowKey key, @Nullable RowColumns row, ByteSink out) {
        out.clear();
        if (row != null) {
            index.columns.append(row, out);
        }
        return out.size() == 0 ? out : out.writeRaw(key.array(), key.offset(), key.length());
    }

    private static void checkSize(ByteSink entry) {
        Failure.checkLimit(entry.size(), Limits.KEY_BYTES, "bytes in an index entry (its columns and the row's key)");
    }

    private static boolean mustBeAlone(Kept index, ByteSink entry) {
        return index.index.definition().unique() && !index.columns.hasNull(entry.array());
    }

    /** A direct write has put the entry in the index already, and has seen its neighbours there. */
    private static boolean isKnownAlone(Workspace workspace, Kept index, int columnBytes) {
        return workspace instanceof DirectWorkspace
                && workspace.access.isNewEntryAlone(workspace.tables.table(index.entries.id()), columnBytes);
    }

    private void checkAlone(Workspace workspace, Kept index, ByteSink entry, int columnBytes) {
        byte[] columns = entry.copy(0, columnBytes);
        RowVisitor isOwnEntry = (row, keyLength, _) -> Arrays.equals(row, 0, keyLength, entry.array(), 0, entry.size());
        if (!workspace.visit(index.entries, KeyRange.prefix(columns), 2, true, isOwnEntry)) {
            throw ErrorCode.UNIQUE_VIOLATION.failure(
                    "index " + index.index.definition().name() + " of table " + table.name()
                            + " is unique, and another row has " + ValueText.of(Keys.decode(columns)));
        }
    }
}

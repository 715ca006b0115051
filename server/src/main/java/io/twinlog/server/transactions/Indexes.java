package io.twinlog.server.transactions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.server.state.TableRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a table's indexes in step with its rows. An entry's key is the indexed columns and then the row's key, and it
 * is written and locked like any row.
 */
final class Indexes {
    /** No lease and no columns. */
    private static final byte[] ENTRY_VALUE = {0};

    private Indexes() {}

    /** Follows a write of the row with this key. Null stands for no row. */
    static void update(Workspace workspace, Table table, byte[] key, byte @Nullable [] old, byte @Nullable [] value) {
        for (Index index : table.indexes()) {
            if (index.state() == Index.State.FAILED) {
                continue;
            }
            List<Value> before = old == null ? null : indexed(table, index, new StoredRow(key, old));
            List<Value> after = value == null ? null : indexed(table, index, new StoredRow(key, value));
            if (before != null && !before.equals(after)) {
                workspace.overwrite(TableRef.of(table, index), entryKey(Keys.encode(before), key), null);
            }
            if (after != null && !after.equals(before)) {
                add(workspace, table, index, after, key);
            }
        }
    }

    /** For a row that is older than the index. It may have its entry already. */
    static void addExisting(Workspace workspace, Table table, Index index, StoredRow row) {
        add(workspace, table, index, indexed(table, index, row), row.key());
    }

    /** The key of the row that an entry points to. */
    static byte[] rowKey(Index index, byte[] entryKey) {
        int at = 0;
        for (int i = 0; i < index.definition().columns().size(); i++) {
            at = Keys.columnEnd(entryKey, at);
        }
        return Arrays.copyOfRange(entryKey, at, entryKey.length);
    }

    private static void add(Workspace workspace, Table table, Index index, List<Value> values, byte[] key) {
        TableRef entries = TableRef.of(table, index);
        byte[] prefix = Keys.encode(values);
        byte[] entry = entryKey(prefix, key);
        Failure.checkLimit(entry.length, Limits.KEY_BYTES, "bytes in an index entry (its columns and the row's key)");
        if (index.definition().unique() && !values.contains(Value.NULL)) {
            List<StoredRow> same = new ArrayList<>();
            workspace.scan(entries, KeyRange.prefix(prefix), 2, true, row -> same.add(row) && same.size() < 2);
            if (same.stream().anyMatch(row -> !Arrays.equals(row.key(), entry))) {
                throw ErrorCode.UNIQUE_VIOLATION.failure(
                        "index " + index.definition().name() + " of table " + table.name()
                                + " is unique, and another row has " + ValueText.of(values));
            }
        }
        workspace.overwrite(entries, entry, ENTRY_VALUE);
    }

    private static List<Value> indexed(Table table, Index index, StoredRow row) {
        List<Value> columns = row.columns();
        return index.definition().columns().stream()
                .map(name -> columns.get(table.slotOf(name)))
                .toList();
    }

    private static byte[] entryKey(byte[] prefix, byte[] key) {
        return new ByteSink(prefix.length + key.length)
                .writeRaw(prefix)
                .writeRaw(key)
                .array();
    }
}

package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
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
            byte[] before = old == null ? null : indexed(table, index, key, old);
            byte[] after = value == null ? null : indexed(table, index, key, value);
            if (Arrays.equals(before, after)) {
                continue;
            }
            if (before != null) {
                workspace.overwrite(TableRef.of(table, index), entryKey(before, key), null);
            }
            if (after != null) {
                add(workspace, table, index, after, key);
            }
        }
    }

    /** For a row that is older than the index. It may have its entry already. */
    static void addExisting(Workspace workspace, Table table, Index index, StoredRow row) {
        add(workspace, table, index, indexed(table, index, row.key(), row.value()), row.key());
    }

    /** The key of the row that an entry points to. */
    static byte[] rowKey(Index index, byte[] entryKey) {
        int at = Keys.columnStart(entryKey, index.definition().columns().size());
        return Arrays.copyOfRange(entryKey, at, entryKey.length);
    }

    private static void add(Workspace workspace, Table table, Index index, byte[] prefix, byte[] key) {
        TableRef entries = TableRef.of(table, index);
        byte[] entry = entryKey(prefix, key);
        Failure.checkLimit(entry.length, Limits.KEY_BYTES, "bytes in an index entry (its columns and the row's key)");
        if (index.definition().unique() && !Keys.decode(prefix).contains(Value.NULL)) {
            List<StoredRow> same = new ArrayList<>();
            workspace.scan(entries, KeyRange.prefix(prefix), 2, true, row -> same.add(row) && same.size() < 2);
            if (same.stream().anyMatch(row -> !Arrays.equals(row.key(), entry))) {
                throw ErrorCode.UNIQUE_VIOLATION.failure(
                        "index " + index.definition().name() + " of table " + table.name()
                                + " is unique, and another row has " + ValueText.of(Keys.decode(prefix)));
            }
        }
        workspace.overwrite(entries, entry, ENTRY_VALUE);
    }

    /** The row's indexed columns, encoded as a key. */
    private static byte[] indexed(Table table, Index index, byte[] key, byte[] value) {
        ByteSink columns = new ByteSink();
        for (String name : index.definition().columns()) {
            int slot = table.slotOf(name);
            if (slot < table.keyColumns()) {
                int at = Keys.columnStart(key, slot);
                columns.writeRaw(key, at, Keys.columnEnd(key, at) - at);
            } else {
                Keys.append(value, StoredRow.columnStart(value, 0, slot - table.keyColumns()), columns);
            }
        }
        return columns.toByteArray();
    }

    private static byte[] entryKey(byte[] prefix, byte[] key) {
        return new ByteSink(prefix.length + key.length)
                .writeRaw(prefix)
                .writeRaw(key)
                .array();
    }
}

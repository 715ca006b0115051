package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.IndexedColumns;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds and deletes some of a table's rows whose time is up, the earliest first. It says afterwards what its last run met. */
public final class ExpireRows {
    /** The row of {@link TableRef#NOTES} by which a watch knows an expiry. Nothing reads its value. */
    public static final byte[] NOTE = Keys.encode(List.of(Value.of(-1), Value.of(1)));

    private static final int MOST_BYTES = 1 << 20;

    /** A search ends once it has passed over this many locked rows. */
    private static final int MOST_PASSED = 4096;

    private static final int MOST_LOCKED_KEPT = 32;

    private final Table found;
    private final long dueMillis;
    private final List<byte[]> listed = new ArrayList<>();
    private final List<byte[]> locked = new ArrayList<>();
    private final ByteSink lastEntry = new ByteSink(0);
    private final ByteSink rowKey = new ByteSink(0);
    private final KeyList candidates = new KeyList();
    private int passed;
    private long keyBytes;
    private boolean more;
    private boolean passedMany;

    public ExpireRows(Table table, long dueMillis) {
        this.found = table;
        this.dueMillis = dueMillis;
    }

    /** It is always of one size, so a note that exists can be written even when the memory tables are full. */
    public static byte[] note(long millis) {
        return new ByteSink().writeByte(0).writeLong(millis).toByteArray();
    }

    /** Whether the last run left some rows that it could have gone on to. */
    public boolean hasMore() {
        return more;
    }

    public List<byte[]> listed() {
        return listed;
    }

    /** The keys of the first rows that were passed over, because a transaction has them or their index entries locked. */
    public List<byte[]> locked() {
        return locked;
    }

    /** Whether so many were locked that the next search should begin at the {@link #end} of this one. */
    public boolean hasPassedMany() {
        return passedMany;
    }

    /** Where the next listing goes on. */
    public byte[] end() {
        return Keys.successor(lastEntry.toByteArray());
    }

    /** For a memory table, whose rows are found and deleted in one step. */
    public Operation findAndDelete(byte[] from, int mostRows) {
        return (workspace, _) -> {
            Table table = begin(workspace);
            if (table != null) {
                KeyList keys = workspace.foundKeys;
                findDue(workspace, table, from, mostRows);
                while (more && 2 * keys.size() < mostRows && !isSpent()) {
                    findDue(workspace, table, end(), mostRows);
                }
                passedMany = isSpent() && passed > keys.size();
                delete(workspace, table, keys, false);
            }
        };
    }

    /** Only reads, and so takes no lock on the index, which would keep the deletes of one table from being on their way together. */
    public Operation list(byte[] from, int mostRows) {
        return (workspace, _) -> {
            Table table = begin(workspace);
            if (table != null) {
                findDue(workspace, table, from, mostRows);
            }
            KeyList keys = workspace.foundKeys;
            for (int key = 0; key < keys.size(); key++) {
                listed.add(keys.get(key).toByteArray());
            }
        };
    }

    /** Deletes those of these rows that are still due, and waits for any locks on them. */
    public Operation delete(List<byte[]> rowKeys) {
        return (workspace, _) -> {
            Table table = begin(workspace);
            if (table != null) {
                KeyList keys = workspace.foundKeys;
                rowKeys.forEach(key -> keys.add(key, 0, key.length));
                delete(workspace, table, keys, true);
            }
        };
    }

    /** Returns null if the table has been dropped. */
    private @Nullable Table begin(Workspace workspace) {
        more = passedMany = false;
        passed = 0;
        keyBytes = 0;
        listed.clear();
        locked.clear();
        workspace.foundKeys.clear();
        return workspace.schema().withId(found.id());
    }

    private void delete(Workspace workspace, Table table, KeyList keys, boolean mayHaveChanged) {
        TableRef rows = TableRef.of(table);
        IndexMaintainer indexes = new IndexMaintainer(table);
        ByteSink old = workspace.foundRow;
        long bytes = 0;
        int next = 0;
        for (; next < keys.size() && bytes < MOST_BYTES; next++) {
            keys.prefetchFrom(next, rows, workspace);
            RowKey key = keys.get(next);
            if (!mayHaveChanged || isDue(workspace, table, key)) {
                old.clear();
                int length = workspace.write(rows, key, null, old);
                indexes.update(workspace, key, old.array(), 0, length, null);
                bytes += length;
            }
        }
        more |= next < keys.size();
        if (bytes > 0) {
            workspace.overwrite(TableRef.NOTES, NOTE, note(dueMillis));
        }
    }

    private boolean isDue(Workspace workspace, Table table, RowKey key) {
        ByteSink row = workspace.foundRow;
        row.clear();
        int length = workspace.get(TableRef.of(table), key, true, row);
        int column = table.slotOf(Table.TTL) - table.keyColumns();
        int at = length == Writes.NONE ? -1 : StoredRow.columnStartIfAny(row.array(), 0, length, column);
        return at >= 0 && row.array()[at] == Values.INT64 && Values.bits(row.array(), at) < dueMillis;
    }

    /** Adds to the workspace's found keys. */
    private void findDue(Workspace workspace, Table table, byte[] from, int mostRows) {
        Index index =
                table.indexes().stream().filter(Index::isForExpiry).findAny().orElseThrow();
        IndexedColumns columns = new IndexedColumns(table, index);
        TableRef rows = TableRef.of(table);
        KeyRange due = KeyRange.ordered(from, Keys.encode(List.of(Value.of(dueMillis))));
        candidates.clear();
        more = !workspace.visit(TableRef.of(table, index), due, mostRows + 1, false, (entry, keyLength, _) -> {
            if (candidates.size() == mostRows || isSpent()) {
                return false;
            }
            int start = columns.rowKeyStart(entry, 0);
            lastEntry.truncate(0);
            lastEntry.writeRaw(entry, 0, keyLength);
            rowKey.truncate(0);
            rowKey.writeRaw(entry, start, keyLength - start);
            if (workspace instanceof DirectWorkspace direct
                    && direct.seemsLocked(rows, rowKey.array(), rowKey.size())) {
                passOver(rowKey.array(), rowKey.size());
            } else {
                candidates.add(entry, start, keyLength);
                keyBytes += keyLength;
            }
            return true;
        });
        IndexMaintainer indexes = new IndexMaintainer(table);
        for (int next = 0; next < candidates.size(); next++) {
            RowKey key = candidates.get(next);
            if (workspace instanceof DirectWorkspace direct && indexes.seemsLocked(direct, key)) {
                passOver(key.array(), key.length());
            } else {
                workspace.foundKeys.add(key.array(), 0, key.length());
            }
        }
    }

    private boolean isSpent() {
        return passed >= MOST_PASSED || keyBytes >= MOST_BYTES;
    }

    private void passOver(byte[] key, int length) {
        if (passed++ < MOST_LOCKED_KEPT) {
            locked.add(Arrays.copyOf(key, length));
        }
    }
}

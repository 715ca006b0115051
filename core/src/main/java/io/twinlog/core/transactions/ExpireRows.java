package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.core.state.IndexedColumns;
import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import java.util.List;

/** Deletes some of a table's rows whose time is up, the earliest first. */
public final class ExpireRows implements Operation {
    private static final int MOST_BYTES = 1 << 20;
    private static final byte[] MEMORY_NOTE = Keys.encode(List.of(Value.of(-1), Value.of(1)));
    private static final byte[] DISK_NOTE = Keys.encode(List.of(Value.of(-1), Value.of(2)));

    /** The notes by which a watch knows an expiry. There are two, so that the memory tables never wait for a disk. */
    public static final List<byte[]> NOTES = List.of(MEMORY_NOTE, DISK_NOTE);

    private final Table found;
    private final long dueMillis;
    private final int mostRows;
    private boolean more;

    public ExpireRows(Table table, long dueMillis, int mostRows) {
        this.found = table;
        this.dueMillis = dueMillis;
        this.mostRows = mostRows;
    }

    /** It is always of one size, so a note that exists can be written even when the memory tables are full. */
    public static byte[] note(long millis) {
        return new ByteSink().writeByte(0).writeLong(millis).toByteArray();
    }

    /** Whether the last run left some rows that are due. */
    public boolean hasMore() {
        return more;
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        more = false;
        Table table = workspace.schema().find(found.name()).orElse(null);
        if (table == null || table.id() != found.id()) {
            return;
        }
        KeyList keys = findDue(workspace, table);
        TableRef rows = TableRef.of(table);
        Indexes indexes = new Indexes(table);
        ByteSink old = workspace.foundRow;
        long bytes = 0;
        int deleted = 0;
        for (; deleted < keys.size() && bytes < MOST_BYTES; deleted++) {
            keys.prefetchFrom(deleted, rows, workspace);
            RowKey key = keys.get(deleted);
            old.clear();
            int length = workspace.write(rows, key, null, old);
            indexes.update(workspace, key, old.array(), 0, length, null);
            bytes += length;
        }
        more |= deleted < keys.size();
        if (deleted > 0) {
            workspace.overwrite(TableRef.NOTES, rows.onDisk() ? DISK_NOTE : MEMORY_NOTE, note(dueMillis));
        }
    }

    private KeyList findDue(Workspace workspace, Table table) {
        Index index =
                table.indexes().stream().filter(Index::isForExpiry).findAny().orElseThrow();
        IndexedColumns columns = new IndexedColumns(table, index);
        KeyRange due = KeyRange.ordered(new byte[0], Keys.encode(List.of(Value.of(dueMillis))));
        KeyList keys = workspace.foundKeys;
        keys.clear();
        more = !workspace.visit(TableRef.of(table, index), due, mostRows + 1, false, (entry, keyLength, _) -> {
            boolean fits = keys.size() < mostRows;
            if (fits) {
                keys.add(entry, columns.rowKeyStart(entry, 0), keyLength);
            }
            return fits;
        });
        return keys;
    }
}

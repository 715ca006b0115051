package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A step that returns one page of rows, in the order of the key or of an index. */
record ScanAction(int step, Table table, @Nullable Index index, Bounds bounds, int limit, boolean quiet)
        implements Action {
    private static final int PREFETCHED_ROWS = 64;

    @Override
    public void run(Frame frame, Workspace workspace, ByteSink result) {
        Page page = new Page(limit);
        TableRef rows = TableRef.of(table);
        workspace.scan(
                index == null ? rows : TableRef.of(table, index), bounds.range(frame), limit + 1, false, page::add);
        if (index != null) {
            Page entries = page;
            page = new Page(limit);
            page.more = entries.more;
            List<RowKey> keys = entries.rows.stream()
                    .map(entry -> new RowKey(Indexes.rowKey(index, entry.key())))
                    .toList();
            for (int i = 0; i < keys.size(); i++) {
                if (i % PREFETCHED_ROWS == 0) {
                    workspace.willGet(rows, keys.subList(i, Math.min(keys.size(), i + PREFETCHED_ROWS)));
                }
                byte[] key = keys.get(i).array();
                byte[] value = workspace.get(rows, key, false);
                if (value != null && !page.add(new StoredRow(key, value))) {
                    break;
                }
            }
        }
        if (!page.rows.isEmpty()) {
            frame.foundSome(step);
        }
        if (!quiet) {
            Results.writeRows(result, step, table.id(), page.rows, page.more);
        }
    }

    private static final class Page {
        final List<StoredRow> rows = new ArrayList<>();
        final int limit;
        long bytes;
        boolean more;

        Page(int limit) {
            this.limit = limit;
        }

        boolean add(StoredRow row) {
            if (rows.size() == limit || bytes >= Limits.SCAN_BYTES) {
                more = true;
                return false;
            }
            bytes += row.key().length + row.value().length;
            return rows.add(row);
        }
    }
}

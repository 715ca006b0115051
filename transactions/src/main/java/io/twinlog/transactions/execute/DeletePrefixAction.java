package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StoredRow;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;

/** A step that deletes every row under a prefix. */
record DeletePrefixAction(int step, TableRef rows, IndexMaintainer indexes, Bounds bounds, boolean quiet)
        implements Action {
    private static final int FIRST_FETCH_ROWS = 256;

    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        workspace.noteWriteStep();
        int deleted = rows.onDisk() ? deleteOnDisk(frame, workspace) : deleteInMemory(frame, workspace);
        frame.foundRows(step, deleted);
        if (!quiet) {
            Results.writeCount(result, step, deleted);
        }
    }

    private int deleteInMemory(CallFrame frame, Workspace workspace) {
        KeyList keys = workspace.foundKeys;
        keys.clear();
        boolean isGroup = !bounds.ordered() && bounds.prefix().length() > 0 && bounds.startsWith() == null;
        if (!isGroup || !workspace.findGroup(rows, bounds.prefix().build(frame))) {
            workspace.visit(rows, bounds.range(frame), FIRST_FETCH_ROWS, true, (row, keyLength, _) -> {
                keys.add(row, 0, keyLength);
                return true;
            });
        }
        ByteSink old = workspace.foundRow;
        for (int i = 0; i < keys.size(); i++) {
            RowKey key = keys.get(i);
            old.clear();
            workspace.write(rows, key, null, indexes.isEmpty() ? null : old);
            indexes.update(workspace, key, old.array(), 0, old.size(), null);
        }
        return keys.size();
    }

    /** It keeps the values that the scan found, or each row would have to be fetched again. */
    private int deleteOnDisk(CallFrame frame, Workspace workspace) {
        List<StoredRow> found = new ArrayList<>();
        workspace.scan(rows, bounds.range(frame), FIRST_FETCH_ROWS, true, found::add);
        for (StoredRow row : found) {
            workspace.overwrite(rows, row.key(), null, row.value());
            indexes.update(workspace, new RowKey(row.key()), row.value(), 0, row.value().length, null);
        }
        return found.size();
    }
}

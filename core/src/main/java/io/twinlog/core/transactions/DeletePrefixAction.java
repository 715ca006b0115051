package io.twinlog.core.transactions;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;

/** A step that deletes every row under a prefix. */
record DeletePrefixAction(int step, Table table, TableRef rows, Bounds bounds, boolean quiet) implements Action {
    private static final int FIRST_FETCH_ROWS = 256;

    @Override
    public void run(Frame frame, Workspace workspace, ByteSink result) {
        workspace.noteWriteStep();
        List<StoredRow> found = new ArrayList<>();
        if (bounds.prefix().length() == 0
                || !workspace.lacksGroup(rows, bounds.prefix().build(frame))) {
            workspace.scan(rows, bounds.range(frame), FIRST_FETCH_ROWS, true, found::add);
        }
        for (StoredRow row : found) {
            workspace.overwrite(rows, row.key(), null, row.value());
            Indexes.update(workspace, table, row.key(), row.value(), null);
            frame.foundSome(step);
        }
        if (!quiet) {
            Results.writeCount(result, step, found.size());
        }
    }
}

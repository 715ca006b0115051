package io.twinlog.node.sessions;

import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.execute.DirectWorkspace;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.Lookahead;
import io.twinlog.transactions.execute.Workspace;
import io.twinlog.transactions.state.MemoryState;
import org.jspecify.annotations.Nullable;

/** One worker's tools for one view of the tables. They are made, and put away, between safepoints. */
final class ExecutionContext {
    final TableView view;
    final MemoryState memory;
    final TableAccess tables;
    final Workspace reader;
    final Lookahead lookahead;
    private final DiskRows.Reader diskRows;
    private final HeapMeter heap;

    /** Null on a follower. */
    final @Nullable LockingRuns writing;

    private ExecutionContext(Worker worker, TableView view, MemoryState memory, DiskRows.Reader diskRows) {
        this.view = view;
        this.memory = memory;
        this.diskRows = diskRows;
        this.heap = worker.heap;
        TableAccess.Mode mode =
                view instanceof TableView.Leading ? TableAccess.Mode.LATCHING : TableAccess.Mode.READING;
        tables = memory.tables().store().newAccess(mode);
        reader = new Workspace(memory, tables, diskRows, heap);
        lookahead = new Lookahead(memory, tables, diskRows);
        writing = view instanceof TableView.Leading leading
                ? new LockingRuns(
                        worker, this, new DirectWorkspace(memory, tables, diskRows, heap, leading.locks()), leading)
                : null;
    }

    LockingWorkspace newLockingWorkspace() {
        return new LockingWorkspace(memory, tables, diskRows, heap);
    }

    /** The tools for a view, which may be those at hand. Null if its tables are not fit to be used. */
    static @Nullable ExecutionContext of(
            Worker worker, TableView view, @Nullable ExecutionContext last, DiskRows.Reader diskRows) {
        if (last != null && last.view.equals(view)) {
            return last;
        } else if (last != null) {
            last.tables.close();
        }
        return switch (view) {
            case TableView.Unfit _ -> null;
            case TableView.Following following -> new ExecutionContext(worker, view, following.memory(), diskRows);
            case TableView.Leading leading -> new ExecutionContext(worker, view, leading.memory(), diskRows);
        };
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;

/** A compiled {@link Step}. */
interface Action {
    void run(CallFrame frame, Workspace workspace, ByteSink result);

    record Branch(CompiledCondition check, Action[] then, Action[] otherwise) implements Action {
        @Override
        public void run(CallFrame frame, Workspace workspace, ByteSink result) {
            runAll(CompiledCondition.holds(check, frame) ? then : otherwise, frame, workspace, result);
        }
    }

    /** The first step of a keyed request's record, which does not count against the caller's limits. */
    record BeginningRecord(Action step) implements Action {
        @Override
        public void run(CallFrame frame, Workspace workspace, ByteSink result) {
            workspace.keepsRecord = true;
            step.run(frame, workspace, result);
        }
    }

    static void runAll(Action[] actions, CallFrame frame, Workspace workspace, ByteSink result) {
        for (Action action : actions) {
            // Most steps are of these three kinds. Naming their classes lets the JIT compiler inline the call.
            if (action instanceof RowAction row) {
                row.run(frame, workspace, result);
            } else if (action instanceof Branch branch) {
                branch.run(frame, workspace, result);
            } else if (action instanceof DeletePrefixAction delete) {
                delete.run(frame, workspace, result);
            } else {
                action.run(frame, workspace, result);
            }
            workspace.checkSize(result.size(), Limits.RESULT_BYTES, "bytes of results");
            workspace.checkHeap();
        }
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.Schema;

/**
 * A step that compares the results so far with what the caller saw when it ran the same steps earlier. That covers rows,
 * absent keys, ranges and index reads alike, and the steps have latched or locked whatever it rests on.
 *
 * @param argument the number of the fingerprint among all the program's arguments
 */
record CheckAction(int argument) implements Action {
    private static final Failure CHANGED =
            ErrorCode.CONFLICT.failure("something that the transaction read has changed");

    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {

        // A run that has missed a disk row will be repeated anyway. It goes on unchecked, so that it finds its other
        // misses too.
        if (workspace.missed().isEmpty() && !holds(frame, workspace.schema(), result)) {
            throw CHANGED;
        }
        workspace.spendBytes(result.size());
        result.truncate(0);
        frame.forgetRows();
    }

    private boolean holds(CallFrame frame, Schema schema, ByteSink result) {
        return frame.isFingerprintOf(argument, Fingerprint.addSchema(result, schema));
    }
}

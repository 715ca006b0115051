package io.twinlog.server.transactions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.state.TableRef;
import io.twinlog.server.state.Writes;
import org.jspecify.annotations.Nullable;

/**
 * A step on one row.
 *
 * @param columns the values given for the columns outside the key, by slot after the key's; null where none is given
 * @param expect null if the step has no expectation
 */
record RowAction(
        int step,
        Step.RowOperation operation,
        Table table,
        TableRef rows,
        Key key,
        @Nullable ColumnValue[] columns,
        ColumnValue @Nullable [] expect,
        @Nullable Operand lease,
        boolean quiet)
        implements Action {

    @Override
    public void run(Frame frame, Workspace workspace, ByteSink result) {
        key.build(frame);
        if (operation.writes()) {
            workspace.noteWriteStep();
        }
        boolean replaces = operation == Step.RowOperation.PUT || operation == Step.RowOperation.INSERT;
        if (replaces) {
            buildValue(frame, workspace);
        }
        int oldAt = frame.memory.size();
        int oldLength;
        if (replaces || operation == Step.RowOperation.DELETE) {
            oldLength = write(frame, workspace, replaces);
        } else {
            boolean forWrite = operation != Step.RowOperation.GET;
            oldLength = workspace.get(rows, frame.key.array(), frame.key.size(), forWrite, frame.memory);
        }
        boolean existed = oldLength != Writes.NONE;
        int keyAt = existed ? frame.found(step, oldAt) : 0;
        // A run with a miss is thrown away, and is better used to find the next ones.
        if (workspace.missed().isEmpty()) {
            checkConditions(frame, existed);
        }
        boolean updates = operation == Step.RowOperation.UPSERT || (operation == Step.RowOperation.UPDATE && existed);
        if (updates) {
            buildValue(frame, workspace);
            write(frame, workspace, true);
        }
        if (!table.indexes().isEmpty() && (replaces || updates || operation == Step.RowOperation.DELETE)) {
            byte[] old = existed ? frame.memory.copy(oldAt, oldLength) : null;
            byte[] value = replaces || updates ? frame.value.toByteArray() : null;
            Indexes.update(workspace, table, frame.key.toByteArray(), old, value);
        }
        if (!quiet) {
            Results.writeRow(result, step, table.id(), frame.memory.array(), keyAt, frame.key.size(), oldAt, oldLength);
        }
    }

    private int write(Frame frame, Workspace workspace, boolean hasValue) {
        int length = hasValue ? frame.value.size() : Writes.NONE;
        return workspace.write(rows, frame.key.array(), frame.key.size(), frame.value.array(), length, frame.memory);
    }

    /** A column that is not given keeps its value if this step has found a row by now, and is null otherwise. */
    private void buildValue(Frame frame, Workspace workspace) {
        frame.value.truncate(0);
        frame.value.writeVarLong(leaseNumber(frame, workspace));
        int kept = frame.hasFound(step) ? frame.firstColumn(step) : Frame.NULL;
        for (ColumnValue given : columns) {
            int offset = given != null ? given.evaluate(frame) : kept;
            byte[] memory = frame.memory.array();
            kept = kept == Frame.NULL ? kept : Values.end(memory, kept);
            frame.value.writeRaw(memory, offset, Values.end(memory, offset) - offset);
            Failure.checkLimit(frame.value.size(), Limits.ROW_BYTES, "bytes in a row");
        }
    }

    private long leaseNumber(Frame frame, Workspace workspace) {
        if (lease != null) {
            int offset = lease.evaluate(frame);
            return frame.tag(offset) == Values.NULL ? 0 : frame.namedLease(workspace, offset);
        }
        long kept = frame.leaseOfRow(step);
        return kept == 0
                ? 0
                : Lease.open(workspace, new Version(workspace.state.epoch(), kept), false)
                        .number();
    }

    private void checkConditions(Frame frame, boolean existed) {
        if (existed && operation == Step.RowOperation.INSERT) {
            throw failure(ErrorCode.ROW_EXISTS, frame, "exists");
        }
        if (expect == null) {
            return;
        }
        if (!existed) {
            throw failure(ErrorCode.CONDITION_FAILED, frame, "does not exist");
        }
        for (ColumnValue expected : expect) {
            if (Check.order(frame, frame.column(step, expected.slot, key.length()), expected.evaluate(frame)) != 0) {
                throw failure(ErrorCode.CONDITION_FAILED, frame, "has another value in column " + expected.name());
            }
        }
    }

    private Failure failure(ErrorCode code, Frame frame, String problem) {
        String row = Frame.describe(Keys.decode(frame.key.toByteArray()));
        return code.failure("step " + step + ": row " + row + " of table " + table.name() + " " + problem);
    }
}

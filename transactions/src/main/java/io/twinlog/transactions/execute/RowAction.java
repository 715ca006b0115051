package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Step;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.AddedColumns;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import org.jspecify.annotations.Nullable;

/**
 * A step on one row.
 *
 * @param added null unless the table has gained columns
 * @param newRow null if the step sets no columns
 * @param expect null if the step has no expectation
 * @param isPlain whether the step is over once it has {@linkplain #find found} its row, as most are
 */
record RowAction(
        int step,
        Step.RowOperation operation,
        Table table,
        TableRef rows,
        IndexMaintainer indexes,
        @Nullable AddedColumns added,
        boolean redacts,
        CompiledKey key,
        @Nullable NewRow newRow,
        ColumnValue @Nullable [] expect,
        boolean quiet,
        boolean isPlain,
        ValueUse use)
        implements Action {
    /** Whether anything reads the value that the step finds. That is known only once the later steps are compiled. */
    static final class ValueUse {
        boolean isRead;
    }

    /** Whether the operation writes without regard to the row that is there. */
    static boolean replaces(Step.RowOperation operation) {
        return operation == Step.RowOperation.PUT
                || operation == Step.RowOperation.INSERT
                || operation == Step.RowOperation.DELETE;
    }

    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        RowKey rowKey = key.build(frame);
        ByteSink value = replaces(operation) && newRow != null ? newRow.build(frame, workspace) : null;
        int oldAt = frame.memory.size();
        int oldLength = find(rowKey, value, use.isRead ? frame.memory : null, workspace);
        if (oldLength != Writes.NONE) {
            oldLength = isPlain || !use.isRead ? oldLength : amend(frame, workspace, oldAt, oldLength);
            frame.found(step, rowKey, oldAt);
        }
        if (!isPlain) {
            finish(frame, workspace, rowKey, value, oldAt, oldLength);
        }
        if (!quiet) {
            report(rowKey, frame.memory.array(), oldAt, oldLength, result);
        }
    }

    /** Returns the length of the row that was there. An operation that {@link #replaces} it has done so. */
    private int find(RowKey rowKey, @Nullable ByteSink value, @Nullable ByteSink old, Workspace workspace) {
        if (operation.writes()) {
            workspace.noteWriteStep();
        }
        return replaces(operation)
                ? workspace.write(rows, rowKey, value, old)
                : workspace.get(rows, rowKey, operation != Step.RowOperation.GET, old);
    }

    /** Makes the stored row what the caller may see, and returns its new length. */
    private int amend(CallFrame frame, Workspace workspace, int oldAt, int storedLength) {
        int length = added == null ? storedLength : added.complete(frame.memory, oldAt);
        if (!redacts) {
            return length;
        }
        byte[] shown = frame.redact(table, frame.memory.copy(oldAt, length), workspace);
        frame.memory.truncate(oldAt);
        frame.memory.writeRaw(shown);
        return shown.length;
    }

    /** Checks the conditions, writes a row that depends on the old one, and keeps the indexes. */
    private void finish(
            CallFrame frame,
            Workspace workspace,
            RowKey rowKey,
            @Nullable ByteSink replacement,
            int oldAt,
            int oldLength) {
        boolean existed = oldLength != Writes.NONE;
        // A run with a miss is thrown away, and is better used to find the next ones.
        if ((expect != null || operation == Step.RowOperation.INSERT)
                && workspace.missed().isEmpty()) {
            checkConditions(frame, rowKey, existed);
        }
        boolean written = replaces(operation);
        ByteSink value = replacement;
        if (!written && newRow != null && (existed || operation == Step.RowOperation.UPSERT)) {
            written = true;
            value = newRow.build(frame, workspace);
            workspace.write(rows, rowKey, value, frame.memory);
        }
        if (written && !indexes.isEmpty()) {
            indexes.update(workspace, rowKey, frame.memory.array(), oldAt, oldLength, value);
        }
    }

    private void report(RowKey rowKey, byte[] old, int oldAt, int oldLength, ByteSink result) {
        if (oldLength != Writes.NONE) {
            Results.beginRow(result, step, table.id())
                    .writeBytes(rowKey.array(), rowKey.offset(), rowKey.length())
                    .writeBytes(old, oldAt, oldLength);
        } else {
            Results.writeNoRow(result, step, table.id());
        }
    }

    private void checkConditions(CallFrame frame, RowKey rowKey, boolean existed) {
        if (existed && operation == Step.RowOperation.INSERT) {
            throw failure(ErrorCode.ROW_EXISTS, rowKey, "exists");
        }
        if (expect == null) {
            return;
        }
        if (!existed) {
            throw failure(ErrorCode.CONDITION_FAILED, rowKey, "does not exist");
        }
        for (ColumnValue expected : expect) {
            if (CompiledCondition.order(
                            frame, frame.column(step, expected.slot, key.length()), expected.evaluateExactly(frame))
                    != 0) {
                throw failure(ErrorCode.CONDITION_FAILED, rowKey, "has another value in column " + expected.name());
            }
        }
    }

    private Failure failure(ErrorCode code, RowKey rowKey, String problem) {
        String row = ValueText.of(Keys.decode(rowKey.toByteArray()));
        return code.failure("step " + step + ": row " + row + " of table " + table.name() + " " + problem);
    }
}

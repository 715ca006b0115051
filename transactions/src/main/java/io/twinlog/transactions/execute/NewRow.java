package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import org.jspecify.annotations.Nullable;

/**
 * The compiled value of the row that a step writes.
 *
 * @param columns the values given for columns outside the key, in the order of their slots
 * @param givesAll whether every slot has one
 */
record NewRow(
        int step,
        Table table,
        ColumnValue[] columns,
        boolean givesAll,
        @Nullable Operand lease) {
    /**
     * Builds it in the workspace's one sink for new rows. A column that is not given keeps its value if this step has
     * found a row by now, and gets its default otherwise.
     */
    ByteSink build(CallFrame frame, Workspace workspace) {
        long leaseNumber = lease == null
                ? keptLease(frame, workspace)
                : frame.checkedLease(Operand.valueOf(lease, frame), workspace);
        ByteSink value = workspace.newRow;
        value.clear();
        value.writeVarLong(leaseNumber);
        if (givesAll) {
            for (ColumnValue column : columns) {
                append(column.evaluate(frame), frame, value);
            }
        } else {
            fillIn(frame, value);
        }
        return value;
    }

    private void fillIn(CallFrame frame, ByteSink value) {
        int kept = frame.hasFound(step) ? frame.firstColumn(step) : CallFrame.NULL;
        for (int slot = table.keyColumns(), next = 0; slot < table.slotCount(); slot++) {
            ColumnValue given = next < columns.length && columns[next].slot == slot ? columns[next++] : null;
            if (given == null && kept == CallFrame.NULL && !table.isDropped(slot)) {
                value.writeRaw(table.encodedDefaultAt(slot));
                continue;
            }
            int offset = given != null ? given.evaluate(frame) : table.isDropped(slot) ? CallFrame.NULL : kept;
            kept = kept == CallFrame.NULL ? kept : Values.end(frame.memory.array(), kept);
            append(offset, frame, value);
        }
        Failure.checkLimit(value.size(), Limits.ROW_BYTES, "bytes in a row");
    }

    private static void append(int offset, CallFrame frame, ByteSink value) {
        byte[] memory = frame.memory.array();
        value.writeRaw(memory, offset, Values.end(memory, offset) - offset);
        Failure.checkLimit(value.size(), Limits.ROW_BYTES, "bytes in a row");
    }

    private long keptLease(CallFrame frame, Workspace workspace) {
        long kept = frame.leaseOfRow(step);
        if (kept != 0) {
            var _ = workspace.ownerOfOpenLease(workspace.state.epoch(), kept);
        }
        return kept;
    }
}

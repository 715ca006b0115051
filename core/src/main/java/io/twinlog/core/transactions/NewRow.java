package io.twinlog.core.transactions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The compiled value of the row that a step writes.
 *
 * @param columns the values given for the columns outside the key, by slot after the key's; null where none is given
 * @param memo its place in a {@link Prebuilt}, or {@link Frame#NO_MEMO}
 */
record NewRow(
        int step, @Nullable ColumnValue[] columns, @Nullable Operand lease, int memo) {
    private static final int MAX_EARLY_COLUMNS = 32;
    private static final int MAX_EARLY_LITERAL_BYTES = 256;

    /** @param lease the lease that the step names, which is still to be checked */
    record Built(byte[] value, @Nullable Version lease) {}

    /** Whether it follows from the arguments alone, and is cheap enough to build for a run that may not write it. */
    static boolean canBuildEarly(@Nullable ColumnValue[] columns, @Nullable Operand lease) {
        return columns.length <= MAX_EARLY_COLUMNS
                && (lease == null || isEarlyAndSmall(lease))
                && Arrays.stream(columns).allMatch(column -> column == null || isEarlyAndSmall(column.operand));
    }

    private static boolean isEarlyAndSmall(Operand operand) {
        return operand instanceof Operand.Literal literal
                ? literal.encoded().length <= MAX_EARLY_LITERAL_BYTES
                : operand.isKnownEarly();
    }

    byte[] build(Frame frame, Workspace workspace) {
        Built early = frame.recallRow(memo);
        Version named = early != null ? early.lease : namedLease(frame);
        if (named != null) {
            workspace.checkLease(named, frame.principal());
        }
        if (early != null) {
            return early.value;
        }
        return encode(frame, lease == null ? keptLease(frame, workspace) : numberOf(named));
    }

    /** For a row that follows from the arguments alone. */
    Built buildEarly(Frame frame) {
        Version named = namedLease(frame);
        return new Built(encode(frame, numberOf(named)), named);
    }

    private @Nullable Version namedLease(Frame frame) {
        return lease == null ? null : frame.lease(lease.evaluate(frame));
    }

    private static long numberOf(@Nullable Version lease) {
        return lease == null ? 0 : lease.position();
    }

    private long keptLease(Frame frame, Workspace workspace) {
        long kept = frame.leaseOfRow(step);
        return kept == 0
                ? 0
                : Lease.open(workspace, new Version(workspace.state.epoch(), kept), false)
                        .number();
    }

    /** A column that is not given keeps its value if this step has found a row by now, and is null otherwise. */
    private byte[] encode(Frame frame, long leaseNumber) {
        ByteSink value = frame.value;
        value.truncate(0);
        value.writeVarLong(leaseNumber);
        int kept = frame.hasFound(step) ? frame.firstColumn(step) : Frame.NULL;
        for (ColumnValue given : columns) {
            int offset = given != null ? given.evaluate(frame) : kept;
            byte[] memory = frame.memory.array();
            kept = kept == Frame.NULL ? kept : Values.end(memory, kept);
            value.writeRaw(memory, offset, Values.end(memory, offset) - offset);
            Failure.checkLimit(value.size(), Limits.ROW_BYTES, "bytes in a row");
        }
        return value.toByteArray();
    }
}

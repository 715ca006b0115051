package io.twinlog.transactions.execute;

import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.AddedColumns;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The compiled filter of a scan or a count. While a row is tested, it is the one that its step has found.
 *
 * @param terms how many conditions and expressions it has
 * @param literals its encoded literals, one after another
 * @param redacted the table, if a column that can be named may hold what the caller must not see
 */
record RowFilter(
        int step,
        CompiledCondition check,
        int terms,
        byte[] literals,
        TopicTerms topics,
        @Nullable AddedColumns added,
        @Nullable Table redacted) {
    /** A filter of so many terms costs about as much as reading its row. */
    private static final int TERMS_PER_ROW = 16;

    /** How many rows it may test, for the work of so many with a simple filter. */
    int rowsFor(int simpleRows) {
        return Math.max(1, simpleRows / Math.ceilDiv(terms, TERMS_PER_ROW));
    }

    /** Call this before the first row. Returns what the scan may skip by, if anything. */
    @Nullable
    Sieve begin(CallFrame frame) {
        // Copied for each row, a long literal would use up the run's working memory.
        frame.filterLiteralsAt = frame.memory.size();
        frame.memory.writeRaw(literals);
        return topics.begin(frame);
    }

    /** @param onFilled hears how many bytes of defaults the row has gained */
    boolean passes(
            CallFrame frame, Workspace workspace, byte[] row, int keyLength, int valueLength, IntConsumer onFilled) {
        int start = frame.memory.size();
        if (redacted == null) {
            frame.memory.writeRaw(row, keyLength, valueLength);
        } else {
            byte[] value = Arrays.copyOfRange(row, keyLength, keyLength + valueLength);
            frame.memory.writeRaw(frame.redact(redacted, value, workspace));
        }
        if (added != null) {
            int storedEnd = frame.memory.size();
            var _ = added.complete(frame.memory, start);
            onFilled.accept(frame.memory.size() - storedEnd);
        }
        frame.found(step, new RowKey(row, 0, keyLength), start);
        boolean passes = CompiledCondition.holds(check, frame);
        int used = frame.memory.size() - start;
        frame.memory.truncate(start);
        frame.examine(used);
        return passes;
    }
}

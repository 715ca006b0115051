package io.twinlog.server.transactions;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.server.state.TableRef;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program compiled for one schema. */
record Plan(Schema schema, Action[] actions, int steps, long heapBytes, List<KeyHint> hints) {
    /**
     * A key, or the start of one, that a step will look up if it runs.
     *
     * @param rowOf the table, if the step finds a single row
     */
    record KeyHint(
            int step,
            TableRef table,
            ColumnValue[] key,
            @Nullable Table rowOf) {
        boolean isKnownEarly() {
            return Arrays.stream(key).allMatch(column -> column.operand.isKnownEarly());
        }
    }
}

package io.twinlog.protocol;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one step of a program returned. Steps that were quiet, or in a branch not taken, return nothing. */
public sealed interface StepResult {
    /** The step's number: its place in the program, counting from zero into each branch, "then" before "else". */
    int step();

    /** The row before the step, or null. */
    record OneRow(int step, int tableId, @Nullable StoredRow row) implements StepResult {}

    /**
     * @param last as in a {@link Tally}, of the last row that was dealt with. Null if there are no more, or if the scan has neither
     *     a filter nor chosen columns
     * @param chosen the slots of the columns that were asked for, or null for all. The others are blank, except in the key
     */
    record Rows(
            int step,
            int tableId,
            List<StoredRow> rows,
            boolean more,
            byte @Nullable [] last,
            @Nullable BitSet chosen) implements StepResult {
        public Rows(int step, int tableId, List<StoredRow> rows, boolean more, byte @Nullable [] last) {
            this(step, tableId, rows, more, last, null);
        }

        public Rows(int step, int tableId, List<StoredRow> rows, boolean more) {
            this(step, tableId, rows, more, null);
        }
    }

    /** How many rows a delete by prefix removed. */
    record Count(int step, long count) implements StepResult {}

    /**
     * What a count found.
     *
     * @param last null if there are no more. Otherwise the {@linkplain Keys encoded} columns of the scan's order, of the last row
     */
    record Tally(int step, int tableId, long count, byte @Nullable [] last) implements StepResult {}
}

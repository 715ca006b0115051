package io.twinlog.protocol.program;

import io.twinlog.protocol.Value;
import org.jspecify.annotations.Nullable;

/** A value that a step computes. An int64 is accepted where a double is wanted. */
public sealed interface Expression {
    record Literal(Value value) implements Expression {}

    /** One of the arguments sent with the program, counting from zero. */
    record Argument(int index) implements Expression {}

    /**
     * A column of the row that an earlier row step found, or that this step finds if it is an update or upsert. Null
     * if the step did not run or found no row, except that an upsert sees the defaults of the row that it makes.
     *
     * @param builder whatever gave the step its number, if that wants to know its own. It is neither sent nor compared
     */
    record ColumnOf(int step, String column, @Nullable Object builder) implements Expression {
        public ColumnOf(int step, String column) {
            this(step, column, null);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof ColumnOf that && step == that.step && column.equals(that.column);
        }

        @Override
        public int hashCode() {
            return 31 * step + column.hashCode();
        }
    }

    /** In a scan's filter, a column of the row that is being tested. */
    record RowColumn(String column) implements Expression {}

    /** How many rows an earlier count found, scan returned, or delete by prefix removed. Zero if it did not run. */
    record CountOf(Condition.Found rows) implements Expression {}

    /** The sum of two numbers. Null counts as zero. An int64 that overflows fails the transaction. */
    record Sum(Expression left, Expression right) implements Expression {}

    /** Two strings, or two byte strings, joined. Null counts as empty. */
    record Concat(Expression left, Expression right) implements Expression {}

    /** What the node knows of the call itself. */
    enum Context implements Expression {
        /** The name of the caller's credential, as a string. */
        CALLER,
        /** As bytes: a version that is earlier than this transaction's, and then the results so far: see {@link io.twinlog.protocol.KeptResults}. */
        RESULTS,
        /** As an int64: a position before this transaction's, and no lower than any that was answered before it ran. */
        POSITION
    }
}

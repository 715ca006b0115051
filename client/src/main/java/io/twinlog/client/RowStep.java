package io.twinlog.client;

import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A step on one row. It takes options, feeds later steps, and finds the row as it was in a {@link Result}. */
public final class RowStep {
    final int number;
    private final Object builder;
    private final Step.RowOperation operation;
    private final String table;
    private Columns values;
    private @Nullable Columns expected;
    private @Nullable Expression lease;
    private boolean quiet;
    private @Nullable Step built;

    RowStep(Object builder, int number, Step.RowOperation operation, String table, Columns values) {
        this.builder = builder;
        this.number = number;
        this.operation = operation;
        this.table = table;
        this.values = values;
    }

    /** Fails the transaction unless the row exists with these values. {@link Columns#NONE} asks only that it exists. */
    public RowStep expect(Columns columns) {
        requireOpen();
        expected = expected == null ? columns : expected.and(columns);
        return this;
    }

    /** The written row goes when the lease ends. */
    public RowStep lease(Expression id) {
        requireOpen();
        lease = id;
        return this;
    }

    public RowStep lease(LeaseId id) {
        return lease(Terms.value(id.toValue()));
    }

    public RowStep lease(Lease held) {
        return lease(held.id());
    }

    /**
     * The written row goes this long after the write. A put or an insert with no time to live leaves the row with none, and the
     * other writes keep the row's.
     */
    public RowStep ttl(Duration time) {
        return ttlMillis(Terms.value(time.toMillis()));
    }

    /** The same with a number of milliseconds. Null takes the row's time to live away. */
    public RowStep ttlMillis(Expression millis) {
        requireOpen();
        values = values.and(Table.TTL, millis);
        return this;
    }

    /** Leaves the row out of the result, which saves every node from keeping it until the answer has arrived. */
    public RowStep quiet() {
        requireOpen();
        quiet = true;
        return this;
    }

    /** A column of the row that this step found, or null. */
    public Expression column(String name) {
        return new Expression.ColumnOf(number, name, builder);
    }

    public Condition found() {
        return new Condition.Found(number, builder);
    }

    public Condition missing() {
        return Terms.not(found());
    }

    boolean isQuiet() {
        return quiet;
    }

    private void requireOpen() {
        if (built != null) {
            throw new IllegalStateException("this step is already prepared or sent, so an option would have no effect");
        }
    }

    Step toStep() {
        if (built == null) {
            built = new Step.Row(
                    operation, table, values.values(), expected == null ? null : expected.values(), lease, quiet);
        }
        return built;
    }

    /** Null until it is part of a program. */
    @Nullable
    Step built() {
        return built;
    }
}

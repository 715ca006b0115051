package io.twinlog.client;

import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Condition.Relation;
import io.twinlog.protocol.program.Expression;
import java.util.List;

/** The expressions and conditions of a program, for static import. A {@link RowStep} gives those about its row. */
public final class Terms {
    private Terms() {}

    /** The argument at this place, counting from zero. */
    public static Expression arg(int index) {
        return new Expression.Argument(index);
    }

    public static Expression value(Value value) {
        return new Expression.Literal(value);
    }

    public static Expression value(String value) {
        return value(Value.of(value));
    }

    public static Expression value(long value) {
        return value(Value.of(value));
    }

    public static Expression value(double value) {
        return value(Value.of(value));
    }

    public static Expression value(boolean value) {
        return value(Value.of(value));
    }

    public static Expression sum(Expression left, Expression right) {
        return new Expression.Sum(left, right);
    }

    public static Expression concat(Expression left, Expression right) {
        return new Expression.Concat(left, right);
    }

    public static Condition equal(Expression left, Expression right) {
        return compare(left, Relation.EQ, right);
    }

    public static Condition compare(Expression left, Relation relation, Expression right) {
        return new Condition.Compare(left, relation, right);
    }

    public static Condition not(Condition condition) {
        return new Condition.Not(condition);
    }

    public static Condition all(Condition... conditions) {
        return new Condition.All(List.of(conditions));
    }

    public static Condition any(Condition... conditions) {
        return new Condition.Any(List.of(conditions));
    }
}

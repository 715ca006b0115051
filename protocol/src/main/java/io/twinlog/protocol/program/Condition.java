package io.twinlog.protocol.program;

import java.util.List;

/** The test of a branch. */
public sealed interface Condition {
    /** An earlier step ran and found at least one row. */
    record Found(int step) implements Condition {}

    /** Null equals only null, and is less than every other value. */
    record Compare(Expression left, Relation relation, Expression right) implements Condition {}

    record Not(Condition condition) implements Condition {}

    record All(List<Condition> conditions) implements Condition {}

    record Any(List<Condition> conditions) implements Condition {}

    enum Relation {
        EQ,
        NE,
        LT,
        LE,
        GT,
        GE
    }
}

package io.twinlog.protocol.program;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The test of a branch. */
public sealed interface Condition {
    /**
     * An earlier step ran and found at least one row.
     *
     * @param builder as in {@link Expression.ColumnOf}
     */
    record Found(int step, @Nullable Object builder) implements Condition {
        public Found(int step) {
            this(step, null);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Found that && step == that.step;
        }

        @Override
        public int hashCode() {
            return step;
        }
    }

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
        GE,
        /** Of two strings or two byte strings, the left begins with the right. False if either is null. */
        STARTS_WITH,
        /**
         * The left is a topic that the MQTT filter on the right matches. False if the left is null or no valid topic. The
         * transaction fails if the right is no valid filter.
         */
        MATCHES_FILTER,
        /** The reverse: the left is an MQTT filter that matches the topic on the right, which must be valid. */
        MATCHES_TOPIC;

        public boolean isOnTopics() {
            return this == MATCHES_FILTER || this == MATCHES_TOPIC;
        }
    }
}

package io.twinlog.server.transactions;

import io.twinlog.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program compiled for one schema. */
final class Plan {
    private final Schema schema;
    private final Action[] actions;
    private final int steps;

    private final List<KeyHints.Hint> keys;
    private @Nullable KeyHints hints;

    Plan(Schema schema, Action[] actions, int steps, List<KeyHints.Hint> keys) {
        this.schema = schema;
        this.actions = actions;
        this.steps = steps;

        this.keys = keys;
    }

    Schema schema() {
        return schema;
    }

    Action[] actions() {
        return actions;
    }

    int steps() {
        return steps;
    }

    /** Worked out on demand, since a program that is sent once never needs them. */
    KeyHints hints() {
        if (hints == null) {
            hints = KeyHints.of(keys);
        }
        return hints;
    }
}

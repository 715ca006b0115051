package io.twinlog.core.transactions;

import io.twinlog.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A program compiled for one schema. */
final class Plan {
    private final Schema schema;
    private final Action[] actions;
    private final int steps;

    private final int keyMemos;
    private final Key[] earlyKeys;
    private final NewRow[] earlyRows;
    private final List<KeyHints.Hint> allHints;
    private @Nullable KeyHints hints;

    Plan(
            Schema schema,
            Action[] actions,
            int steps,
            List<Key> memoized,
            List<NewRow> earlyRows,
            List<KeyHints.Hint> allHints) {
        this.schema = schema;
        this.actions = actions;
        this.steps = steps;
        this.keyMemos = memoized.size();
        this.earlyKeys = memoized.stream().filter(Key::isKnownEarly).toArray(Key[]::new);
        this.earlyRows = earlyRows.toArray(NewRow[]::new);
        this.allHints = allHints;
    }

    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place, and comparing two is slow.
    boolean isFor(Schema current) {
        return schema == current;
    }

    Action[] actions() {
        return actions;
    }

    int steps() {
        return steps;
    }

    int keyMemos() {
        return keyMemos;
    }

    /** The keys that follow from the arguments alone. */
    Key[] earlyKeys() {
        return earlyKeys;
    }

    /** The same for new rows. */
    NewRow[] earlyRows() {
        return earlyRows;
    }

    /** Worked out on demand, since a plan that serves only one call never needs them. */
    KeyHints hints() {
        if (hints == null) {
            hints = KeyHints.of(allHints);
        }
        return hints;
    }
}

package io.twinlog.checker.history;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One step of a transaction. What it found is null if no answer said. A transaction writes a key at most once. */
public sealed interface Operation {
    /** The value of a row's indexed column, which follows from its last element and so moves as the list grows. */
    static int tagOf(int element) {
        return element & 1;
    }

    record Read(Key key, Elements found) implements Operation {}

    /** Adds an element that is unique in the history, and creates the row if need be. */
    record Append(Key key, int element, @Nullable Elements found) implements Operation {}

    record Delete(Key key, @Nullable Elements found) implements Operation {}

    /** Reads the slots of a bucket from {@code from} up to, but not including, {@code to}. */
    record Range(Space space, int bucket, int from, int to, Map<Integer, Elements> found) implements Operation {}

    /** Reads through an index the rows that have this tag, of a bucket with this many slots. */
    record Tagged(Space space, int bucket, int slots, int tag, Map<Integer, Elements> found) implements Operation {}
}

package io.twinlog.cluster.disklog;

import java.util.function.Consumer;

/** Counts the times that a disk was put down, so that the callbacks of an earlier life do nothing. */
final class Generation {
    private int number;

    boolean hasBegun() {
        return number > 0;
    }

    void end() {
        number++;
    }

    Runnable during(Runnable action) {
        Consumer<Boolean> guarded = during(_ -> action.run());
        return () -> guarded.accept(true);
    }

    <T> Consumer<T> during(Consumer<T> action) {
        int began = number;
        return value -> {
            if (began == number) {
                action.accept(value);
            }
        };
    }
}

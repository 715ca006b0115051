package io.twinlog.client;

import org.jspecify.annotations.Nullable;

/** Gets a call's answer on the client's event thread, so it must not block. Cheaper than a future. */
@FunctionalInterface
public interface Callback {
    /** Exactly one of the two is null. */
    void onAnswer(@Nullable Result result, @Nullable TwinlogException error);
}

package io.twinlog.client;

import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/** What an interactive transaction's function returned, and the version at which the transaction committed. */
public record Committed<T extends @Nullable Object>(T value, Version version) {
    public long epoch() {
        return version.epoch();
    }
}

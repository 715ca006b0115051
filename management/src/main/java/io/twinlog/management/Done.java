package io.twinlog.management;

import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a change.
 *
 * @param warning says why it may not have the effect that was meant
 */
public record Done(long epoch, String version, @Nullable String warning) {
    static Done at(Version version) {
        return at(version, null);
    }

    static Done at(Version version, @Nullable String warning) {
        return new Done(version.epoch(), version.toString(), warning);
    }
}

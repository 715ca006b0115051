package io.twinlog.broker;

import io.twinlog.registry.Standing;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that {@link Broker#resume} needs to go on with a connection. It stands in for the password, so keep it from forgers.
 *
 * @param connectedAt milliseconds since 1970
 * @param hashFingerprint stands for the hash that accepted the password
 */
public record Resumption(
        Standing standing,
        Set<String> roles,
        @Nullable String tenant,
        @Nullable String address,
        long connectedAt,
        String hashFingerprint) {
    public String user() {
        return Objects.requireNonNull(standing.claimant()).user();
    }
}

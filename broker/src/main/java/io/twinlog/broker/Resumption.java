package io.twinlog.broker;

import io.twinlog.protocol.Version;
import io.twinlog.registry.Standing;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * All that {@link Broker#resume} needs to go on with a connection. It stands in for the password, so keep it from forgers.
 *
 * @param connectedAt milliseconds since 1970
 * @param hashFingerprint stands for the hash that accepted the password
 * @param userVersion no change of the user up to this version has ended the connection. Null in a ticket of release 0.7
 * @param userStamp nor has any up to the one that left this stamp in the user's row. Zero if none is known
 */
public record Resumption(
        Standing standing,
        Set<String> roles,
        @Nullable String tenant,
        @Nullable String address,
        long connectedAt,
        String hashFingerprint,
        @Nullable Version userVersion,
        long userStamp) {
    public String user() {
        return Objects.requireNonNull(standing.claimant()).user();
    }
}

package io.twinlog.registry;

import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * What a broker must keep of a connection, to {@linkplain Registry#resumeAsync resume} it in a later registry.
 *
 * @param wantedAFreeId whether it was admitted by {@link Arrival#admitIfFreeAsync}
 */
public record Standing(
        String clientId,
        String connection,
        Version admittedAt,
        boolean wantedAFreeId,
        @Nullable Claimant claimant) {}

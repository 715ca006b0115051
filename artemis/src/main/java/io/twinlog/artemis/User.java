package io.twinlog.artemis;

import io.twinlog.broker.passwords.PasswordHash;
import java.util.List;
import java.util.Set;

/**
 * What a user's row allows.
 *
 * @param clientIds empty if the user may have any ID that no other user is using
 */
record User(List<PasswordHash> passwords, Set<String> roles, List<ClientIdPattern> clientIds) {
    /** A user that is disabled, or has no row. */
    static final User NOBODY = new User(List.of(), Set.of(), List.of());

    boolean mayUse(String clientId) {
        return clientIds.isEmpty() || isEntitledTo(clientId);
    }

    boolean isEntitledTo(String clientId) {
        return clientIds.stream().anyMatch(pattern -> pattern.matches(clientId));
    }
}

package io.twinlog.broker;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a user's row and its own policy allow.
 *
 * @param clientIds empty if the user may have any ID that no other user is using
 */
record User(
        State state,
        List<PasswordHash> passwords,
        Set<String> roles,
        @Nullable String tenant,
        List<ClientIdPattern> clientIds,
        Policy policy) {
    enum State {
        MISSING,
        DISABLED,
        ENABLED
    }

    static final User MISSING = new User(State.MISSING, List.of(), Set.of(), null, List.of(), Policy.NONE);
    static final User DISABLED = new User(State.DISABLED, List.of(), Set.of(), null, List.of(), Policy.NONE);

    boolean mayUse(String clientId) {
        return clientIds.isEmpty() || isEntitledTo(clientId);
    }

    boolean isEntitledTo(String clientId) {
        return clientIds.stream().anyMatch(pattern -> pattern.matches(clientId));
    }

    /** The subjects whose policies it shares with other users. */
    List<Subject> groups() {
        List<Subject> groups = new ArrayList<>();
        groups.add(Subject.ALL);
        roles.forEach(role -> groups.add(Subject.role(role)));
        if (tenant != null) {
            groups.add(Subject.tenant(tenant));
        }
        return groups;
    }
}

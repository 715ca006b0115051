package io.twinlog.broker;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a user's row and its policies allow, all at one moment.
 *
 * @param clientIds empty if the user may have any ID that no other user is using
 * @param policies those of the user, its roles, its tenant and all, where they have one
 * @param stamp that of its row, or zero. See {@link StampProofs}
 */
record User(
        State state,
        List<PasswordHash> passwords,
        Set<String> roles,
        @Nullable String tenant,
        List<ClientIdPattern> clientIds,
        Map<Subject, Policy> policies,
        long stamp) {
    enum State {
        MISSING,
        /** The whole table is missing. That leaves nobody to the broker's own checks, as a missing row can. */
        NO_TABLE,
        DISABLED,
        ENABLED
    }

    static final User MISSING = new User(State.MISSING, List.of(), Set.of(), null, List.of(), Map.of(), 0);
    static final User NO_TABLE = new User(State.NO_TABLE, List.of(), Set.of(), null, List.of(), Map.of(), 0);
    static final User DISABLED = new User(State.DISABLED, List.of(), Set.of(), null, List.of(), Map.of(), 0);

    boolean isUnchangedSince(long earlierStamp) {
        return stamp != 0 && stamp == earlierStamp;
    }

    boolean equalsButForStamp(User other) {
        return other.equals(new User(state, passwords, roles, tenant, clientIds, policies, other.stamp));
    }

    boolean mayUse(String clientId) {
        return clientIds.isEmpty() || isEntitledTo(clientId);
    }

    boolean isEntitledTo(String clientId) {
        return !clientIds.isEmpty() && clientIds.stream().anyMatch(pattern -> pattern.matches(clientId));
    }

    Rights rights(String name, @Nullable String clientId) {
        return state == State.ENABLED
                ? Rights.of(new TopicPattern.Names(name, clientId, tenant), roles, List.copyOf(policies.values()))
                : Rights.NONE;
    }

    /** The most connections of the user and of its tenant, where they have a limit. */
    Map<Subject, Long> limits() {
        if (policies.isEmpty()) {
            return Map.of();
        }
        Map<Subject, Long> limits = new HashMap<>();
        policies.forEach((subject, policy) -> {
            if (policy.maxConnections() != null
                    && (subject.asUser().isPresent() || (tenant != null && subject.equals(Subject.tenant(tenant))))) {
                limits.put(subject, policy.maxConnections());
            }
        });
        return limits;
    }

    /** The same user, with those of the policies that are of its groups. */
    User with(Map<Subject, Policy> ofGroups) {
        if (ofGroups.isEmpty() || state != State.ENABLED) {
            return this;
        }
        Map<Subject, Policy> all = new HashMap<>(policies);
        for (Subject group : groups()) {
            Optional.ofNullable(ofGroups.get(group)).ifPresent(policy -> all.put(group, policy));
        }
        all.values().removeIf(Policy.NONE::equals);
        return new User(state, passwords, roles, tenant, clientIds, Map.copyOf(all), stamp);
    }

    /** Another user of the same groups. */
    User with(String name, List<PasswordHash> ownPasswords, Policy own, long ownStamp) {
        Map<Subject, Policy> all = policies;
        if (!own.equals(Policy.NONE)) {
            all = new HashMap<>(policies);
            all.put(Subject.user(name), own);
        }
        return new User(state, ownPasswords, roles, tenant, clientIds, Map.copyOf(all), ownStamp);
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

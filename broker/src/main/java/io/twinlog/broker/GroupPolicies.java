package io.twinlog.broker;

import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A broker's copy of the policies that its users share: those of roles, tenants and all. Each is read when a user first needs it
 * and after each change, so a change costs one read however many users it concerns. Safe on any thread.
 */
final class GroupPolicies {
    /** It is used only on the thread. */
    final BatchedReads<Subject, Policy> reads;

    private final Set<Subject> followed = ConcurrentHashMap.newKeySet();
    private final Map<Subject, Policy> known = new ConcurrentHashMap<>();
    private final Consumer<Set<Subject>> onChanged;
    private final Executor thread;

    /** @param onChanged runs on the thread */
    GroupPolicies(
            Function<List<Subject>, CompletableFuture<List<Policy>>> table,
            Consumer<Set<Subject>> onChanged,
            ScheduledExecutorService thread) {
        this.reads = new BatchedReads<>(table, this::onAnswer, followed, thread);
        this.onChanged = onChanged;
        this.thread = thread;
    }

    /** Gives the same users, once the policies of all their groups are known. */
    CompletableFuture<List<User>> load(List<User> users) {
        List<Subject> unknown = users.stream()
                .flatMap(user -> user.groups().stream())
                .filter(group -> !known.containsKey(group))
                .distinct()
                .toList();
        if (unknown.isEmpty()) {
            return CompletableFuture.completedFuture(users);
        }
        followed.addAll(unknown);
        return CompletableFuture.supplyAsync(
                        () -> unknown.stream()
                                .map(group -> reads.read(group, true))
                                .toArray(CompletableFuture<?>[]::new),
                        thread)
                .thenCompose(CompletableFuture::allOf)
                .thenApply(loaded -> users);
    }

    /** All that apply to a user that was {@linkplain #load loaded}. */
    List<Policy> policiesOf(User user) {
        List<Policy> all = new ArrayList<>(3);
        all.add(user.policy());
        user.groups().forEach(group -> all.add(of(group)));
        all.removeIf(Policy.NONE::equals);
        return List.copyOf(all);
    }

    /** The most connections of a user and of its tenant, where they have a limit. */
    Map<Subject, Long> limitsOf(String name, User user) {
        Map<Subject, Long> limits = new HashMap<>();
        Optional.ofNullable(user.policy().maxConnections()).ifPresent(most -> limits.put(Subject.user(name), most));
        if (user.tenant() != null) {
            Subject tenant = Subject.tenant(user.tenant());
            Optional.ofNullable(of(tenant).maxConnections()).ifPresent(most -> limits.put(tenant, most));
        }
        return Map.copyOf(limits);
    }

    private Policy of(Subject group) {
        return Objects.requireNonNull(known.get(group));
    }

    private void onAnswer(List<Subject> groups, List<Policy> policies) {
        Set<Subject> changed = new HashSet<>();
        for (int i = 0; i < groups.size(); i++) {
            Policy former = known.put(groups.get(i), policies.get(i));
            if (former != null && !former.equals(policies.get(i))) {
                changed.add(groups.get(i));
            }
        }
        if (!changed.isEmpty()) {
            onChanged.accept(changed);
        }
    }
}

package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Users;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** RabbitMQ cannot tell a dot from a slash. So the user or tenant {@code a.b} has no topic with its name while there is an {@code a}. */
final class DottedNames {
    private final KnownValues tenants;

    /** Those with a dot that have been allowed a topic with their name. */
    private final Set<String> tenantsInUse = ConcurrentHashMap.newKeySet();

    private final Queue<FollowedUsers.User> doubted = new ConcurrentLinkedQueue<>();
    private long judgedGrowths;

    DottedNames(Broker broker) {
        this.tenants =
                new KnownValues(broker::db, broker.tableOfUsers(), user -> Stream.ofNullable(Users.tenantIn(user)));
    }

    /** @param tenant null if it meets no other */
    CompletableFuture<Rights.Topics> leftTo(FollowedUsers.User user, @Nullable String tenant, Rights.Topics topics) {
        return isWithinAnother(tenant).thenApply(isTenantWithin -> {
            Rights.Topics left = topics;
            if (tenant != null && isAtStake(tenant, topics)) {
                if (isTenantWithin) {
                    left = without(tenant, left);
                } else {
                    tenantsInUse.add(tenant);
                }
            }
            if (user.isWithinAnother()) {
                left = without(user.name(), left);
            } else if (isAtStake(user.name(), topics)) {
                user.usesItsName().set(true);
            }
            return left;
        });
    }

    CompletableFuture<Boolean> isWithinAnother(@Nullable String tenant) {
        List<String> shorter = tenant == null ? List.of() : RoutingKeys.beginningsOf(tenant);
        return shorter.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : tenants.all().thenApply(all -> shorter.stream().anyMatch(all::contains));
    }

    /** A user whose name begins this one's may have been enabled. */
    void onShorterName(FollowedUsers.User user) {
        doubted.add(user);
    }

    /** Those that have used their names, and have come to lie within another since the last call. For one thread. */
    List<Subject> takeOverlapped() {
        List<Subject> overlapped = new ArrayList<>();
        for (FollowedUsers.User user = doubted.poll(); user != null; user = doubted.poll()) {
            if (user.isWithinAnother() && user.usesItsName().getAndSet(false)) {
                overlapped.add(Subject.user(user.name()));
            }
        }
        long growths = tenants.growths();
        if (growths > judgedGrowths) {
            judgedGrowths = growths;
            for (String tenant : List.copyOf(tenantsInUse)) {
                if (isWithinAnother(tenant).join() && tenantsInUse.remove(tenant)) {
                    overlapped.add(Subject.tenant(tenant));
                }
            }
        }
        return overlapped;
    }

    private static boolean isAtStake(String name, Rights.Topics topics) {
        return name.contains(".") && !without(name, topics).equals(topics);
    }

    private static Rights.Topics without(String name, Rights.Topics topics) {
        List<TopicFilter> allow = topics.allow();
        return allow == null
                ? topics
                : new Rights.Topics(
                        allow.stream()
                                .filter(rule -> !rule.toString().contains(name))
                                .toList(),
                        topics.deny());
    }
}

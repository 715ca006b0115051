package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Connected;
import io.twinlog.broker.policy.Rights;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Says who may use more of RabbitMQ than MQTT needs. Queues and exchanges lead to every topic, and RabbitMQ does not ask about
 * those ways. So they are for users that have every topic, with the {@code $} topics that permissions name or that were ever used.
 */
final class RabbitMqSharing {
    enum Reach {
        /** Publishing to the exchange of topics by another protocol than MQTT. */
        PUBLISH,
        /** Every queue and exchange. */
        ALL;

        List<Rights.Topics> needs(Rights rights) {
            return this == PUBLISH ? List.of(rights.publish()) : List.of(rights.publish(), rights.subscribe());
        }

        boolean isOpenTo(Rights rights) {
            return needs(rights).stream().allMatch(Rights.Topics::includeAll);
        }
    }

    private record Grant(Connected visitor, Reach reach) {}

    private record Mark(String vhost, String level) {}

    private static final int MOST_MARKS = 100;

    /** Stands for the levels of a virtual host that has too many. */
    private static final String OTHER_LEVELS = "$";

    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final RabbitMqVisitors visitors;

    /** The answers that open connections may have kept. Each value is unique, so that a sweep drops no grant that was renewed. */
    private final Map<Grant, Object> grants = new ConcurrentHashMap<>();

    /** Spares calls until the next sweep. */
    private final Set<Mark> made = ConcurrentHashMap.newKeySet();

    private boolean hasSwept;

    RabbitMqSharing(RabbitMqManagement management, RabbitMqTopics topics, RabbitMqVisitors visitors) {
        this.visitors = visitors;
        this.management = management;
        this.topics = topics;
    }

    CompletableFuture<Boolean> grant(Connected visitor, Rights rights, Reach reach) {
        if (!reach.isOpenTo(rights)) {
            return CompletableFuture.completedFuture(false);
        }
        return Rounds.supply(() -> {
            if (!hasDollarTopics(rights, reach, visitor.vhost())) {
                return false;
            }
            grants.put(new Grant(visitor, reach), new Object());
            // A sweep for a new permission may just have passed.
            return reach.needs(rights).stream().allMatch(own -> includeLevels(own, namedLevels()));
        });
    }

    /** Queues may keep a topic's messages for longer than its bindings and permissions last, so RabbitMQ keeps a mark as long. */
    void markAsUsed(String vhost, String dollarKey) {
        Mark mark = new Mark(vhost, RoutingKeys.firstWordOf(dollarKey));
        if (!made.contains(mark)) {
            List<String> marks = management.marksIn(vhost);
            if (marks.size() >= MOST_MARKS && !marks.contains(mark.level)) {
                management.mark(vhost, OTHER_LEVELS);
            } else {
                management.mark(vhost, mark.level);
                made.add(mark);
            }
        }
    }

    /** Closes the connections that may have kept an answer which no longer holds. At first, that may be any. */
    void closeOutdated() {
        made.clear();
        Map<Grant, Object> given = Map.copyOf(grants);
        Set<Connected> connected = visitors.all();
        List<Grant> inUse = new ArrayList<>(given.keySet());
        if (!hasSwept) {
            management
                    .connected()
                    .forEach(visitor ->
                            Stream.of(Reach.values()).forEach(reach -> inUse.add(new Grant(visitor, reach))));
        }
        Rounds.forEach(inUse, grant -> {
            boolean isConnected = connected.contains(grant.visitor);
            if (isConnected && !isOutdated(grant)) {
                return;
            }
            // First, so that the grant of a connection that follows the closing stays.
            if (given.containsKey(grant)) {
                grants.remove(grant, given.get(grant));
            }
            try {
                if (isConnected) {
                    management.closeConnectionsOf(grant.visitor.user());
                }
            } catch (RuntimeException failure) {
                grants.putIfAbsent(grant, new Object());
                throw failure;
            }
        });
        hasSwept = true;
    }

    /** A user that has lost more than {@code $} topics is closed for that loss, and one without a row is RabbitMQ's own. */
    private boolean isOutdated(Grant grant) {
        if (!RabbitMqManagement.canName(grant.visitor.user())) {
            return false;
        }
        FollowedUsers.User user = topics.user(grant.visitor.user()).join();
        Rights rights = RabbitMqTopics.rightsOf(user.login(), null);
        return user.login().roles().isPresent()
                && grant.reach.isOpenTo(rights)
                && !hasDollarTopics(rights, grant.reach, grant.visitor.vhost());
    }

    private boolean hasDollarTopics(Rights rights, Reach reach, String vhost) {
        List<Rights.Topics> confined =
                reach.needs(rights).stream().filter(own -> own.allow() != null).toList();
        if (confined.isEmpty()) {
            return true;
        }
        List<String> levels = new ArrayList<>(namedLevels());
        levels.addAll(management.marksIn(vhost));
        return confined.stream().allMatch(own -> includeLevels(own, levels));
    }

    private List<String> namedLevels() {
        return topics.dollarRules().join().stream()
                .map(RoutingKeys::firstWordOf)
                .toList();
    }

    private static boolean includeLevels(Rights.Topics own, List<String> levels) {
        return levels.stream().allMatch(level -> RoutingKeys.include(own, level + ".#"));
    }
}

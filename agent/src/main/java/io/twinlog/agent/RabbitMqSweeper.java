package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Binding;
import io.twinlog.agent.RabbitMqManagement.Queue;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.policy.Rights;
import java.io.UncheckedIOException;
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
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Goes through the sessions that RabbitMQ has stored. It keeps each one's owner on record, and removes the bindings that it may not
 * have. Any other session ends with its connection, which {@link RabbitMqConnections} closes.
 */
final class RabbitMqSweeper implements AutoCloseable {
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Logins need the management interface too. */
    private static final int STAMPS_OF_A_ROUND = 16;

    private record Id(String vhost, String client) {}

    private static final class Listed {
        final List<Binding> bindings = new ArrayList<>();
        final List<Queue> queues = new ArrayList<>();

        /** Set if its virtual host's bindings could not be listed together. */
        boolean lacksBindings;

        boolean isLasting() {
            return queues.stream().anyMatch(Queue::isLasting);
        }
    }

    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final LastUsers lastUsers;
    private final RabbitMqSharing sharing;
    private final RabbitMqSessions sessions;
    private final RabbitMqConnections connections;
    private final ConcurrentLinkedQueue<Map.Entry<Id, String>> unstamped = new ConcurrentLinkedQueue<>();
    private final Rounds rounds = new Rounds("remove RabbitMQ's forbidden subscriptions", this::sweepIfDue);
    private final AtomicBoolean isDue = new AtomicBoolean(true);
    private long sweptAtNanos;

    /** The permissions for {@code $} topics that the connections and bindings have been judged by. Null before the first sweep. */
    private volatile @Nullable Set<String> sweptRules;

    /** Those that the connections have been closed for, which a failed sweep must not do again. */
    private @Nullable Set<String> closedFor;

    /** The {@link RabbitMqTopics#dollarGrowths} that those include. */
    private volatile long sweptGrowths = -1;

    private volatile CompletableFuture<Boolean> nextSweep = new CompletableFuture<>();

    RabbitMqSweeper(
            RabbitMqSessions sessions, LastUsers lastUsers, RabbitMqSharing sharing, RabbitMqConnections connections) {
        this.sharing = sharing;
        this.connections = connections;
        this.sessions = sessions;
        this.management = sessions.management();
        this.topics = sessions.topics();
        this.lastUsers = lastUsers;
    }

    void start() {
        rounds.start();
    }

    void sweepSoon() {
        isDue.set(true);
    }

    /**
     * Completes once no first wildcard that is older than a permission for a {@code $} topic would get that topic, and no queue or
     * exchange would.
     *
     * @param permitted a key that some permission is known to allow. The watched copy of the permissions may have yet to show that
     */
    CompletableFuture<?> awaitDollarRules(@Nullable String permitted) {
        return rounds.await(
                topics.dollarGrowths().thenCompose(growths -> swept(growths, permitted, System.nanoTime())));
    }

    private CompletableFuture<Boolean> swept(long growths, @Nullable String permitted, long askedAtNanos) {
        CompletableFuture<Boolean> next = nextSweep;
        boolean hasCaughtUp = sweptGrowths >= growths;
        Set<String> rules = sweptRules;
        if (hasCaughtUp && rules != null && (permitted == null || RoutingKeys.mayBeNamed(permitted, rules))) {
            return CompletableFuture.completedFuture(true);
        }
        return System.nanoTime() - askedAtNanos > Rounds.PATIENCE.toNanos()
                ? new CompletableFuture<>()
                : next.thenCompose(_ -> swept(growths, permitted, askedAtNanos));
    }

    private void sweepIfDue() {
        long growths = topics.dollarGrowths().join();
        // A wildcard may have been allowed while one was gone, so it is new if it comes back.
        Set<String> dropped = topics.takeDroppedDollarRules();
        if (!dropped.isEmpty()) {
            closedFor = without(closedFor, dropped);
            sweptRules = without(sweptRules, dropped);
        }
        if (isDue.getAndSet(false) || growths > sweptGrowths || System.nanoTime() - sweptAtNanos > PERIOD_NANOS) {
            Set<String> rules = Set.copyOf(topics.dollarRules().join());
            try {
                closeWildcards(rules);
                sweep();
            } catch (RuntimeException failure) {
                sweepSoon();
                throw failure;
            }
            sweptRules = rules;
            sweptAtNanos = System.nanoTime();
        }
        sweptGrowths = growths;
        CompletableFuture<Boolean> done = nextSweep;
        nextSweep = new CompletableFuture<>();
        done.complete(true);
        stampSome();
    }

    private static @Nullable Set<String> without(@Nullable Set<String> rules, Set<String> dropped) {
        return rules == null
                ? null
                : rules.stream().filter(rule -> !dropped.contains(rule)).collect(Collectors.toSet());
    }

    /**
     * A session that ends with its connection has no stamp, and its ID's record may be of another RabbitMQ. So that user is only one
     * more to judge by its own rights, in case it came through another node's agent, or this one has just started.
     */
    private void closeWildcards(Set<String> rules) {
        Set<String> added = new HashSet<>(rules);
        added.removeAll(Objects.requireNonNullElse(closedFor, Set.of()));
        if (!added.isEmpty()) {
            Set<String> reached = ConcurrentHashMap.newKeySet();
            Rounds.forEach(list().entrySet(), entry -> {
                RabbitMqSession session = sessionOf(entry.getKey(), entry.getValue());
                session.subscriptions().stream()
                        .map(Binding::key)
                        .filter(RoutingKeys::beginsWithAWildcard)
                        .forEach(key -> session.owner()
                                .or(() -> lastUsers
                                        .keep(session.client(), session.vhost(), false)
                                        .join())
                                .filter(user -> isForbidden(session, user, key))
                                .ifPresent(user -> {
                                    connections.noteWildcard(user);
                                    reached.add(user);
                                }));
            });
            if (closedFor != null || !reached.isEmpty()) {
                connections.enforceDollarRules(added).join();
            }
        }
        closedFor = rules;
    }

    private boolean isForbidden(RabbitMqSession session, String user, String key) {
        return allowedTo(topics.user(user).join(), session)
                .filter(allowed -> !topics.mayBind(allowed, key).join())
                .isPresent();
    }

    /** One session's failure keeps no other from being swept. */
    private void sweep() {
        Map<String, CompletableFuture<FollowedUsers.User>> users = new ConcurrentHashMap<>();
        AtomicReference<@Nullable RuntimeException> failed = new AtomicReference<>();
        unstamped.clear();
        Rounds.forEach(list().entrySet(), entry -> {
            try {
                if (entry.getValue().isLasting()) {
                    sweep(entry.getKey(), entry.getValue(), users);
                }
            } catch (UncheckedIOException failure) {
                failed.set(failure);
            }
        });
        sharing.closeOutdated();
        Optional.ofNullable(failed.get()).ifPresent(failure -> {
            throw failure;
        });
    }

    /** A deleted user's session keeps its subscriptions, for whoever gets it. */
    private void sweep(Id id, Listed listed, Map<String, CompletableFuture<FollowedUsers.User>> users) {
        RabbitMqSession session = sessionOf(id, listed);
        Optional<String> recorded = lastUsers.keep(id.client, id.vhost, true).join();
        if (session.stamps().isEmpty()) {
            recorded.ifPresent(owner -> unstamped.add(Map.entry(id, owner)));
        }
        session.owner()
                .or(() -> recorded)
                .flatMap(owner -> allowedTo(
                        users.computeIfAbsent(owner, topics::readAfresh).join(), session))
                .ifPresent(allowed -> sessions.removeForbidden(session, allowed));
    }

    private Optional<Rights.Topics> allowedTo(FollowedUsers.User user, RabbitMqSession session) {
        return topics.rightsIfEnabled(user, session.client())
                .join()
                .map(rights -> sessions.allowedIn(session, user, rights));
    }

    private RabbitMqSession sessionOf(Id id, Listed listed) {
        return listed.lacksBindings
                ? sessions.find(id.vhost, id.client)
                : RabbitMqSession.of(id.vhost, id.client, sessions.exchange(), listed.bindings, List.of());
    }

    /** For sessions from before stamps. One that a login has stamped since the sweep is left alone. */
    private void stampSome() {
        Rounds.forEach(
                Stream.generate(unstamped::poll)
                        .limit(STAMPS_OF_A_ROUND)
                        .filter(Objects::nonNull)
                        .toList(),
                due -> {
                    RabbitMqSession session = sessions.find(due.getKey().vhost, due.getKey().client);
                    if (session.stamps().isEmpty()) {
                        sessions.stamp(session, due.getValue());
                    }
                });
    }

    private Map<Id, Listed> list() {
        Map<Id, Listed> all = new HashMap<>();
        List<Queue> queues = management.queues();
        for (Queue queue : queues) {
            MqttQueues.subscriberOf(queue.name())
                    .map(client -> all.computeIfAbsent(new Id(queue.vhost(), client), _ -> new Listed()))
                    .ifPresent(listed -> listed.queues.add(queue));
        }
        for (String vhost : queues.stream().map(Queue::vhost).distinct().toList()) {
            Optional<List<Binding>> ofTopics = management.bindingsOf(vhost, sessions.exchange());
            Optional<List<Binding>> stamps = management.bindingsOf(vhost, RabbitMqManagement.EXCHANGE_OF_STAMPS);
            if (ofTopics.isEmpty() || stamps.isEmpty()) {
                all.forEach((id, listed) -> listed.lacksBindings |= id.vhost.equals(vhost));
                continue;
            }
            // For those that are older than the marks.
            ofTopics.get().stream()
                    .filter(binding -> binding.key().startsWith("$"))
                    .forEach(binding -> sharing.markAsUsed(vhost, binding.key()));
            Stream.concat(ofTopics.get().stream(), stamps.get().stream())
                    .forEach(binding -> MqttQueues.subscriberOf(binding.queue())
                            .map(client -> all.get(new Id(vhost, client)))
                            .ifPresent(listed -> listed.bindings.add(binding)));
        }
        return all;
    }

    @Override
    public void close() {
        rounds.close();
    }
}

package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Binding;
import io.twinlog.agent.RabbitMqManagement.Queue;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.policy.Rights;
import java.util.ArrayList;
import java.util.HashMap;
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
import java.util.stream.Stream;

/** Goes through the sessions that RabbitMQ has. It keeps each one's owner on record, and removes the bindings that it may not have. */
final class RabbitMqSweeper implements AutoCloseable {
    private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

    /** Logins need the management interface too. */
    private static final int STAMPS_OF_A_ROUND = 16;

    private record Id(String vhost, String client) {}

    private static final class Listed {
        final List<Binding> bindings = new ArrayList<>();
        final List<Queue> queues = new ArrayList<>();

        boolean isLasting() {
            return queues.stream().anyMatch(Queue::isLasting);
        }

        boolean canUnbind(Binding binding) {
            return queues.stream()
                    .noneMatch(queue -> queue.isExclusive() && queue.name().equals(binding.queue()));
        }
    }

    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final LastUsers lastUsers;
    private final RabbitMqSharing sharing;
    private final RabbitMqSessions sessions;
    private final ConcurrentLinkedQueue<Map.Entry<Id, String>> unstamped = new ConcurrentLinkedQueue<>();
    private final Rounds rounds = new Rounds("remove RabbitMQ's forbidden subscriptions", this::sweepIfDue);
    private final AtomicBoolean isDue = new AtomicBoolean(true);
    private long sweptAtNanos;

    /** The {@link RabbitMqTopics#dollarGrowths} that the bindings have been judged by. */
    private volatile long sweptGrowths = -1;

    private volatile CompletableFuture<Boolean> nextSweep = new CompletableFuture<>();

    RabbitMqSweeper(RabbitMqSessions sessions, LastUsers lastUsers, RabbitMqSharing sharing) {
        this.sharing = sharing;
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

    /** Completes once no first wildcard that is older than a permission for a {@code $} topic would get that topic, and no queue or exchange would. */
    CompletableFuture<?> awaitDollarRules() {
        return rounds.await(topics.dollarGrowths().thenCompose(this::swept));
    }

    private CompletableFuture<Boolean> swept(long growths) {
        CompletableFuture<Boolean> next = nextSweep;
        return sweptGrowths >= growths
                ? CompletableFuture.completedFuture(true)
                : next.thenCompose(_ -> swept(growths));
    }

    private void sweepIfDue() {
        long growths = topics.dollarGrowths().join();
        if (isDue.getAndSet(false) || growths > sweptGrowths || System.nanoTime() - sweptAtNanos > PERIOD_NANOS) {
            try {
                sweep();
            } catch (RuntimeException failure) {
                sweepSoon();
                throw failure;
            }
            sweptAtNanos = System.nanoTime();
        }
        sweptGrowths = growths;
        CompletableFuture<Boolean> done = nextSweep;
        nextSweep = new CompletableFuture<>();
        done.complete(true);
        stampSome();
    }

    private void sweep() {
        Map<String, CompletableFuture<FollowedUsers.User>> users = new ConcurrentHashMap<>();
        Set<String> toClose = ConcurrentHashMap.newKeySet();
        unstamped.clear();
        Rounds.forEach(list().entrySet(), entry -> {
            Id id = entry.getKey();
            Listed listed = entry.getValue();
            RabbitMqSession session = RabbitMqSession.of(id.vhost, id.client, sessions.exchange(), listed.bindings);
            Optional<String> recorded =
                    lastUsers.keep(id.client, id.vhost, listed.isLasting()).join();
            if (listed.isLasting() && session.stamps().isEmpty()) {
                recorded.ifPresent(owner -> unstamped.add(Map.entry(id, owner)));
            }
            session.owner()
                    .or(() -> recorded)
                    .filter(owner -> removeForbidden(
                            session,
                            listed,
                            users.computeIfAbsent(owner, topics::readAfresh).join()))
                    .ifPresent(toClose::add);
        });
        Rounds.forEach(toClose, management::closeConnectionsOf);
        sharing.closeOutdated();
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
            List<Binding> ofTopics = management.bindingsOf(vhost, sessions.exchange());
            // For those that are older than the marks.
            ofTopics.stream()
                    .filter(binding -> binding.key().startsWith("$"))
                    .forEach(binding -> sharing.markAsUsed(vhost, binding.key()));
            Stream.concat(
                            ofTopics.stream(),
                            management.bindingsOf(vhost, RabbitMqManagement.EXCHANGE_OF_STAMPS).stream())
                    .forEach(binding -> MqttQueues.subscriberOf(binding.queue())
                            .map(client -> all.get(new Id(vhost, client)))
                            .ifPresent(listed -> listed.bindings.add(binding)));
        }
        return all;
    }

    /**
     * A deleted user's session keeps its subscriptions, for whoever gets it.
     *
     * @return whether the user's connections must be closed. That ends an exclusive queue, and keeps them from binding again on an
     *     answer that RabbitMQ has kept. After a loss, the second has been seen to
     */
    private boolean removeForbidden(RabbitMqSession session, Listed listed, FollowedUsers.User owner) {
        Rights rights = topics.rightsIfEnabled(owner, session.client()).join().orElse(null);
        if (rights == null) {
            return false;
        }
        Rights.Topics allowed = sessions.allowedIn(session, owner, rights);
        boolean mustClose = false;
        for (Binding binding : sessions.forbiddenIn(session, allowed)) {
            if (listed.canUnbind(binding)) {
                management.unbind(binding);
            }
            RabbitMqSessions.logEnd(session, binding);
            mustClose |= !listed.canUnbind(binding) || RoutingKeys.include(allowed, binding.key());
        }
        return mustClose;
    }

    @Override
    public void close() {
        rounds.close();
    }
}

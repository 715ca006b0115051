package io.twinlog.agent;

import static io.twinlog.agent.RabbitMqTopics.ANY_CLIENT;

import io.twinlog.agent.RabbitMqManagement.Connected;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Login;
import io.twinlog.broker.Membership;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Closes the connections of each user that loses a right. RabbitMQ keeps the answers that a connection has had, so nothing less
 * would end one.
 */
final class RabbitMqConnections implements AutoCloseable {
    /** A login that was allowed just before a change takes a moment to become a connection that RabbitMQ lists. */
    private static final Duration SETTLING = Duration.ofMillis(250);

    private static final int MOST_LOOKS = 8;

    /** Few enough that a loss does not wait for them. */
    private static final int INHERITED_OF_A_ROUND = 2048;

    private final Broker broker;
    private final RabbitMqManagement management;
    private final RabbitMqTopics topics;
    private final RabbitMqVisitors visitors;
    private final LossFeed feed;
    private final Runnable onLosses;
    private final Rounds rounds = new Rounds("close RabbitMQ's connections whose rights have ended", this::enforce);
    private final CompletableFuture<Boolean> started = new CompletableFuture<>();

    /** Those that may have been allowed a {@code $} topic while they were not confined. */
    private final Set<String> dollarUsers = ConcurrentHashMap.newKeySet();

    /** Those that may have been allowed a subscription that begins with a wildcard. */
    private final Set<String> wildcardUsers = ConcurrentHashMap.newKeySet();

    private final Set<Connected> listedAtTheStart = new HashSet<>();
    private long startedAtNanos;

    /** The losses since the start, until RabbitMQ lists every connection from before it. */
    private @Nullable List<Losses> early = new ArrayList<>();

    /** Those from before this agent started, until it has looked at their names. */
    private final Set<Connected> inherited = ConcurrentHashMap.newKeySet();

    RabbitMqConnections(
            Broker broker,
            RabbitMqManagement management,
            RabbitMqTopics topics,
            RabbitMqVisitors visitors,
            UndoneRights undone,
            Runnable onLosses) {
        this.broker = broker;
        this.management = management;
        this.topics = topics;
        this.visitors = visitors;
        this.feed = new LossFeed(broker, undone);
        this.onLosses = onLosses;
    }

    void start() {
        rounds.start();
    }

    /** Completes once the user may log in. Nobody does before the agent has shown that it could close the connection again. */
    CompletableFuture<?> awaitTurnOf(String user) {
        return rounds.await(started.thenCompose(_ -> feed.enforcedFor(user)));
    }

    void noteDollarTopic(String user) {
        dollarUsers.add(user);
    }

    /** Call it before a first wildcard is judged. RabbitMQ keeps the answer, whatever becomes of the subscription. */
    void noteWildcard(String user) {
        wildcardUsers.add(user);
    }

    /** Completes once no connection has been allowed a first wildcard that these new permissions forbid. */
    CompletableFuture<?> enforceDollarRules(Set<String> rules) {
        return rounds.await(feed.noteDollarRules(rules));
    }

    RabbitMqLogins logins() {
        return feed.logins;
    }

    private void enforce() throws InterruptedException {
        topics.takeOverlapped().forEach(feed::noteNarrowed);
        Losses losses = feed.take();
        if (!started.isDone()) {
            management.connected().forEach(this::inherit);
            startedAtNanos = System.nanoTime();
        }
        if (!losses.isEmpty()) {
            Thread.sleep(SETTLING);
            close(visitors.all(), losses);
            Optional.ofNullable(early).ifPresent(all -> all.add(losses));
        }
        losses.enforced.complete(true);
        started.complete(true);
        feed.noteEnforced();
        inheritTheUnlisted();
        inheritSome();
    }

    private void close(Set<Connected> among, Losses losses) throws InterruptedException {
        Set<String> closed = ConcurrentHashMap.newKeySet();
        Rounds.forEach(
                among.stream()
                        .map(Connected::user)
                        .distinct()
                        .filter(user -> losses.mayConcern(user) && RabbitMqManagement.canName(user))
                        .toList(),
                user -> {
                    if (losses.end(user) || endsItsTopics(user, losses)) {
                        management.closeConnectionsOf(user);
                        dollarUsers.remove(user);
                        wildcardUsers.remove(user);
                        closed.add(user);
                    }
                });
        awaitLeaving(closed);
        onLosses.run();
    }

    private void inherit(Connected connected) {
        inherited.add(connected);
        dollarUsers.add(connected.user());
        wildcardUsers.add(connected.user());
        listedAtTheStart.add(connected);
    }

    /** The first list may have lacked the last connections that the earlier agent allowed. */
    private void inheritTheUnlisted() throws InterruptedException {
        List<Losses> missed = early;
        if (missed == null || System.nanoTime() - startedAtNanos < RabbitMqVisitors.USUAL_LAG.toNanos()) {
            return;
        }
        Set<Connected> unlisted = management.connected().stream()
                .filter(connected -> !listedAtTheStart.contains(connected) && !visitors.isRecent(connected))
                .collect(Collectors.toSet());
        if (!unlisted.isEmpty()) {
            unlisted.forEach(this::inherit);
            listedAtTheStart.removeAll(unlisted);
            for (Losses losses : missed) {
                close(unlisted, losses);
            }
        }
        early = null;
        listedAtTheStart.clear();
    }

    private void inheritSome() {
        Rounds.forEach(inherited.stream().limit(INHERITED_OF_A_ROUND).toList(), connected -> {
            if (topics.inherit(connected)) {
                feed.noteNarrowed(Subject.user(connected.user()));
            }
            inherited.remove(connected);
        });
    }

    /**
     * Until a connection has gone, it can bind again on an answer that RabbitMQ has kept. The wait is bounded, since another node of
     * RabbitMQ may have admitted the user anew.
     */
    private void awaitLeaving(Set<String> users) throws InterruptedException {
        for (int looks = 0; looks < MOST_LOOKS && !users.isEmpty(); looks++) {
            Thread.sleep(looks == 0 ? Duration.ZERO : SETTLING);
            Rounds.forEach(List.copyOf(users), user -> {
                if (management.connectionsOf(user).isEmpty()) {
                    users.remove(user);
                }
            });
        }
    }

    /** A user without a row is RabbitMQ's own. */
    private boolean endsItsTopics(String user, Losses losses) {
        Login now = topics.readAfresh(user).join().login();
        return now.roles().isPresent()
                && (losses.end(user, now.rightsAs(null), dollarUsers.contains(user))
                        || (wildcardUsers.contains(user)
                                && losses.endAWildcardOf(
                                        now.rightsAs(ANY_CLIENT).subscribe()))
                        || losses.formerMembershipOf(user)
                                .filter(former -> gaveMore(former, now.rightsAs(ANY_CLIENT)))
                                .isPresent());
    }

    private boolean gaveMore(Membership former, Rights now) {
        Rights before = former.rights(broker, ANY_CLIENT).join();
        return !now.publish().cover(before.publish()) || !now.subscribe().cover(before.subscribe());
    }

    @Override
    public void close() {
        rounds.close();
    }
}

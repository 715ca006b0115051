package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import io.twinlog.broker.EndedSessions;
import io.twinlog.broker.Fate;
import io.twinlog.broker.SessionClaim;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What the plugin keeps while its broker runs. It begins anew with each start, since a stop may drop the tasks that give places back. */
final class Store implements AutoCloseable {
    final Broker broker;
    final ConnectionLogins connectionLogins;
    final SessionRules sessions;
    final SubscriptionQueues subscriptions;
    final @Nullable SharedQueues queues;
    final LocalIds ids = new LocalIds();
    final OpenExchanges exchanges;
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);
    final SessionAuditor auditor;
    final DelayedWills wills;
    final RetiredQueues retired;
    final SessionShelf shelf;
    /** Discards and retires the sessions that end or move. */
    final Thread follower = new Thread(this::followEnds, "twinlog-ended-sessions");

    private final Settings settings;
    final ActiveMQServer server;
    private final CheckedSecurityStore.Check check;
    private final VersionProbe probe;
    private final EndedSessions ended;
    private final List<Thread> threads;
    private final CompletableFuture<Boolean> activation = new CompletableFuture<>();
    private volatile boolean isActive;

    Store(Settings settings, ActiveMQServer server) {
        String name = settings.broker().orElse(server.getConfiguration().getName());
        SecurityCaches caches = new SecurityCaches(server);
        this.settings = settings;
        this.broker = Broker.of(name, settings.addresses(), settings::client)
                .tables(settings.tables())
                .ttl(settings.ttl())
                .onNewUsers(caches::forget)
                .leavesUnknownUsers(settings.otherUsers())
                .passiveUntil(activation)
                .open();
        this.exchanges = new OpenExchanges(broker);
        this.queues = settings.queues().isEmpty() ? null : new SharedQueues(server, broker, settings.queues());
        this.subscriptions = new SubscriptionQueues(server);
        this.sessions = new SessionRules(server, queues, subscriptions);
        this.connectionLogins = new ConnectionLogins(broker.logins(), caches, sessions::onNewRights);
        this.server = server;
        SessionStamps stamps = new SessionStamps(server, subscriptions);
        this.wills = new DelayedWills(server, broker, connectionLogins, stamps);
        this.check = wills.after(sessions.checkBy(connectionLogins));
        this.retired = new RetiredQueues(server, subscriptions);
        MoveTimes moves = new MoveTimes(() -> server.getStorageManager().generateID(), System::nanoTime);
        this.probe = new VersionProbe(server, broker, moves);
        this.shelf = new SessionShelf(
                server,
                ids,
                stamps,
                subscriptions,
                retired,
                moves,
                wills,
                new BroughtSessions(server, broker.sessionAudit(), ids, stamps, subscriptions, retired),
                new SessionExpiries(server));
        this.auditor = new SessionAuditor(server, broker.sessionAudit(), shelf);
        this.ended = new EndedSessions(broker, shelf);
        this.threads = List.of(
                new Thread(auditor, "twinlog-session-audit"), follower, new Thread(this::stayInTouch, "twinlog-probe"));
        for (Thread thread : threads) {
            thread.setDaemon(true);
            thread.start();
        }
    }

    private void stayInTouch() {
        try {
            auditor.awaitMqtt();
            while (true) {
                Thread.sleep(MoveTimes.PROBE_MILLIS);
                if (isActive) {
                    try {
                        auditor.stamps().noteRun();
                        probe.ask();
                    } catch (RuntimeException journalFailure) {
                        // The last answer goes on counting.
                    }
                }
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        }
    }

    private void followEnds() {
        try {
            auditor.awaitMqtt();
            ended.follow();
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        }
    }

    /** The broker is about to serve, and to join its peers. No session that ended or moved while it was down may take or give messages. */
    void beforeJoining() {
        try {
            boolean hasSessions = shelf.loadEarly();
            auditor.stamps().forgetReplaced();
            new StoredQueueSplit(server, subscriptions).run();
            subscriptions.markStored();
            retired.load(shelf.brought().queueNames());
            if (hasSessions) {
                ended.catchUp();
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        } catch (Exception failure) {
            LoggerFactory.getLogger(Store.class).warn("The stored sessions cannot be read yet", failure);
        }
    }

    /** In place of that, for a broker that was already serving when it got the plugin. */
    void onLateStart() {
        auditor.stamps().forgetReplaced();
        try {
            retired.load(shelf.brought().queueNames());
        } catch (Exception failure) {
            throw new IllegalStateException(failure);
        }
    }

    CompletableFuture<?> stamp(String clientId, @Nullable String stamp) {
        return stamp == null
                ? CompletableFuture.completedFuture(true)
                : BrokerTask.start(server, () -> auditor.stamps().put(clientId, stamp));
    }

    /** In a cluster of brokers, the client's first subscription would draw the messages of an ended session that is still there. */
    CompletableFuture<?> recordClaim(String clientId, SessionClaim claim, QueueAliases aliases) {
        wills.onReturn(clientId);
        CompletableFuture<?> recorded = claim.record(List.of());
        return server.getConfiguration().isClustered()
                ? recorded.thenCompose(onDisk -> ended.awaitDiscards(clientId, claim))
                        .thenAccept(areGone -> claim.lastCleanStart()
                                .ifPresent(last -> aliases.follow(last, !areGone || claim.hasOlderMarks())))
                : recorded;
    }

    /** Call it before a client can act. */
    void guard() {
        CheckedSecurityStore.install(server, check, connectionLogins);
    }

    /** The broker has loaded its own queues. */
    void onActive() {
        shelf.brought().load();
        shelf.expiries().load();
        probe.onStart();
        isActive = true;
        activation.complete(true);
        wills.load();
        Optional.ofNullable(queues).ifPresent(SharedQueues::onActive);
    }

    /** The plugin ends its work on a broker whose journal is still open. */
    void onInactive() {
        isActive = false;
        wills.close();
        auditor.stamps().noteStop();
    }

    boolean mayHaveOtherUsersThan(Store other) {
        return other.hasTables(settings.tables()) && !other.settings.addresses().equals(settings.addresses());
    }

    boolean hasTables(String name) {
        return settings.tables().equals(name);
    }

    /**
     * Whether a client that Twinlog has not admitted may use its ID here. It may not if Twinlog does not answer, or to resume a session
     * that its device has left, whose consumers would draw the live one's messages.
     */
    CompletableFuture<Boolean> isFree(String clientId, boolean resumes) {
        CompletableFuture<Fate> fate = resumes
                ? broker.sessionAudit()
                        .fateOf(clientId, shelf.stamps().lastOf(clientId), List.of())
                        .thenApply(judged -> shelf.fateOf(clientId, judged, false))
                : CompletableFuture.completedFuture(Fate.CURRENT);
        return broker.owner(clientId)
                .thenCombine(fate, (owner, its) -> owner.isEmpty() && its == Fate.CURRENT)
                .exceptionally(outage -> false);
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        wills.close();
        Optional.ofNullable(queues).ifPresent(SharedQueues::close);
        broker.close();
    }
}

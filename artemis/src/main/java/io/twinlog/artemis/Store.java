package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import io.twinlog.broker.EndedSessions;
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
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);
    final SessionAuditor auditor;
    final DelayedWills wills;

    private final Settings settings;
    private final ActiveMQServer server;
    private final CheckedSecurityStore.Check check;
    private final SessionShelf shelf;
    private final EndedSessions ended;
    private final List<Thread> threads;

    Store(Settings settings, ActiveMQServer server) {
        String name = settings.broker().orElse(server.getConfiguration().getName());
        SecurityCaches caches = new SecurityCaches(server);
        this.settings = settings;
        this.broker = Broker.of(name, settings.addresses(), settings::client)
                .tables(settings.tables())
                .ttl(settings.ttl())
                .onNewUsers(caches::forget)
                .leavesUnknownUsers(settings.otherUsers())
                .open();
        this.queues = settings.queues().isEmpty() ? null : new SharedQueues(server, broker, settings.queues());
        this.subscriptions = new SubscriptionQueues(server);
        this.sessions = new SessionRules(server, queues, subscriptions);
        this.connectionLogins = new ConnectionLogins(broker.logins(), caches, sessions::onNewRights);
        this.server = server;
        this.wills = new DelayedWills(server, broker, connectionLogins);
        this.check = wills.after(sessions.checkBy(connectionLogins));
        this.auditor = new SessionAuditor(server, broker.sessionAudit(), ids);
        this.shelf = new SessionShelf(server, ids, auditor.stamps(), subscriptions);
        this.ended = new EndedSessions(broker, shelf);
        this.threads = List.of(
                new Thread(auditor, "twinlog-session-audit"), new Thread(this::followEnds, "twinlog-ended-sessions"));
        for (Thread thread : threads) {
            thread.setDaemon(true);
            thread.start();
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

    /** The broker is about to join its peers, which would take the messages of the sessions that ended while it was down. */
    void beforeJoining() {
        try {
            if (server.getConfiguration().isClustered() && shelf.loadEarly()) {
                subscriptions.markStored();
                ended.catchUp();
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        } catch (Exception failure) {
            LoggerFactory.getLogger(Store.class).warn("The stored sessions cannot be read yet", failure);
        }
    }

    /** In a cluster of brokers, the client's first subscription would draw the messages of an ended session that is still there. */
    CompletableFuture<?> recordClaim(String clientId, SessionClaim claim, QueueAliases aliases) {
        wills.onReturn(clientId);
        CompletableFuture<?> recorded = claim.record(List.of(), SessionClaim.StampPlace.BESIDE);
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
        wills.load();
        Optional.ofNullable(queues).ifPresent(SharedQueues::onActive);
    }

    boolean mayHaveOtherUsersThan(Store other) {
        return other.hasTables(settings.tables()) && !other.settings.addresses().equals(settings.addresses());
    }

    boolean hasTables(String name) {
        return settings.tables().equals(name);
    }

    /** It is not, as far as the caller can know, if Twinlog does not answer. */
    CompletableFuture<Boolean> isFree(String clientId) {
        return broker.owner(clientId).handle((owner, error) -> error == null && owner.isEmpty());
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
        wills.close();
        Optional.ofNullable(queues).ifPresent(SharedQueues::close);
        broker.close();
    }
}

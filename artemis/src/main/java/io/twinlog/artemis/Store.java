package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/** What the plugin keeps while its broker runs. It begins anew with each start, since a stop may drop the tasks that give places back. */
final class Store implements AutoCloseable {
    final Broker broker;
    final ConnectionLogins connectionLogins;
    final SessionRules sessions;
    final @Nullable SharedQueues queues;
    final LocalIds ids = new LocalIds();
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);
    final SessionAuditor auditor;

    private final Settings settings;
    private final ActiveMQServer server;
    private final CheckedSecurityStore.Check check;
    private final Thread audits;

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
        this.sessions = new SessionRules(server, queues);
        this.connectionLogins = new ConnectionLogins(broker.logins(), caches, sessions::onNewRights);
        this.server = server;
        this.check = sessions.checkBy(connectionLogins);
        this.auditor = new SessionAuditor(server, broker.sessionAudit(), ids);
        this.audits = new Thread(auditor, "twinlog-session-audit");
        audits.setDaemon(true);
        audits.start();
    }

    /** Call it before a client can act. */
    void guard() {
        CheckedSecurityStore.install(server, check);
    }

    /** The broker has loaded its own queues. */
    void onActive() {
        Optional.ofNullable(queues).ifPresent(SharedQueues::onActive);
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
        audits.interrupt();
        Optional.ofNullable(queues).ifPresent(SharedQueues::close);
        broker.close();
    }
}

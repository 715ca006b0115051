package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Connector;
import io.twinlog.broker.Fate;
import io.twinlog.broker.SessionAudit;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Task;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One run of a broker, until it is killed. Beside its connections, it stamps, lists and retires its site's sessions. */
final class BrokerProcess {
    final Task task;
    final Broker broker;

    /** The connection that may use each ID's session. */
    final Map<String, ClientSocket> owners = new HashMap<>();

    /** It then takes no more messages or releases. */
    boolean isStopping;

    private final Fleet fleet;
    private final Site site;
    private final Dice dice;
    private final SessionAudit audit;
    private final List<ClientSocket> sockets = new ArrayList<>();

    /** The sessions whose fates are being read, which no connection may touch yet. */
    private final Map<String, CompletableFuture<?>> reserved = new HashMap<>();

    private @Nullable Twinlog auditedWith;
    private long nextAuditAt;

    BrokerProcess(Fleet fleet, Site site, Dice dice) {
        SimulatedClient driver = fleet.cluster.newProcess();
        this.fleet = fleet;
        this.site = site;
        this.dice = dice;
        this.task = driver.task();
        this.broker = Broker.of(site.name, fleet.cluster.firstAddresses(), Twinlog::options)
                .ttl(Fleet.TTL)
                .driver(driver)
                .open();
        this.audit = broker.sessionAudit();
        task.onDeath(() -> sockets.forEach(ClientSocket::hangUp));
        audit.followMoves(List.of(), clientId -> execute(() -> retireIfOutdated(clientId)));
        auditSoon();
    }

    void execute(Runnable work) {
        task.deliver(work);
    }

    /** A planned stop, which takes as long as the receipts need. */
    void stop(Runnable onStopped) {
        isStopping = true;
        execute(() -> {
            var _ = CompletableFuture.allOf(
                            sockets.stream().map(ClientSocket::stored).toArray(CompletableFuture<?>[]::new))
                    .thenCompose(_ -> broker.leaveReceipts())
                    .thenRun(() -> fleet.world.after(1, () -> {
                        task.kill();
                        onStopped.run();
                    }));
        });
    }

    /** False if it is dead. */
    boolean attach(ClientSocket socket) {
        return task.alive() && sockets.add(socket);
    }

    void detach(ClientSocket socket) {
        sockets.remove(socket);
        owners.remove(socket.request.clientId(), socket);
    }

    CompletableFuture<?> whenUnreserved(String clientId) {
        return reserved.getOrDefault(clientId, Connector.DONE);
    }

    private void auditSoon() {
        fleet.world.after(dice.between(10 * MILLISECOND, 500 * MILLISECOND), () -> execute(this::auditIfDue));
    }

    /** After each restore, as the connectors do, and far more often than they do otherwise. */
    private void auditIfDue() {
        Twinlog db = broker.db();
        if (db.equals(auditedWith) && fleet.world.now() < nextAuditAt) {
            auditSoon();
            return;
        }
        var _ = broker.ready()
                .thenCompose(_ -> stampOldSessions())
                .thenComposeAsync(
                        _ -> audit.runAsync(
                                new TreeSet<>(site.sessions.keySet()), this::isPresent, this::stampOf, this::execute),
                        this::execute)
                .whenComplete((_, error) -> {
                    auditedWith = error == null ? db : null;
                    nextAuditAt = fleet.world.now() + dice.spread(SECOND, 30 * SECOND);
                    auditSoon();
                });
    }

    private CompletableFuture<?> stampOldSessions() {
        List<String> unstamped = site.sessions.keySet().stream()
                .filter(id -> "".equals(stampOf(id)))
                .toList();
        return audit.stampsForAsync(unstamped, List.of())
                .thenAccept(stamps -> stamps.forEach((clientId, stamp) -> {
                    if ("".equals(stampOf(clientId))) {
                        site.sessions.get(clientId).stamp = stamp;
                    }
                }));
    }

    private boolean isPresent(String clientId) {
        return site.sessions.containsKey(clientId)
                || sockets.stream().anyMatch(socket -> socket.request.clientId().equals(clientId));
    }

    private @Nullable String stampOf(String clientId) {
        StoredSession session = site.sessions.get(clientId);
        return session == null ? null : session.stamp;
    }

    private void retireIfOutdated(String clientId) {
        StoredSession session = site.sessions.get(clientId);
        if (session == null || !session.isPresent() || owners.containsKey(clientId) || reserved.containsKey(clientId)) {
            return;
        }
        reserved.put(
                clientId,
                audit.fateOf(clientId, session.stamp, List.of())
                        .handleAsync(
                                (fate, error) -> {
                                    if (error == null && fate != Fate.CURRENT) {
                                        retire(clientId, session, fate);
                                    }
                                    return reserved.remove(clientId) != null;
                                },
                                this::execute));
    }

    private void retire(String clientId, StoredSession session, Fate fate) {
        fleet.world.trace().detail("the session of {} is {}", clientId, fate);
        fleet.oracle.onRetired(clientId, session);
        session.subscriptions.clear();
        if (fate == Fate.ENDED) {
            site.sessions.remove(clientId);
        }
    }
}

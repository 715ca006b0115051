package io.twinlog.artemis;

import io.twinlog.broker.SessionAudit;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.server.ActiveMQServer;

/** Runs a broker's {@link SessionAudit} again and again, since Artemis tells no plugin that a session has expired. */
record SessionAuditor(ActiveMQServer server, SessionAudit audit, SessionShelf shelf) implements Runnable {
    private static final long START_POLL_MILLIS = 100;

    SessionStamps stamps() {
        return shelf.stamps();
    }

    /** Until it is interrupted. */
    @Override
    public void run() {
        try {
            awaitMqtt();
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
            return;
        }
        var unused = audit.findWith(clientId -> CompletableFuture.completedFuture(clientId)
                .thenApply(asked -> Optional.ofNullable(stamps().of(asked))));
        audit.repeat(this::auditOnce);
    }

    long auditOnce() throws InterruptedException {
        shelf.brought().review();
        SessionStamps stamps = stamps();
        Map<String, MQTTSessionState> states = StoredSession.whileRunning(
                server, () -> MQTTStateManager.getInstance(server).getSessionStates());
        Set<String> lasting = states.entrySet().stream()
                .filter(state -> state.getValue().getClientSessionExpiryInterval() != 0)
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(HashSet::new));
        List<String> unstamped = lasting.stream()
                .filter(clientId -> SessionStamps.NONE.equals(stamps.of(clientId)))
                .toList();
        audit.stampsFor(unstamped).forEach(stamps::putIfAbsent);
        lasting.addAll(shelf.brought().clientIds());
        // A connection leaves its session behind, so it is looked for first.
        Predicate<String> isPresent = clientId -> shelf.ids().has(clientId) || shelf.needsRecordOf(clientId);
        long rows = audit.run(lasting, isPresent, shelf.brought()::stampOf);
        stamps.keepOnly(isPresent);
        shelf.expiries().keepOnly(isPresent);
        return rows;
    }

    /** A broker with no acceptor for MQTT has not loaded its sessions. */
    void awaitMqtt() throws InterruptedException {
        while (!server.isActive() || ArtemisSide.managersOf(server).findAny().isEmpty()) {
            Thread.sleep(START_POLL_MILLIS);
        }
    }
}

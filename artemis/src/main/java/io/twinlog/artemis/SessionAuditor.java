package io.twinlog.artemis;

import io.twinlog.broker.SessionAudit;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.slf4j.LoggerFactory;

/** Runs a broker's {@link SessionAudit} again and again, since Artemis tells no plugin that a session has expired. */
record SessionAuditor(ActiveMQServer server, SessionAudit audit, LocalIds ids) implements Runnable {
    private static final long SHORTEST_REST_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** So each broker reads under 100 rows a second on average, however many there are. */
    private static final int REST_FACTOR = 50;

    /** Until it is interrupted. */
    @Override
    public void run() {
        try {
            for (long took = 0; ; ) {
                long rest = Math.max(SHORTEST_REST_NANOS, REST_FACTOR * took);
                TimeUnit.NANOSECONDS.sleep(ThreadLocalRandom.current().nextLong(rest, 2 * rest));
                long began = System.nanoTime();
                auditOnce();
                took = System.nanoTime() - began;
            }
        } catch (InterruptedException brokerHasStopped) {
            Thread.currentThread().interrupt();
        }
    }

    void auditOnce() throws InterruptedException {
        try {
            // A broker with no acceptor for MQTT has not loaded its sessions.
            MQTTProtocolManager mqtt =
                    server.isActive() ? ArtemisSide.managersOf(server).findAny().orElse(null) : null;
            if (mqtt != null) {
                Map<String, MQTTSessionState> states = mqtt.getStateManager().getSessionStates();
                Set<String> lasting = states.entrySet().stream()
                        .filter(state -> state.getValue().getClientSessionExpiryInterval() != 0)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet());
                // A connection leaves its session behind, so it is looked for first.
                audit.run(lasting, clientId -> ids.has(clientId) || states.containsKey(clientId));
            }
        } catch (RuntimeException failure) {
            if (!Thread.currentThread().isInterrupted()) {
                LoggerFactory.getLogger(SessionAuditor.class)
                        .warn("The records of expired sessions stay for now: {}", failure.toString());
            }
        }
    }
}

package io.twinlog.artemis;

import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.activemq.artemis.core.server.ActiveMQServer;

/**
 * The expiry intervals of the sessions that have had unreleased messages of QoS 2. Artemis keeps those messages even if it does not
 * load their session. As for one that it loads, the interval begins again with the broker.
 */
final class SessionExpiries {
    private final ActiveMQServer server;
    private final JournalMap seconds;
    private final long startedAtNanos = System.nanoTime();

    SessionExpiries(ActiveMQServer server) {
        this.server = server;
        this.seconds = new JournalMap(server, "twinlog.sessions.expiries");
    }

    void load() {
        seconds.load();
    }

    /** It does not block. A write that is lost keeps the interval from before. */
    void note(String clientId) {
        StoredSession.of(server, clientId).ifPresent(session -> {
            int interval = session.state().getClientSessionExpiryInterval();
            String text = interval < 0 ? null : Integer.toString(interval);
            if (!Objects.equals(text, seconds.get(clientId))) {
                var unused = BrokerTask.start(
                        server, text == null ? () -> seconds.remove(clientId) : () -> seconds.put(clientId, text));
            }
        });
    }

    /** For an ID whose session Artemis has not loaded. */
    boolean hasExpired(String clientId) {
        String interval = seconds.get(clientId);
        return interval != null
                && System.nanoTime() - startedAtNanos >= TimeUnit.SECONDS.toNanos(Long.parseLong(interval));
    }

    /** One also stays for as long as its numbers do, which would otherwise count again. */
    void keepOnly(Predicate<String> isPresent) {
        Predicate<String> hasNumbers =
                clientId -> StoredSession.whileRunning(server, () -> StoredSession.hasExchanges(server, clientId));
        seconds.keys()
                .forEach(clientId ->
                        seconds.removeIf(clientId, isPresent.or(hasNumbers).negate()));
    }
}

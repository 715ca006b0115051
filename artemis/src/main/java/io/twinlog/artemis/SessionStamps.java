package io.twinlog.artemis;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.activemq.artemis.core.persistence.config.PersistedKeyValuePair;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/**
 * The stamp of each stored MQTT session. They are in the broker's journal, and so go wherever the sessions go, as to a backup. Use it
 * only once the broker has loaded that.
 */
final class SessionStamps {
    private static final String MAP = "twinlog.sessions";

    private final ActiveMQServer server;
    private @Nullable Map<String, String> stamps;

    SessionStamps(ActiveMQServer server) {
        this.server = server;
    }

    private synchronized Map<String, String> stamps() {
        if (stamps == null) {
            Map<String, String> loaded = new ConcurrentHashMap<>();
            Map<String, PersistedKeyValuePair> stored =
                    server.getStorageManager().getPersistedKeyValuePairs(MAP);
            // A broker without persistence gives null.
            if (stored != null) {
                stored.forEach((clientId, pair) -> loaded.put(clientId, pair.getValue()));
            }
            stamps = loaded;
        }
        return stamps;
    }

    /** A stamp outlasts a session that has expired, and then counts for nothing. */
    @Nullable
    String of(String clientId) {
        return StoredSession.of(server, clientId).isPresent() ? stamps().get(clientId) : null;
    }

    /** It blocks. The caller must be present for {@link #keepOnly}. */
    void put(String clientId, String stamp) throws Exception {
        // This waits for a removal that is under way.
        Map<String, String> known = stamps();
        server.getStorageManager().storeKeyValuePair(new PersistedKeyValuePair(MAP, clientId, stamp));
        known.put(clientId, stamp);
    }

    void keepOnly(Predicate<String> isPresent) throws Exception {
        for (String clientId : List.copyOf(stamps().keySet())) {
            synchronized (this) {
                if (!isPresent.test(clientId)) {
                    server.getStorageManager().deleteKeyValuePair(MAP, clientId);
                    stamps().remove(clientId);
                }
            }
        }
    }
}

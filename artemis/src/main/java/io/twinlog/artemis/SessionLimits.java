package io.twinlog.artemis;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.settings.impl.ResourceLimitSettings;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;

/**
 * One broker's limits on its users' sessions. Artemis counts a client only once it has a session, and by then it has displaced
 * the owner of its ID. So an MQTT client has a place kept for it while it is being admitted.
 */
final class SessionLimits {
    /** @param forATrial whether there is also room beside the connections that this one would displace */
    record Room(boolean forTheClient, boolean forATrial) {}

    private record Place(String user, String clientId) {}

    private final ActiveMQServer server;
    private final Map<RemotingConnection, Place> kept = new ConcurrentHashMap<>();
    private final Map<String, Object> turns = new ConcurrentHashMap<>();

    SessionLimits(ActiveMQServer server) {
        this.server = server;
    }

    /** Hold this monitor from {@link #keepPlace} until the trial session has closed. Users with no limit share none. */
    Object turnOf(String user) {
        return mostSessions(user) < 0 ? new Object() : turns.computeIfAbsent(user, first -> new Object());
    }

    /** Connections with one ID share a place, since only one of them stays. */
    Room keepPlace(MQTTConnection connection, String user, String clientId) {
        int most = mostSessions(user);
        if (most < 0) {
            return new Room(true, true);
        }
        List<Object> holders = holders(user);
        Set<Object> places = new HashSet<>(holders);
        places.add(clientId);
        if (places.size() > most) {
            return new Room(false, false);
        }
        kept.put(connection, new Place(user, clientId));
        return new Room(true, holders.size() < most);
    }

    /** The connection has its session, or will have none. */
    void givePlaceUp(MQTTConnection connection) {
        kept.remove(connection);
    }

    /** Whether a session of another protocol would take a place that is kept. */
    boolean keepsTheRest(String user) {
        int most = mostSessions(user);
        return most >= 0 && !kept.isEmpty() && new HashSet<>(holders(user)).size() >= most;
    }

    /** The client ID of each MQTT connection with a place or a session, and each session of another protocol. */
    private List<Object> holders(String user) {
        Map<Object, Object> holders = new HashMap<>();
        // In this order, none is missed that trades its place for a session meanwhile.
        kept.forEach((connection, place) -> {
            if (place.user.equals(user)) {
                holders.put(connection, place.clientId);
            }
        });
        for (ServerSession session : server.getSessions()) {
            if (!user.equals(session.getUsername()) && !user.equals(session.getValidatedUser())) {
                continue;
            }
            if (session.getRemotingConnection() instanceof MQTTConnection mqtt) {
                holders.put(mqtt, String.valueOf(mqtt.getClientID()));
            } else {
                holders.put(session, session);
            }
        }
        return List.copyOf(holders.values());
    }

    /** Negative if there is no limit. */
    private int mostSessions(String user) {
        ResourceLimitSettings limits =
                server.getConfiguration().getResourceLimitSettings().get(user);
        return limits == null ? -1 : limits.getMaxSessions();
    }
}

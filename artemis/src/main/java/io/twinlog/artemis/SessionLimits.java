package io.twinlog.artemis;

import java.util.HashMap;
import java.util.HashSet;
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
 * the owner of its ID. So an MQTT client has a place kept for it from before its admission.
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
        return most < 0 ? new Room(true, true) : keepPlace(connection, user, clientId, most);
    }

    /** Gives a connection that will displace nobody a place of its own, if there is one. */
    boolean keepPlaceApart(MQTTConnection connection, String madeUpId) {
        Place shared = kept.get(connection);
        return shared == null || keepPlace(connection, shared.user, madeUpId).forTheClient;
    }

    private synchronized Room keepPlace(MQTTConnection connection, String user, String clientId, int most) {
        Map<Object, Object> holders = holders(user);
        holders.remove(connection);
        Set<Object> places = new HashSet<>(holders.values());
        places.add(clientId);
        if (places.size() > most) {
            return new Room(false, false);
        }
        kept.put(connection, new Place(user, clientId));
        return new Room(true, holders.size() < most);
    }

    /** The connection was refused, or its session has closed. */
    void givePlaceUp(MQTTConnection connection) {
        kept.remove(connection);
    }

    /** Whether a session of another protocol would take a place that is kept. */
    boolean keepsTheRest(String user) {
        int most = mostSessions(user);
        return most >= 0 && !kept.isEmpty() && new HashSet<>(holders(user).values()).size() >= most;
    }

    /** The client ID of each MQTT connection with a place or a session, and each session of another protocol. */
    private Map<Object, Object> holders(String user) {
        Map<Object, Object> holders = new HashMap<>();
        kept.forEach((connection, place) -> {
            if (place.user.equals(user)) {
                holders.put(connection, place.clientId);
            }
        });
        for (ServerSession session : server.getSessions()) {
            boolean isUsers = user.equals(session.getUsername()) || user.equals(session.getValidatedUser());
            if (isUsers && !holders.containsKey(session.getRemotingConnection())) {
                holders.put(
                        session,
                        session.getRemotingConnection() instanceof MQTTConnection mqtt
                                ? String.valueOf(mqtt.getClientID())
                                : session);
            }
        }
        return holders;
    }

    /** Negative if there is no limit. */
    private int mostSessions(String user) {
        ResourceLimitSettings limits =
                server.getConfiguration().getResourceLimitSettings().get(user);
        return limits == null ? -1 : limits.getMaxSessions();
    }
}

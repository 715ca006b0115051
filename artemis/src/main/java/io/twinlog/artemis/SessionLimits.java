package io.twinlog.artemis;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import javax.security.auth.Subject;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.settings.impl.ResourceLimitSettings;
import org.apache.activemq.artemis.spi.core.security.jaas.UserPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * One broker's limits on its users' sessions. Artemis counts a client only once it has a session, and by then it has displaced
 * the owner of its ID. So an MQTT client has a place kept for it from before its admission.
 */
final class SessionLimits {
    /** @param lacking how many sessions too many a trial would make, beside the connections that this one would displace */
    record Room(boolean forTheClient, int lacking) {}

    private record Place(String user, String clientId) {}

    /** A limit from here on needs no raising, which could overflow it. */
    private static final int NEVER_REACHED = 1 << 30;

    private final ActiveMQServer server;
    private final Map<MQTTConnection, Place> kept = new ConcurrentHashMap<>();
    private final Map<String, Object> turns = new ConcurrentHashMap<>();
    private final Set<MQTTConnection> guests = ConcurrentHashMap.newKeySet();
    /** By how much each user's limit in Artemis is above the true one. */
    private final Map<String, Integer> raised = new ConcurrentHashMap<>();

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
        return most < 0 ? new Room(true, 0) : keepPlace(connection, user, clientId, most);
    }

    /**
     * For a client that has left, and is heard under a made-up ID. It still shares the place of its real one, so Artemis's own
     * limit is raised by one until it is gone. Others are held to the true limit here.
     */
    synchronized void makeRoomBeside(MQTTConnection connection) {
        Place shared = kept.get(connection);
        if (shared != null && mostSessions(shared.user) < NEVER_REACHED && guests.add(connection)) {
            raise(shared.user, 1);
        }
    }

    private synchronized void raise(String user, int by) {
        ResourceLimitSettings limits = settingsOf(user);
        if (limits != null) {
            int most = mostSessions(user);
            limits.setMaxSessions(most + raised.merge(user, by, Integer::sum));
        }
    }

    private synchronized Room keepPlace(MQTTConnection connection, String user, String clientId, int most) {
        Map<Object, Object> holders = holders(user);
        holders.remove(connection);
        Set<Object> places = new HashSet<>(holders.values());
        places.add(clientId);
        if (places.size() > most) {
            return new Room(false, 0);
        }
        kept.put(connection, new Place(user, clientId));
        return new Room(true, Math.max(0, holders.size() + 1 - most));
    }

    /** The connection was refused, or its session has closed. */
    void givePlaceUp(MQTTConnection connection) {
        Place place = kept.remove(connection);
        if (guests.remove(connection) && place != null) {
            lowerSoon(place.user, 1);
        }
    }

    /** Runs a trial with Artemis's own limit raised for it. */
    boolean withRoomFor(String user, Room room, BooleanSupplier trial) {
        if (room.lacking == 0) {
            return trial.getAsBoolean();
        }
        raise(user, room.lacking);
        try {
            return trial.getAsBoolean();
        } finally {
            lowerSoon(user, room.lacking);
        }
    }

    /** Artemis may be counting sessions for another client, and reads the limit after that. */
    private void lowerSoon(String user, int by) {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> raise(user, -by));
    }

    /** Whether a session of another protocol would take a place that is kept. A client with a certificate names no user. */
    boolean keepsTheRest(@Nullable String named, Subject client) {
        return Stream.concat(
                        Stream.ofNullable(named),
                        client.getPrincipals(UserPrincipal.class).stream().map(UserPrincipal::getName))
                .anyMatch(this::keepsTheRest);
    }

    boolean keepsTheRest(String user) {
        int most = mostSessions(user);
        boolean artemisKnowsAll = kept.isEmpty() && raised.getOrDefault(user, 0) == 0;
        return most >= 0 && !artemisKnowsAll && new HashSet<>(holders(user).values()).size() >= most;
    }

    /** The client ID of each MQTT connection with a place or a session, and each session of another protocol. */
    private Map<Object, Object> holders(String user) {
        Map<Object, Object> holders = new HashMap<>();
        kept.forEach((connection, place) -> {
            // Its client may have seen it close already, and any session that it still has is counted below.
            if (place.user.equals(user) && !ArtemisSide.isDestroyed(connection)) {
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
        ResourceLimitSettings limits = settingsOf(user);
        if (limits == null) {
            return -1;
        }
        synchronized (this) {
            return limits.getMaxSessions() - raised.getOrDefault(user, 0);
        }
    }

    private @Nullable ResourceLimitSettings settingsOf(String user) {
        return server.getConfiguration().getResourceLimitSettings().get(user);
    }
}

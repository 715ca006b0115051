package io.twinlog.artemis;

import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
    /** For each user with a limit. Only a refusal goes through its holders, so that a CONNECT takes constant time. */
    private final Map<String, Places> counted = new ConcurrentHashMap<>();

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
        Places places = placesOf(user);
        if (places.takenWith(clientId) > most) {
            places.takeFromAll(SessionLimits::isGone);
            if (places.takenWith(clientId) > most) {
                return new Room(false, 0);
            }
        }
        kept.put(connection, new Place(user, clientId));
        places.give(clientId, connection);
        return new Room(true, Math.max(0, places.holders() - most));
    }

    /** The connection was refused, or its session has closed. */
    void givePlaceUp(MQTTConnection connection) {
        Place place = kept.remove(connection);
        if (place != null) {
            synchronized (this) {
                placesOf(place.user).takeFrom(connection);
            }
        }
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
        return most >= 0 && !artemisKnowsAll && isFull(user, most);
    }

    private synchronized boolean isFull(String user, int most) {
        Places places = placesOf(user);
        if (places.taken() >= most) {
            places.takeFromAll(SessionLimits::isGone);
        }
        return places.taken() >= most;
    }

    /** A connection's session holds its place from now on. */
    void onOpened(ServerSession session) {
        forEachUserOf(session, places -> add(session, places));
    }

    private void add(ServerSession session, Places places) {
        if (session.getRemotingConnection() instanceof MQTTConnection mqtt) {
            Place place = kept.get(mqtt);
            places.takeFrom(mqtt);
            places.give(place != null ? place.clientId : String.valueOf(mqtt.getClientID()), session);
        } else {
            places.give(session, session);
        }
    }

    /** After a trial, the connection holds its place again. */
    void onClosed(ServerSession session) {
        forEachUserOf(session, places -> places.takeFrom(session));
        if (session.getRemotingConnection() instanceof MQTTConnection mqtt && kept.containsKey(mqtt)) {
            synchronized (this) {
                Optional.ofNullable(kept.get(mqtt))
                        .ifPresent(place -> placesOf(place.user).give(place.clientId, mqtt));
            }
        }
    }

    private void forEachUserOf(ServerSession session, Consumer<Places> change) {
        usersOf(session).map(counted::get).filter(Objects::nonNull).forEach(places -> {
            synchronized (this) {
                change.accept(places);
            }
        });
    }

    /** Artemis counts a session under both names. */
    private static Stream<String> usersOf(ServerSession session) {
        return Stream.of(session.getUsername(), session.getValidatedUser())
                .filter(Objects::nonNull)
                .distinct();
    }

    /** The caller holds this object's lock. */
    private Places placesOf(String user) {
        Places places = counted.get(user);
        if (places == null) {
            places = new Places();
            counted.put(user, places);
            for (ServerSession session : server.getSessions()) {
                if (usersOf(session).anyMatch(user::equals)) {
                    add(session, places);
                }
            }
        }
        return places;
    }

    /** A client may have seen its connection close before the plugin has heard. */
    private static boolean isGone(Object holder) {
        return holder instanceof MQTTConnection mqtt
                ? ArtemisSide.isDestroyed(mqtt)
                : ((ServerSession) holder).isClosed();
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

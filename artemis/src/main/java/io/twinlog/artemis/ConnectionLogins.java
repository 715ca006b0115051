package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.policy.Rights;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of Artemis's connections a {@link Login} of its own.
 *
 * <p>Passing the login module proves little. Artemis may answer from its cache instead. It also logs each user in again every few
 * seconds, and drops the connections if that fails, so a password that is in use passes with no read. A connection is therefore
 * checked as soon as Artemis has accepted it, whether or not a session follows, and its sessions wait for that check.
 */
final class ConnectionLogins {
    /** It leaves a client the time to ask for a session, and to hear why it gets none. */
    private static final Executor AFTER_A_REFUSAL = CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS);

    private static final Executor AFTER_A_WILLS_TURN = CompletableFuture.delayedExecutor(10, TimeUnit.SECONDS);

    private static final AttributeKey<OfMqtt> OF_MQTT = AttributeKey.valueOf(ConnectionLogins.class, "login");

    private record OfMqtt(ConnectionLogins broker, Login login) {}

    private final Logins logins;
    private final BlockingLogins blocking;
    private final SecurityCaches caches;
    private final Consumer<Login> onNewRights;
    /** Each connection keeps its own alive, as a listener. */
    private final Cache<RemotingConnection, Tracked> ofOtherProtocols =
            Caffeine.newBuilder().weakKeys().weakValues().build();

    /** For each ended login whose will is about to be sent, one that is followed in its place. */
    private final Map<Login, Login> followedAgain = new ConcurrentHashMap<>();

    ConnectionLogins(Logins logins, SecurityCaches caches, Consumer<Login> onNewRights) {
        this.onNewRights = onNewRights;
        this.logins = logins;
        this.blocking = new BlockingLogins(logins);
        this.caches = caches;
    }

    /** An MQTT connection's login is opened and ended by its {@link Turnstile}. */
    void note(Channel socket, Login login) {
        socket.attr(OF_MQTT).set(new OfMqtt(this, login));
    }

    private @Nullable Login ofMqtt(@Nullable RemotingConnection connection) {
        OfMqtt noted = connection instanceof MQTTConnection mqtt
                        && mqtt.getTransportConnection() instanceof NettyConnection netty
                ? netty.getNettyChannel().attr(OF_MQTT).get()
                : null;
        return noted != null && equals(noted.broker) ? noted.login : null;
    }

    /** Whether it is one of this broker's. */
    boolean knows(@Nullable RemotingConnection connection) {
        return ofMqtt(connection) != null || (connection != null && ofOtherProtocols.getIfPresent(connection) != null);
    }

    void track(RemotingConnection ofAnotherProtocol) {
        Tracked tracked = new Tracked(ofAnotherProtocol);
        ofOtherProtocols.put(ofAnotherProtocol, tracked);
        ofAnotherProtocol.addAuthenticationListener(tracked::onAuthenticated);
        ofAnotherProtocol.addCloseListener(tracked::onClosed);
    }

    /** For the login module. Only a connection that has a check of its own may go by a password that is in use. */
    Optional<Set<String>> roles(String user, String password, @Nullable RemotingConnection connection)
            throws TimeoutException {
        Login mqtt = ofMqtt(connection);
        if (mqtt != null && mqtt.isExternal()) {
            return Optional.empty();
        }
        Optional<Set<String>> inUse = knows(connection) ? logins.rolesInUse(user, password) : Optional.empty();
        Login again = mqtt == null ? null : acceptedAgain(mqtt);
        inUse = again == null ? inUse : again.roles();
        try {
            return inUse.isPresent() ? inUse : blocking.check(user, password);
        } catch (TimeoutException outage) {
            // A will may be due long after its connection has closed.
            return Optional.of(Optional.ofNullable(mqtt).flatMap(Login::roles).orElseThrow(() -> outage));
        }
    }

    /** Checks the user of a will that is due, and follows it for a while, so that the will need not wait when its turn comes. */
    void prepareForWill(@Nullable RemotingConnection closed) {
        Login ended = ofMqtt(closed);
        if (ended == null || !ended.hasEnded() || ended.roles().isEmpty() || followedAgain.containsKey(ended)) {
            return;
        }
        Login again = logins.followAgain(ended);
        followedAgain.put(ended, again);
        AFTER_A_WILLS_TURN.execute(() -> {
            followedAgain.remove(ended, again);
            logins.end(again);
        });
    }

    /** Null unless its user is known to accept it still. */
    private @Nullable Login acceptedAgain(Login ended) {
        Login again = followedAgain.get(ended);
        return again != null && again.verdict().isDone() && again.roles().isPresent() ? again : null;
    }

    /** It waits for Twinlog only for a will that is due after its login has ended. In an outage the last rights stand. */
    Rights rightsNow(Login login) {
        if (!login.hasEnded() || login.roles().isEmpty()) {
            return login.rights();
        }
        Login prepared = acceptedAgain(login);
        if (prepared != null) {
            return prepared.rights();
        }
        Login again = logins.followAgain(login);
        try {
            return blocking.await(again).isPresent() ? again.rights() : Rights.NONE;
        } catch (TimeoutException late) {
            // If the row was read, only the check of a new hash is late, and Artemis will try the will again.
            return again.isSlowToCheck()
                            .handle((isSlow, outage) -> outage == null)
                            .getNow(false)
                    ? again.rights()
                    : login.rights();
        } finally {
            logins.end(again);
        }
    }

    /** The login that a session of this user goes by. */
    Optional<Login> loginOf(RemotingConnection connection, @Nullable String user) {
        return Optional.ofNullable(ofMqtt(connection))
                .or(() -> Optional.ofNullable(ofOtherProtocols.getIfPresent(connection))
                        .flatMap(tracked -> tracked.loginOf(user)));
    }

    /** Artemis has accepted a login, perhaps from its cache. */
    void confirm(@Nullable RemotingConnection connection, @Nullable String user) throws ActiveMQSecurityException {
        if (connection != null && ofOtherProtocols.getIfPresent(connection) != null) {
            Credentials given = accepted(connection)
                    .filter(last -> last.user().equals(user))
                    .orElse(null);
            if (given != null) {
                var unused = awaitCheck(connection, given);
            }
        }
    }

    void beforeSession(RemotingConnection connection, @Nullable String user) throws ActiveMQSecurityException {
        Credentials given =
                accepted(connection).filter(last -> last.user().equals(user)).orElse(null);
        if (given == null) {
            Optional.ofNullable(ofOtherProtocols.getIfPresent(connection)).ifPresent(Tracked::onOtherUser);
            Login mqtt = ofMqtt(connection);
            if (mqtt != null && mqtt.roles().isPresent()) {
                // Artemis may remember another module's roles, from before the user had a row.
                Credentials.in(connection.getSubject()).forEach(old -> caches.forget(Set.of(old.user())));
            }
            return;
        }
        Optional<Set<String>> roles = connection instanceof MQTTConnection
                ? logins.rolesInUse(given.user(), given.password())
                : Optional.of(awaitCheck(connection, given));
        if (!roles.equals(given.roles())) {
            // Artemis can store a subject just after the change that should have removed it.
            caches.forget(Set.of(given.user()));
        }
    }

    private Set<String> awaitCheck(RemotingConnection connection, Credentials given) throws ActiveMQSecurityException {
        Tracked tracked = ofOtherProtocols.getIfPresent(connection);
        try {
            return (tracked == null
                            ? blocking.check(given.user(), given.password())
                            : blocking.await(tracked.loginFor(given)))
                    .orElseThrow(() -> new ActiveMQSecurityException("the user or the password is wrong"));
        } catch (TimeoutException outage) {
            throw new ActiveMQSecurityException(outage.getMessage());
        }
    }

    /** Those with which the connection last logged in, if it did so as a user of this broker's table. */
    private Optional<Credentials> accepted(RemotingConnection connection) {
        return Credentials.in(connection.getSubject()).stream()
                .filter(given -> given.roles().isPresent() && equals(given.checkedBy()))
                .findAny();
    }

    /** A connection of another protocol than MQTT. One of CORE may have sessions of several users. */
    private final class Tracked implements Login.Listener {
        private final RemotingConnection connection;
        private final Map<List<String>, Login> own = new HashMap<>(2);
        private final Map<List<String>, Login> dormant = new HashMap<>(2);
        private boolean closed;
        /** Set once it has logged in as a user that is not in the table, by another module. */
        private boolean hasOtherUser;

        Tracked(RemotingConnection connection) {
            this.connection = connection;
        }

        void onAuthenticated() {
            accepted(connection).ifPresentOrElse(this::loginFor, this::onOtherUser);
        }

        /** Artemis logs it in again and again, so it gets a row's roles as soon as one accepts its password. */
        synchronized void onOtherUser() {
            hasOtherUser = true;
            for (Credentials given : Credentials.in(connection.getSubject())) {
                if (!closed && given.roles().isEmpty() && ConnectionLogins.this.equals(given.checkedBy())) {
                    dormant.computeIfAbsent(
                            keyOf(given),
                            first -> logins.openDormant(
                                    given.user(), given.password().getBytes(UTF_8), this));
                }
            }
        }

        synchronized Login loginFor(Credentials given) {
            Login known = own.get(keyOf(given));
            if (known != null && !hasFailed(known)) {
                return known;
            }
            Login login = logins.open(given.user(), given.password().getBytes(UTF_8), null, this);
            own.put(keyOf(given), login);
            var unused = login.verdict().whenComplete((verdict, error) -> {
                if (verdict != Login.Verdict.ACCEPTED) {
                    AFTER_A_REFUSAL.execute(this::closeUnlessLoggedIn);
                }
            });
            if (closed) {
                onClosed();
            }
            return login;
        }

        /** A second user that is refused, as in an outage, does not cost the first its connection. */
        private synchronized void closeUnlessLoggedIn() {
            boolean hasLogin =
                    own.values().stream().anyMatch(login -> login.roles().isPresent());
            if (!closed && !hasLogin && !hasOtherUser) {
                onRevoked();
            }
        }

        /** One that a row has accepted comes first. */
        synchronized Optional<Login> loginOf(@Nullable String user) {
            return Stream.concat(dormant.entrySet().stream(), own.entrySet().stream())
                    .filter(entry -> entry.getKey().get(0).equals(user))
                    .map(Map.Entry::getValue)
                    .min(Comparator.comparing(login -> login.roles().isEmpty()));
        }

        @Override
        public synchronized void onChanged() {
            own.values().forEach(onNewRights);
            dormant.values().forEach(onNewRights);
        }

        @Override
        public void onRevoked() {
            var unused = CompletableFuture.runAsync(() -> connection.fail(
                    new ActiveMQSecurityException("its user no longer has this password or these roles")));
        }

        /** A thread that waits for a verdict still gets it. */
        synchronized void onClosed() {
            closed = true;
            dormant.values().forEach(logins::end);
            for (Login login : own.values()) {
                var unused = login.verdict().whenComplete((verdict, error) -> logins.end(login));
            }
        }

        private static boolean hasFailed(Login login) {
            return login.verdict().isDone() && login.roles().isEmpty();
        }

        private static List<String> keyOf(Credentials given) {
            return List.of(given.user(), given.password());
        }
    }
}

package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ICoreMessage;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.SecurityAuth;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/** Holds each of a broker's sessions, whatever its protocol, to its login's permissions and to the owners of exclusive queues. */
final class SessionRules {
    private final ActiveMQServer server;
    private final Permissions permissions;
    private final @Nullable SharedQueues queues;
    private final SubscriptionQueues subscriptions;
    private final Map<ServerSession, Login> logins = new ConcurrentHashMap<>();
    private final Map<Login, Set<ServerSession>> sessions = new ConcurrentHashMap<>();

    SessionRules(ActiveMQServer server, @Nullable SharedQueues queues, SubscriptionQueues subscriptions) {
        this.subscriptions = subscriptions;
        this.server = server;
        this.permissions = new Permissions(server);
        this.queues = queues;
    }

    /** @param login null if Twinlog had no part in it */
    void onOpened(ServerSession session, @Nullable Login login) {
        if (login != null) {
            logins.put(session, login);
            sessions.merge(
                    login,
                    Set.of(session),
                    (older, one) -> Stream.concat(older.stream(), one.stream()).collect(Collectors.toSet()));
        }
    }

    /** Some protocols ask in the name of a connection, and a will is sent by a session that has closed. */
    CheckedSecurityStore.Check checkBy(ConnectionLogins connections) {
        return (client, action, address, queue) -> {
            Login login = client instanceof ServerSession session ? logins.get(session) : null;
            if (login == null && client.getRemotingConnection() != null) {
                login = connections
                        .loginOf(client.getRemotingConnection(), client.getUsername())
                        .orElse(null);
            }
            Rights rights = login == null ? null : connections.rightsNow(login);
            require(client, rights, action, withoutPrefix(address, action, client, login), queue);
            if (action == CheckType.DELETE_ADDRESS) {
                for (Queue doomed : permissions.queuesOn(address)) {
                    require(client, rights, CheckType.DELETE_DURABLE_QUEUE, address, doomed.getName());
                    if (queues != null) {
                        queues.ownIfExclusive(doomed, client);
                    }
                }
            }
        };
    }

    /** A link of AMQP is checked with its acceptor's prefix. Its session checks each message without. */
    private SimpleString withoutPrefix(
            SimpleString address, CheckType action, SecurityAuth client, @Nullable Login login) {
        return login == null || action != CheckType.SEND || client instanceof ServerSession
                ? address
                : sessions.getOrDefault(login, Set.of()).stream()
                        .findAny()
                        .map(session -> session.removePrefix(address))
                        .orElse(address);
    }

    /** @param rights null if Twinlog had no part in the login */
    private void require(
            SecurityAuth client,
            @Nullable Rights rights,
            CheckType action,
            SimpleString address,
            @Nullable SimpleString queue)
            throws ActiveMQException {
        if (rights != null) {
            permissions.require(client.getRemotingConnection(), rights, action, address, queue);
        }
        if (queue != null && client.getRemotingConnection() instanceof MQTTConnection mqtt) {
            if (action == CheckType.CONSUME) {
                subscriptions.beforeConsumer(mqtt, queue);
            } else if (action == CheckType.CREATE_DURABLE_QUEUE || action == CheckType.CREATE_NON_DURABLE_QUEUE) {
                subscriptions.onMayCreate(mqtt, queue);
            }
        }
        if (queues != null && queue != null) {
            queues.onAllowed(client, action, queue);
        }
    }

    void onClosed(ServerSession session) {
        Login login = logins.remove(session);
        if (login != null) {
            sessions.computeIfPresent(
                    login,
                    (same, all) -> all.size() == 1
                            ? null
                            : all.stream()
                                    .filter(other -> !other.equals(session))
                                    .collect(Collectors.toSet()));
        }
    }

    void onNewRights(Login login) {
        if (!login.rights().subscribe().equals(Rights.Topics.ALL)) {
            sessions.getOrDefault(login, Set.of())
                    .forEach(session -> permissions.endForbiddenSubscriptions(login, session));
        }
    }

    /** Its rights may have changed since they were checked. */
    void onNewConsumer(ServerConsumer consumer) {
        loginOf(consumer)
                .filter(login -> !permissions.allows(login.rights(), consumer))
                .ifPresent(this::onNewRights);
    }

    /**
     * Three kinds of message get past the check of the queue's address. Artemis copies a filter's retained messages to any queue with
     * the subscription's name, its own wildcards also match a first level that begins with {@code $}, and it cuts topics at {@code ::}.
     */
    boolean mayDeliver(ServerConsumer consumer, Message message) {
        boolean isRetained = message instanceof ICoreMessage
                && message.containsProperty(MQTTUtil.MQTT_MESSAGE_RETAIN_INITIAL_DISTRIBUTION_KEY);
        SimpleString address = message.getAddressSimpleString();
        return address == null
                || !(isRetained || address.startsWith('$') || CompositeAddress.isFullyQualified(address))
                || loginOf(consumer)
                        .map(login -> permissions.mayReceive(login.rights(), message, isRetained))
                        .orElse(true);
    }

    private Optional<Login> loginOf(ServerConsumer consumer) {
        return Optional.ofNullable(server.getSessionByID(consumer.getSessionID()))
                .map(logins::get);
    }
}

package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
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
import org.jspecify.annotations.Nullable;

/** Holds each of a broker's sessions, whatever its protocol, to its login's permissions and to the owners of exclusive queues. */
final class SessionRules {
    private final ActiveMQServer server;
    private final Permissions permissions;
    private final @Nullable SharedQueues queues;
    private final Map<ServerSession, Login> logins = new ConcurrentHashMap<>();
    private final Map<Login, Set<ServerSession>> sessions = new ConcurrentHashMap<>();

    SessionRules(ActiveMQServer server, @Nullable SharedQueues queues) {
        this.server = server;
        this.permissions = new Permissions(server);
        this.queues = queues;
    }

    /** @param login null if Twinlog had no part in it */
    void onOpened(ServerSession session, @Nullable Login login, Function<Login, Rights> rightsNow) {
        if (login != null) {
            logins.put(session, login);
            sessions.merge(
                    login,
                    Set.of(session),
                    (older, one) -> Stream.concat(older.stream(), one.stream()).collect(Collectors.toSet()));
        }
        SessionChecks.add(session, server.getSecurityStore(), (action, address, queue) -> {
            if (login != null) {
                Rights rights = rightsNow.apply(login);
                permissions.require(rights, action, address, queue);
                if (queue != null && session.getRemotingConnection() instanceof MQTTConnection mqtt) {
                    if (action == CheckType.SEND) {
                        permissions.requireQueueOnAddress(rights, address, queue);
                    } else if (action == CheckType.CONSUME) {
                        permissions.requireOwnQueue(mqtt, queue);
                    }
                }
            }
            if (queues != null && queue != null) {
                queues.onAllowed(session, action, queue);
            }
        });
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
     * Two kinds of message get past the check of the queue's address. Artemis copies a filter's retained messages to any queue with
     * the subscription's name, and its own wildcards also match a first level that begins with {@code $}.
     */
    boolean mayDeliver(ServerConsumer consumer, Message message) {
        boolean isRetained = message instanceof ICoreMessage
                && message.containsProperty(MQTTUtil.MQTT_MESSAGE_RETAIN_INITIAL_DISTRIBUTION_KEY);
        SimpleString address = message.getAddressSimpleString();
        return address == null
                || !(isRetained || address.startsWith('$'))
                || loginOf(consumer)
                        .map(login -> permissions.mayReceive(login.rights(), message))
                        .orElse(true);
    }

    private Optional<Login> loginOf(ServerConsumer consumer) {
        return Optional.ofNullable(server.getSessionByID(consumer.getSessionID()))
                .map(logins::get);
    }

    /** Artemis checks this right apart from the session. */
    void beforeDestroy(Queue queue, @Nullable SecurityAuth asker) throws ActiveMQException {
        Login login = asker instanceof ServerSession session ? logins.get(session) : null;
        // An MQTT client can delete only the queues of its own subscriptions.
        if (login != null && asker != null && !(asker.getRemotingConnection() instanceof MQTTConnection)) {
            permissions.require(login.rights(), CheckType.DELETE_DURABLE_QUEUE, queue.getAddress(), queue.getName());
        }
        if (queues != null) {
            queues.beforeDestroy(queue, asker);
        }
    }
}

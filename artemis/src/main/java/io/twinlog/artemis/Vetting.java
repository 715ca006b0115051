package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.twinlog.broker.Login;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.client.ActiveMQClient;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSession;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionCallback;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyServerConnection;
import org.apache.activemq.artemis.core.remoting.impl.netty.TransportConstants;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.routing.ConnectionRouter;
import org.apache.activemq.artemis.core.server.routing.targets.TargetResult;
import org.apache.activemq.artemis.spi.core.remoting.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks every part of a broker that may turn a client away: its login modules, limits, router and other plugins. Artemis itself
 * asks most of them only after it has closed the connection that has the ID. This blocks.
 */
record Vetting(
        ActiveMQServer server,
        SessionLimits limits,
        MQTTProtocolManager manager,
        MQTTConnection connection,
        MQTTSession session,
        Login login) {
    private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);

    /** The CONNACK that turns the client away, if any of them would. */
    Optional<MqttMessage> objection(MqttConnectPayload client, boolean speaksMqtt5) {
        Optional<MqttMessage> refusal = Optional.of(Refusal.BY_ARTEMIS.answer(speaksMqtt5));
        connection.setClientID(client.clientIdentifier());
        try {
            boolean isExternal = login.isExternal();
            String user = isExternal ? logInByAnotherModule(client) : logIn(client);
            if (isExternal && user == null) {
                return Optional.of(Refusal.BAD_USER.answer(speaksMqtt5));
            }
            synchronized (limits.turnOf(client.userName())) {
                SessionLimits.Room room = limits.keepPlace(connection, client.userName(), client.clientIdentifier());
                if (!room.forTheClient()) {
                    return refusal;
                }
                Optional<MqttMessage> routed = route(client, user, speaksMqtt5);
                boolean isRefused = routed.isEmpty()
                        && hasOtherPlugins()
                        && limits.withRoomFor(client.userName(), room, () -> pluginsRefuse(client, user));
                if (isRefused || routed.isPresent()) {
                    limits.givePlaceUp(connection);
                }
                return isRefused ? refusal : routed;
            }
        } catch (ActiveMQSecurityException denied) {
            return refusal;
        } catch (Exception e) {
            throw new IllegalStateException(e);
        } finally {
            // Or its close would discard the session of the ID's owner.
            connection.setClientID(null);
        }
    }

    /** Gives the name that Artemis knows the user by, which it has only if its security is on. */
    private @Nullable String logIn(MqttConnectPayload client) throws Exception {
        try {
            return validate(client);
        } catch (ActiveMQSecurityException denied) {
            // Even if none is left, another client may just have removed the denial that this one met.
            new SecurityCaches(server).forgetDenials();
            return validate(client);
        }
    }

    /** For a user that Twinlog does not know. Null unless some module has checked and accepted it. */
    private @Nullable String logInByAnotherModule(MqttConnectPayload client) throws Exception {
        try {
            String user = logIn(client);
            if (Credentials.in(connection.getSubject()).stream()
                    .allMatch(given -> given.roles().isEmpty())) {
                return user;
            }
            // Artemis remembers it from before its row was deleted.
            new SecurityCaches(server).forget(Set.of(client.userName()));
            return validate(client);
        } catch (ActiveMQSecurityException denied) {
            return null;
        }
    }

    private @Nullable String validate(MqttConnectPayload client) throws Exception {
        return server.validateUser(client.userName(), password(client), connection, manager.getSecurityDomain());
    }

    private static String password(MqttConnectPayload client) {
        return new String(client.passwordInBytes(), UTF_8);
    }

    private Optional<MqttMessage> route(MqttConnectPayload client, @Nullable String user, boolean speaksMqtt5) {
        Connection transport = connection.getTransportConnection();
        if (transport.getRouter() == null) {
            return Optional.empty();
        }
        ConnectionRouter router = server.getConnectionRouterManager().getRouter(transport.getRouter());
        TargetResult result = router == null
                ? TargetResult.REFUSED_UNAVAILABLE_RESULT
                : router.getTarget(transport, client.clientIdentifier(), user != null ? user : client.userName());
        if (result.getStatus() != TargetResult.Status.OK) {
            boolean isOthers = result.getStatus() == TargetResult.Status.REFUSED_USE_ANOTHER;
            return Optional.of((isOthers ? Refusal.ELSEWHERE : Refusal.UNAVAILABLE).answer(speaksMqtt5));
        } else if (!result.getTarget().isLocal()) {
            Map<String, Object> target = result.getTarget().getConnector().getParams();
            String address = target.getOrDefault(TransportConstants.HOST_PROP_NAME, TransportConstants.DEFAULT_HOST)
                    + ":" + target.getOrDefault(TransportConstants.PORT_PROP_NAME, TransportConstants.DEFAULT_PORT);
            return Optional.of(Refusal.redirect(address, speaksMqtt5));
        }
        // A router that takes turns would give another answer if Artemis asked again.
        PrivateFields.replace(PrivateFields.toReplace(NettyServerConnection.class, "router"), transport, null);
        return Optional.empty();
    }

    private boolean hasOtherPlugins() {
        return !server.getBrokerSessionPlugins().stream().allMatch(TwinlogPlugin.class::isInstance);
    }

    /** Plugins judge a client as its session is made, so they are shown one that is closed at once. */
    private boolean pluginsRefuse(MqttConnectPayload client, @Nullable String user) {

        try {
            server.createSession(
                            UUID.randomUUID().toString(),
                            client.userName(),
                            password(client),
                            ActiveMQClient.DEFAULT_MIN_LARGE_MESSAGE_SIZE,
                            connection,
                            false,
                            false,
                            false,
                            false,
                            null,
                            new MQTTSessionCallback(session, connection, 0),
                            false,
                            server.newOperationContext(),
                            manager.getPrefixes(),
                            manager.getSecurityDomain(),
                            user,
                            false)
                    .close(false);
            // A plugin may also turn a client away by destroying its connection.
            return ArtemisSide.isDestroyed(connection);
        } catch (Exception refusal) {
            LOG.warn("Another plugin refused the client {}: {}", client.clientIdentifier(), refusal.toString());
            return true;
        }
    }
}

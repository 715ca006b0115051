package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.twinlog.broker.Request;
import java.util.Optional;
import java.util.UUID;

/** Reads and rewrites CONNECT packets. */
final class Connects {
    private Connects() {}

    static boolean isMqtt5(MqttConnectMessage connect) {
        return connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
    }

    /** Whether its session may have begun before this connection, or go on after it. */
    static boolean sessionLasts(MqttConnectMessage connect) {
        return !connect.variableHeader().isCleanSession() || sessionGoesOn(connect);
    }

    /** Whether its session goes on after this connection. */
    static boolean sessionGoesOn(MqttConnectMessage connect) {
        var expiry =
                connect.variableHeader().properties().getProperty(MqttPropertyType.SESSION_EXPIRY_INTERVAL.value());
        return isMqtt5(connect)
                ? expiry != null && !expiry.value().equals(0)
                : !connect.variableHeader().isCleanSession();
    }

    static Request request(MqttConnectMessage connect, String address, boolean takesOver) {
        MqttConnectPayload client = connect.payload();
        return new Request(
                client.clientIdentifier(),
                client.userName(),
                client.passwordInBytes(),
                address,
                takesOver,
                connect.variableHeader().isCleanSession(),
                sessionGoesOn(connect));
    }

    /** What the packet alone shows that the plugin or Artemis would refuse. */
    static Optional<Refusal> flaw(MqttConnectMessage connect) {
        MqttConnectPayload client = connect.payload();
        if (client.userName() == null || client.passwordInBytes() == null) {
            return Optional.of(Refusal.BAD_USER);
        } else if (client.clientIdentifier().isEmpty()
                && !connect.variableHeader().isCleanSession()) {
            return Optional.of(Refusal.BAD_ID);
        }
        return Optional.ofNullable(connect.variableHeader()
                        .properties()
                        .getProperty(MqttPropertyType.AUTHENTICATION_METHOD.value()))
                .map(method -> Refusal.BAD_METHOD);
    }

    static MqttConnectMessage withNewId(MqttConnectMessage connect) {
        MqttConnectPayload client = connect.payload();
        return new MqttConnectMessage(
                connect.fixedHeader(),
                connect.variableHeader(),
                new MqttConnectPayload(
                        UUID.randomUUID().toString(),
                        client.willProperties(),
                        client.willTopic(),
                        client.willMessageInBytes(),
                        client.userName(),
                        client.passwordInBytes()));
    }

    /** The same user with a new ID, no will and no session to keep. */
    static MqttConnectMessage asAStranger(MqttConnectMessage connect) {
        return MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.fromProtocolNameAndLevel(
                        connect.variableHeader().name(),
                        (byte) connect.variableHeader().version()))
                .clientId(UUID.randomUUID().toString())
                .cleanSession(true)
                .username(connect.payload().userName())
                .password(connect.payload().passwordInBytes())
                .build();
    }
}

package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttConnectVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnectBuilder;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttQoS;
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
        return isMqtt5(connect)
                ? isSet(connect.variableHeader().properties(), MqttPropertyType.SESSION_EXPIRY_INTERVAL)
                : !connect.variableHeader().isCleanSession();
    }

    static boolean hasDelayedWill(MqttConnectMessage connect) {
        return connect.variableHeader().isWillFlag()
                && isSet(connect.payload().willProperties(), MqttPropertyType.WILL_DELAY_INTERVAL);
    }

    private static boolean isSet(MqttProperties properties, MqttPropertyType interval) {
        var seconds = properties.getProperty(interval.value());
        return seconds != null && !seconds.value().equals(0);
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

    /** The same client with a clean start, and a session that ends with it. A delayed will is left out, since that end makes it due. */
    static MqttConnectMessage withNoSession(MqttConnectMessage connect) {
        MqttConnectVariableHeader flags = connect.variableHeader();
        MqttConnectPayload client = connect.payload();
        ConnectBuilder brief = cleanStartOfItsUser(connect).clientId(client.clientIdentifier());
        if (flags.isWillFlag() && !hasDelayedWill(connect)) {
            brief.willFlag(true)
                    .willTopic(client.willTopic())
                    .willMessage(client.willMessageInBytes())
                    .willQoS(MqttQoS.valueOf(flags.willQos()))
                    .willRetain(flags.isWillRetain())
                    .willProperties(client.willProperties());
        }
        return brief.build();
    }

    /** The same user with a new ID, no will and no session to keep. */
    static MqttConnectMessage asAStranger(MqttConnectMessage connect) {
        return cleanStartOfItsUser(connect)
                .clientId(UUID.randomUUID().toString())
                .build();
    }

    private static ConnectBuilder cleanStartOfItsUser(MqttConnectMessage connect) {
        return MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.fromProtocolNameAndLevel(
                        connect.variableHeader().name(),
                        (byte) connect.variableHeader().version()))
                .cleanSession(true)
                .username(connect.payload().userName())
                .password(connect.payload().passwordInBytes());
    }
}

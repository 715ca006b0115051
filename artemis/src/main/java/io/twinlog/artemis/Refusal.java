package io.twinlog.artemis;

import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_BANNED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_NOT_AUTHORIZED_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_QUOTA_EXCEEDED;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5;
import static io.netty.handler.codec.mqtt.MqttConnectReturnCode.CONNECTION_REFUSED_USE_ANOTHER_SERVER;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.twinlog.broker.Denied;
import io.twinlog.client.TwinlogException;

/** Why a CONNECT is refused, with its codes in MQTT 3 and 5. */
enum Refusal {
    BAD_USER(CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD, CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD),
    BAD_ID(CONNECTION_REFUSED_IDENTIFIER_REJECTED, CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID),
    BAD_METHOD(CONNECTION_REFUSED_NOT_AUTHORIZED, CONNECTION_REFUSED_BAD_AUTHENTICATION_METHOD),
    BY_ARTEMIS(CONNECTION_REFUSED_NOT_AUTHORIZED, CONNECTION_REFUSED_NOT_AUTHORIZED_5),
    OVER_LIMIT(CONNECTION_REFUSED_NOT_AUTHORIZED, CONNECTION_REFUSED_QUOTA_EXCEEDED),
    BANNED(CONNECTION_REFUSED_NOT_AUTHORIZED, CONNECTION_REFUSED_BANNED),
    ELSEWHERE(CONNECTION_REFUSED_SERVER_UNAVAILABLE, CONNECTION_REFUSED_USE_ANOTHER_SERVER),
    UNAVAILABLE(CONNECTION_REFUSED_SERVER_UNAVAILABLE, CONNECTION_REFUSED_SERVER_UNAVAILABLE_5);

    private final MqttConnectReturnCode inMqtt3;
    private final MqttConnectReturnCode inMqtt5;

    Refusal(MqttConnectReturnCode inMqtt3, MqttConnectReturnCode inMqtt5) {
        this.inMqtt3 = inMqtt3;
        this.inMqtt5 = inMqtt5;
    }

    static Refusal of(Throwable error) {
        if (!(TwinlogException.unwrap(error) instanceof Denied denied)) {
            return UNAVAILABLE;
        }
        return switch (denied.reason()) {
            case BAD_USER, KICKED -> BAD_USER;
            case BAD_ID, ID_IN_USE -> BAD_ID;
            case LIMIT -> OVER_LIMIT;
            case BANNED -> BANNED;
        };
    }

    /** Whether it is Artemis's answer to a login that has failed. */
    static boolean deniesLogin(Object packet) {
        MqttConnectReturnCode code = packet instanceof MqttConnAckMessage answer
                ? answer.variableHeader().connectReturnCode()
                : null;
        return code == BY_ARTEMIS.inMqtt3 || code == BAD_USER.inMqtt5;
    }

    MqttMessage answer(boolean speaksMqtt5) {
        return connAck(speaksMqtt5).build();
    }

    /** Only MQTT 5 carries the address. */
    static MqttMessage redirect(String address, boolean speaksMqtt5) {
        MqttProperties properties = new MqttProperties();
        properties.add(new MqttProperties.StringProperty(MqttPropertyType.SERVER_REFERENCE.value(), address));
        return ELSEWHERE.connAck(speaksMqtt5).properties(properties).build();
    }

    private MqttMessageBuilders.ConnAckBuilder connAck(boolean speaksMqtt5) {
        return MqttMessageBuilders.connAck().returnCode(speaksMqtt5 ? inMqtt5 : inMqtt3);
    }
}

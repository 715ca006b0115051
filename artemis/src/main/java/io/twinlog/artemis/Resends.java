package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import java.util.Optional;

/**
 * Leaves out the packets of QoS 2 from a client that left before its CONNACK, and whose session lasts. None was acknowledged, so
 * MQTT has its next connection send them again [MQTT-4.4.0-1]. That may have happened already, on any broker, and Artemis could not
 * tell these copies from new messages.
 */
final class Resends {
    private final boolean keepsSession;

    /** @param keepsSession false if Artemis was told that the session ends, and so would take a DISCONNECT's expiry for an error */
    Resends(boolean keepsSession) {
        this.keepsSession = keepsSession;
    }

    /** What Artemis gets in place of this packet. */
    Optional<MqttMessage> filter(MqttMessage packet) {
        if (!keepsSession
                && packet.variableHeader() instanceof MqttReasonCodeAndPropertiesVariableHeader reason
                && packet.fixedHeader().messageType() == MqttMessageType.DISCONNECT) {
            return Optional.of(MqttMessageBuilders.disconnect()
                    .reasonCode(reason.reasonCode())
                    .build());
        }
        if (!(packet instanceof MqttPublishMessage message)) {
            boolean isRelease =
                    packet.decoderResult().isSuccess() && packet.fixedHeader().messageType() == MqttMessageType.PUBREL;
            return isRelease ? Optional.empty() : Optional.of(packet);
        }
        if (message.fixedHeader().qosLevel() != MqttQoS.EXACTLY_ONCE) {
            return Optional.of(packet);
        }
        message.release();
        return Optional.empty();
    }
}

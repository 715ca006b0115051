package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttReasonCodeAndPropertiesVariableHeader;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Leaves out the packets of QoS 2 from a client that left before its CONNACK, and whose session lasts. None was acknowledged, so
 * MQTT has its next connection send them again [MQTT-4.4.0-1]. That may have happened already, on any broker, and Artemis could not
 * tell these copies from new messages.
 */
final class Resends {
    /** The topic aliases that were last set by a message that Artemis did not get. */
    private final Map<Object, String> aliases = new HashMap<>();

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
        MqttPublishVariableHeader header = message.variableHeader();
        var alias = header.properties().getProperty(MqttPropertyType.TOPIC_ALIAS.value());
        String missed = alias == null ? null : aliases.remove(alias.value());
        String topic = header.topicName().isEmpty() && missed != null ? missed : header.topicName();
        if (message.fixedHeader().qosLevel() != MqttQoS.EXACTLY_ONCE) {
            return Optional.of(new MqttPublishMessage(
                    message.fixedHeader(),
                    new MqttPublishVariableHeader(topic, header.packetId(), header.properties()),
                    message.payload()));
        } else if (alias != null && !topic.isEmpty()) {
            aliases.put(alias.value(), topic);
        }
        message.release();
        return Optional.empty();
    }
}

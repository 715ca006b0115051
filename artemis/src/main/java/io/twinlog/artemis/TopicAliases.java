package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives each of a connection's messages its whole topic, since Artemis may not get the message that set an alias. */
final class TopicAliases {
    private @Nullable Map<Object, String> topics;

    MqttMessage resolve(MqttMessage packet) {
        if (!(packet instanceof MqttPublishMessage message)) {
            return packet;
        }
        MqttPublishVariableHeader header = message.variableHeader();
        var alias = header.properties().getProperty(MqttPropertyType.TOPIC_ALIAS.value());
        if (alias == null) {
            return packet;
        } else if (topics == null) {
            topics = new HashMap<>();
        }
        if (!header.topicName().isEmpty()) {
            topics.put(alias.value(), header.topicName());
            return packet;
        }
        return new MqttPublishMessage(
                message.fixedHeader(),
                new MqttPublishVariableHeader(
                        topics.getOrDefault(alias.value(), ""), header.packetId(), header.properties()),
                message.payload());
    }
}

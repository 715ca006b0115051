package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscribePayload;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import java.util.function.Predicate;
import org.apache.activemq.artemis.utils.CompositeAddress;

/** Judges the MQTT filters that Artemis cuts at {@code ::} before any check. A forbidden one gives way to one that is always refused. */
record WholeFilters(Predicate<String> maySubscribe) {
    MqttMessage screen(MqttMessage packet) {
        return packet instanceof MqttSubscribeMessage asked
                ? new MqttSubscribeMessage(
                        asked.fixedHeader(),
                        asked.idAndPropertiesVariableHeader(),
                        new MqttSubscribePayload(asked.payload().topicSubscriptions().stream()
                                .map(this::judge)
                                .toList()))
                : packet;
    }

    private MqttTopicSubscription judge(MqttTopicSubscription asked) {
        return CompositeAddress.isFullyQualified(asked.topicFilter()) && !maySubscribe.test(asked.topicFilter())
                ? new MqttTopicSubscription(Permissions.FORBIDDEN.toString(), asked.option())
                : asked;
    }
}

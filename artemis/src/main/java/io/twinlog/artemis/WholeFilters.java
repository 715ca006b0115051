package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttSubscribePayload;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubscribePayload;
import java.util.List;
import java.util.function.Predicate;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.utils.CompositeAddress;

/**
 * Keeps MQTT filters with {@code ::} from Artemis. It subscribes to the first part with no check of the whole, and at the
 * subscription's end deletes whichever queue the second part names. So it gets the first part, or a filter that is always refused.
 */
record WholeFilters(Predicate<String> maySubscribe, QueueAliases aliases) {
    MqttMessage screen(String clientId, MqttMessage packet) {
        if (packet instanceof MqttSubscribeMessage asked) {
            List<MqttTopicSubscription> judged = asked.payload().topicSubscriptions().stream()
                    .map(this::judge)
                    .map(cut ->
                            new MqttTopicSubscription(aliases.toSubscribe(clientId, cut.topicFilter()), cut.option()))
                    .toList();
            return new MqttSubscribeMessage(
                    asked.fixedHeader(), asked.idAndPropertiesVariableHeader(), new MqttSubscribePayload(judged));
        } else if (packet instanceof MqttUnsubscribeMessage asked) {
            List<String> cut = asked.payload().topics().stream()
                    .map(whole -> aliases.toUnsubscribe(clientId, CompositeAddress.extractAddressName(whole)))
                    .toList();
            return new MqttUnsubscribeMessage(
                    asked.fixedHeader(), asked.idAndPropertiesVariableHeader(), new MqttUnsubscribePayload(cut));
        }
        return packet;
    }

    /** For the sessions that the journal had, before any client connects. */
    static synchronized void cutStored(ActiveMQServer server) {
        if (ArtemisSide.managersOf(server).findAny().isEmpty()) {
            return;
        }
        try {
            MQTTStateManager sessions = MQTTStateManager.getInstance(server);
            for (MQTTSessionState state : sessions.getSessionStates().values()) {
                for (SubscriptionItem item : List.copyOf(state.getSubscriptionItems())) {
                    if (CompositeAddress.isFullyQualified(item.getSubscription().topicFilter())) {
                        state.removeSubscription(item.getSubscription().topicFilter());
                        state.addSubscription(SubscriptionItem.of(firstPartOf(item.getSubscription()), item.getId()));
                        // Each later acceptor loads the journal again.
                        sessions.storeDurableState(state);
                    }
                }
            }
        } catch (Exception failure) {
            throw PrivateFields.unfit(failure);
        }
    }

    private MqttTopicSubscription judge(MqttTopicSubscription asked) {
        String filter = asked.topicFilter();
        return CompositeAddress.isFullyQualified(filter)
                        && (filter.startsWith(CompositeAddress.SEPARATOR) || !maySubscribe.test(filter))
                ? new MqttTopicSubscription(Permissions.FORBIDDEN.toString(), asked.option())
                : firstPartOf(asked);
    }

    private static MqttTopicSubscription firstPartOf(MqttTopicSubscription whole) {
        return new MqttTopicSubscription(CompositeAddress.extractAddressName(whole.topicFilter()), whole.option());
    }
}

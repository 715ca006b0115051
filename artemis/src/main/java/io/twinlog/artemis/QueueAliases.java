package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import java.util.HashSet;
import java.util.Set;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;

/**
 * Gives one connection's subscription a reserved name for its queue if another queue has the usual one. The only way to choose
 * that name is a group's, so Artemis gets the filter as that of a shared subscription.
 */
final class QueueAliases {
    static final SimpleString RESERVED = SimpleString.of("$twinlog-for-");

    private final ActiveMQServer server;
    private final SubscriptionQueues queues;
    /** Artemis may have yet to add these to the session. */
    private final Set<String> given = new HashSet<>();

    QueueAliases(ActiveMQServer server, SubscriptionQueues queues) {
        this.server = server;
        this.queues = queues;
    }

    String toSubscribe(String clientId, String filter) {
        if (isMalformed(filter)) {
            return filter;
        }
        SimpleString usual = queues.queueOf(clientId, filter);
        if (usual.startsWith(RESERVED)) {
            // Its address is refused, whatever the queue's name.
            return Permissions.FORBIDDEN.toString();
        }
        String alias = aliasOf(clientId, filter);
        if (!has(clientId, filter)
                && (server.locateQueue(queues.queueOf(clientId, alias)) != null
                        || isOnAnotherAddress(usual, filter)
                        || queues.isAnothers(usual, clientId, MQTTUtil.isSharedSubscription(filter)))) {
            given.add(alias);
        }
        return inUse(clientId, filter);
    }

    String toUnsubscribe(String clientId, String filter) {
        String used = isMalformed(filter) ? filter : inUse(clientId, filter);
        given.remove(used);
        return used;
    }

    private String inUse(String clientId, String filter) {
        String alias = aliasOf(clientId, filter);
        return given.contains(alias) || has(clientId, alias) ? alias : filter;
    }

    private boolean has(String clientId, String filter) {
        return StoredSession.of(server, clientId)
                .map(session -> session.state().getSubscriptionItem(filter))
                .isPresent();
    }

    /** An operator's queue is taken to be meant, and Artemis's own are left to the permissions. */
    private boolean isOnAnotherAddress(SimpleString name, String filter) {
        Queue found = server.locateQueue(name);
        return found != null
                && !found.isConfigurationManaged()
                && !name.toString().startsWith(MQTTUtil.MQTT_RETAIN_ADDRESS_PREFIX)
                && !found.getAddress()
                        .toString()
                        .equals(MQTTUtil.getCoreAddressFromMqttTopic(
                                MQTTUtil.decomposeSharedSubscriptionTopicFilter(filter)
                                        .getB(),
                                server.getConfiguration().getWildcardConfiguration()));
    }

    private static boolean isMalformed(String filter) {
        return MQTTUtil.isSharedSubscription(filter)
                && filter.indexOf('/', MQTTUtil.SHARED_SUBSCRIPTION_PREFIX.length()) < 0;
    }

    private static String aliasOf(String clientId, String filter) {
        String start = MQTTUtil.SHARED_SUBSCRIPTION_PREFIX + RESERVED;
        return MQTTUtil.isSharedSubscription(filter)
                ? start + "group-" + filter.substring(MQTTUtil.SHARED_SUBSCRIPTION_PREFIX.length())
                : start + "client-" + PasswordHash.fingerprint(clientId.getBytes(UTF_8)) + "/" + filter;
    }
}

package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import java.util.Collection;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.persistence.StorageManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.protocol.mqtt.PacketIdCorrelationKey;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.core.transaction.impl.TransactionImpl;
import org.slf4j.LoggerFactory;

/**
 * Artemis alone gives one queue to a session and to the group that has the session's ID as its name. This gives each such stored
 * session {@linkplain QueueAliases a queue of its own}, with a copy of the backlog, which both are owed.
 */
record StoredQueueSplit(ActiveMQServer server, SubscriptionQueues subscriptions) {
    /** Call it once the sessions are loaded, and before a message can be routed. */
    void run() throws Exception {
        Collection<MQTTSessionState> sessions = manager().getSessionStates().values();
        Set<SimpleString> ofGroups = sessions.stream()
                .flatMap(session -> SubscriptionQueues.filtersOf(session)
                        .filter(MQTTUtil::isSharedSubscription)
                        .map(filter -> subscriptions.queueOf(session.getClientId(), filter)))
                .collect(Collectors.toSet());
        for (MQTTSessionState session : sessions) {
            for (SubscriptionItem item : session.getSubscriptionItems()) {
                String filter = item.getSubscription().topicFilter();
                SimpleString name = subscriptions.queueOf(session.getClientId(), filter);
                if (!MQTTUtil.isSharedSubscription(filter) && ofGroups.contains(name)) {
                    split(session, item, name);
                }
            }
        }
    }

    /** The session changes last, so a start that follows a crash begins again. */
    private void split(MQTTSessionState session, SubscriptionItem item, SimpleString name) throws Exception {
        String clientId = session.getClientId();
        String filter = item.getSubscription().topicFilter();
        String alias = QueueAliases.aliasOf(clientId, filter);
        Queue common = server.locateQueue(name);
        if (common != null) {
            Queue own = server.createQueue(
                    QueueConfiguration.of(subscriptions.queueOf(clientId, alias))
                            .setAddress(common.getAddress())
                            .setRoutingType(common.getRoutingType())
                            .setFilterString(common.getQueueConfiguration().getFilterString()),
                    true);
            own.deleteAllReferences();
            copyBacklog(session, common, own);
        }
        session.removeSubscription(filter);
        session.addSubscription(SubscriptionItem.of(
                new MqttTopicSubscription(alias, item.getSubscription().option()), item.getId()));
        manager().storeDurableState(session);
        server.getStorageManager().waitOnOperations();
        LoggerFactory.getLogger(StoredQueueSplit.class)
                .info("The session {} no longer shares the queue {} with a group", clientId, name);
    }

    private void copyBacklog(MQTTSessionState session, Queue common, Queue own) throws Exception {
        String clientId = session.getClientId();
        boolean staysAsAMember = SubscriptionQueues.filtersOf(session)
                .filter(MQTTUtil::isSharedSubscription)
                .anyMatch(filter -> subscriptions.queueOf(clientId, filter).equals(common.getName()));
        StorageManager journal = server.getStorageManager();
        Transaction copying = new TransactionImpl(journal);
        try (var backlog = common.browserIterator()) {
            while (backlog.hasNext()) {
                Message original = backlog.next().getMessage();
                Message copy = original.copy(journal.generateID());
                MQTTUtil.sendMessageDirectlyToQueue(journal, server.getPostOffice(), copy, own, copying);
                // A device knows the repeat of a message by its number.
                Integer number = manager().getPacketIdCorrelation(clientId, keyOf(original, common));
                if (number != null && !staysAsAMember) {
                    manager().removePacketIdCorrelation(clientId, keyOf(original, common), copying.getID());
                    manager().putPacketIdCorrelation(clientId, keyOf(copy, own), number);
                }
            }
        }
        copying.commit();
    }

    private static PacketIdCorrelationKey keyOf(Message message, Queue queue) {
        return PacketIdCorrelationKey.of(message.getMessageID(), queue.getName());
    }

    private MQTTStateManager manager() {
        return MQTTStateManager.getInstance(server);
    }
}

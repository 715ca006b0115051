package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.util.function.Predicate;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.CoreNotificationType;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Consumer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.cluster.impl.Redistributor;
import org.apache.activemq.artemis.core.server.impl.QueueImpl;
import org.apache.activemq.artemis.core.server.management.Notification;
import org.apache.activemq.artemis.core.server.management.NotificationListener;
import org.apache.activemq.artemis.utils.collections.TypedProperties;

/** In an Artemis cluster, a copy catches messages that would have gone to another broker. It passes them on to that one's consumers. */
record Redistribution(ActiveMQServer server, Predicate<String> isShared) implements NotificationListener {
    private static final VarHandle SOLE_CONSUMER =
            PrivateFields.find(QueueImpl.class, "exclusiveConsumer", Consumer.class);

    @Override
    public void onNotification(Notification news) {
        boolean isNew = news.getType() == CoreNotificationType.CONSUMER_CREATED;
        if (isNew || news.getType() == CoreNotificationType.CONSUMER_CLOSED) {
            SimpleString name = news.getProperties().getSimpleStringProperty(ManagementHelper.HDR_ROUTING_NAME);
            if (name != null && isNew == (news.getProperties().getIntProperty(ManagementHelper.HDR_DISTANCE) > 0)) {
                consider(name.toString());
            }
        }
    }

    void consider(String name) {
        Queue copy = server.getConfiguration().isClustered() && isShared.test(name)
                ? Routes.queue(server, SimpleString.of(name))
                : null;
        // The messages of a non-destructive one would stay, and be passed on again after each restart.
        if (copy != null
                && !copy.isNonDestructive()
                && copy.getConsumers().stream().noneMatch(ServerConsumer.class::isInstance)
                && hasConsumersElsewhere(copy)) {
            copy.addRedistributor(Math.max(
                    0,
                    server.getAddressSettingsRepository()
                            .getMatch(copy.getAddress().toString())
                            .getRedistributionDelay()));
        }
    }

    private boolean hasConsumersElsewhere(Queue copy) {
        try {
            return Routes.of(server).getDirectBindings(copy.getAddress()).stream()
                    .anyMatch(any -> any instanceof RemoteQueueBinding peer
                            && peer.getRoutingName().equals(copy.getName())
                            && peer.consumerCount() > 0);
        } catch (Exception failure) {
            throw new IllegalStateException(failure);
        }
    }

    /** For a queue with a new consumer. Artemis would keep an exclusive one for the redistributor that it has just stopped. */
    static void end(Queue queue) {
        if (queue.isExclusive()) {
            synchronized (queue) {
                if (SOLE_CONSUMER.getVolatile((QueueImpl) queue) instanceof Redistributor) {
                    SOLE_CONSUMER.setVolatile((QueueImpl) queue, (Consumer) null);
                    queue.deliverAsync();
                }
            }
        }
    }

    /** Has the cluster count a consumer that a plugin refused. Artemis reports only the end of such a one. */
    static void announce(ActiveMQServer server, ServerConsumer consumer) throws Exception {
        Binding queue = server.getPostOffice().getBinding(consumer.getQueueName());
        if (queue != null && queue.getID().equals(consumer.getQueue().getID())) {
            TypedProperties news = describe(queue);
            if (consumer.getFilterString() != null) {
                news.putSimpleStringProperty(ManagementHelper.HDR_FILTERSTRING, consumer.getFilterString());
            }
            server.getManagementService()
                    .sendNotification(new Notification(null, CoreNotificationType.CONSUMER_CREATED, news));
        }
    }

    static TypedProperties describe(Binding queue) {
        TypedProperties news = new TypedProperties();
        news.putSimpleStringProperty(ManagementHelper.HDR_ADDRESS, queue.getAddress());
        news.putSimpleStringProperty(ManagementHelper.HDR_CLUSTER_NAME, queue.getClusterName());
        news.putSimpleStringProperty(ManagementHelper.HDR_ROUTING_NAME, queue.getRoutingName());
        news.putIntProperty(ManagementHelper.HDR_DISTANCE, queue.getDistance());
        return news;
    }
}

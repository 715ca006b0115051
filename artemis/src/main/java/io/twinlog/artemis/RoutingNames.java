package io.twinlog.artemis;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.CoreNotificationType;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.postoffice.AddressManager;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.cluster.impl.RemoteQueueBindingImpl;
import org.apache.activemq.artemis.core.server.management.Notification;
import org.apache.activemq.artemis.utils.collections.TypedProperties;
import org.jspecify.annotations.Nullable;

/**
 * An Artemis cluster takes the queues of one name for one queue. This makes a broker route by one name to the queues of one MQTT
 * subscription, whatever its peers call them, and by different names to those of a session and a group.
 *
 * <p>A subscription is known by its {@linkplain QueueAliases reserved name}. A queue with the usual name says whose it is in a comment of
 * its filter, which is the only other text that peers hear of. Changes are made under the post office's lock.
 */
final class RoutingNames {
    private static final String OF_A_GROUP = " /* of a group */";
    private static final String OF_A_SESSION = " /* of a session */";
    private static final Field NAME = PrivateFields.toReplace(RemoteQueueBindingImpl.class, "routingName");

    private final ActiveMQServer server;
    private final Map<SimpleString, List<Binding>> queuesOf = new ConcurrentHashMap<>();
    /** The subscription that each name stands for on this broker. */
    private final Map<SimpleString, SimpleString> meanings = new ConcurrentHashMap<>();

    RoutingNames(ActiveMQServer server) {
        this.server = server;
    }

    /** Whether any broker is known to have a queue of this subscription. */
    boolean knows(SimpleString subscription) {
        return queuesOf.containsKey(subscription);
    }

    boolean needsItsReservedName(SimpleString subscription, SimpleString usual) {
        return meanings.containsKey(subscription) || isAnothers(usual, subscription);
    }

    private boolean isAnothers(SimpleString name, SimpleString subscription) {
        return !meanings.getOrDefault(name, subscription).equals(subscription);
    }

    /** @param mayRefuse false for a stored subscription, whose session could not begin without it */
    void markNew(QueueConfiguration queue, boolean isShared, boolean mayRefuse) throws ActiveMQSecurityException {
        if (needsAMark(queue)) {
            queue.setFilterString(marked(queue, isShared));
            if (mayRefuse
                    && subscriptionOf(queue.getName(), queue.getFilterString())
                            .filter(own -> isAnothers(queue.getName(), own))
                            .isPresent()) {
                throw new ActiveMQSecurityException("another subscription has just taken the name " + queue.getName());
            }
        }
    }

    /** For a queue that was made without a mark. The broker must have yet to join its peers. */
    void markOld(SimpleString name, boolean isShared) throws Exception {
        synchronized (server.getPostOffice()) {
            Queue queue = server.locateQueue(name);
            if (queue != null && needsAMark(queue.getQueueConfiguration())) {
                queue.setFilter(FilterImpl.createFilter(marked(queue.getQueueConfiguration(), isShared)));
                Binding binding = server.getPostOffice().getBinding(name);
                afterAdd(binding);
                // This replaces what the broker will tell its peers of the queue.
                TypedProperties news = Redistribution.describe(binding);
                news.putIntProperty(
                        ManagementHelper.HDR_BINDING_TYPE, binding.getType().toInt());
                news.putLongProperty(ManagementHelper.HDR_BINDING_ID, binding.getID());
                news.putSimpleStringProperty(
                        ManagementHelper.HDR_FILTERSTRING, queue.getFilter().getFilterString());
                server.getManagementService()
                        .sendNotification(new Notification(null, CoreNotificationType.BINDING_ADDED, news));
            }
        }
    }

    private boolean needsAMark(QueueConfiguration queue) {
        return server.getConfiguration().isClustered()
                && queue.getRoutingType() == RoutingType.MULTICAST
                && !queue.isConfigurationManaged()
                && queue.getFilterString() != null
                && SubscriptionName.of(queue.getName()).isPresent()
                && subscriptionOf(queue.getName(), queue.getFilterString()).isEmpty();
    }

    /** The client ID, if the queue has a session's usual name and mark. */
    static Optional<String> sessionOf(Queue queue) {
        return String.valueOf(Filter.toFilterString(queue.getFilter())).endsWith(OF_A_SESSION)
                        && !queue.getName().startsWith(QueueAliases.RESERVED)
                ? SubscriptionName.of(queue.getName()).map(SubscriptionName::owner)
                : Optional.empty();
    }

    private static String marked(QueueConfiguration queue, boolean isShared) {
        return queue.getFilterString() + (isShared ? OF_A_GROUP : OF_A_SESSION);
    }

    void beforeAdd(Binding queue) {
        if (queue instanceof RemoteQueueBindingImpl) {
            subscriptionOf(queue).ifPresent(subscription -> {
                List<Binding> others = queuesOf.get(subscription);
                if (others != null) {
                    PrivateFields.replace(NAME, queue, others.get(0).getRoutingName());
                } else if (isAnothers(queue.getRoutingName(), subscription)) {
                    PrivateFields.replace(NAME, queue, subscription);
                }
            });
        }
    }

    void afterAdd(Binding queue) {
        SimpleString subscription =
                server.getConfiguration().isClustered() ? subscriptionOf(queue).orElse(null) : null;
        if (subscription == null) {
            return;
        }
        // A broker's own queue cannot be routed to by another name, so those of its peers give way.
        SimpleString name = queue.getRoutingName();
        SimpleString rival = meanings.getOrDefault(name, subscription);
        if (!rival.equals(subscription)) {
            rename(rival, rival);
        }
        rename(subscription, name);
        List<Binding> all = new ArrayList<>(queuesOf.getOrDefault(subscription, List.of()));
        all.add(0, queue);
        queuesOf.put(subscription, all);
    }

    private void rename(SimpleString subscription, SimpleString name) {
        AddressManager routes = Routes.of(server);
        for (Binding queue : queuesOf.getOrDefault(subscription, List.of())) {
            if (queue instanceof RemoteQueueBindingImpl
                    && !queue.getRoutingName().equals(name)) {
                try {
                    meanings.remove(queue.getRoutingName(), subscription);
                    routes.removeBinding(queue.getUniqueName(), null);
                    PrivateFields.replace(NAME, queue, name);
                    routes.addBinding(queue);
                } catch (Exception failure) {
                    throw PrivateFields.unfit(failure);
                }
            }
        }
        meanings.put(name, subscription);
    }

    void afterRemove(Binding queue) {
        SimpleString name = queue.getRoutingName();
        SimpleString subscription = meanings.get(name);
        if (subscription == null) {
            return;
        }
        List<Binding> rest = queuesOf.getOrDefault(subscription, List.of()).stream()
                .filter(other -> !other.getUniqueName().equals(queue.getUniqueName()))
                .toList();
        queuesOf.compute(subscription, (same, all) -> rest.isEmpty() ? null : rest);
        if (rest.stream().noneMatch(other -> other.getRoutingName().equals(name))) {
            meanings.remove(name);
        }
    }

    private static Optional<SimpleString> subscriptionOf(Binding queue) {
        return subscriptionOf(queue.getRoutingName(), Filter.toFilterString(queue.getFilter()));
    }

    private static Optional<SimpleString> subscriptionOf(SimpleString name, @Nullable SimpleString filter) {
        if (name.startsWith(QueueAliases.RESERVED)) {
            return Optional.of(name);
        }
        String text = String.valueOf(filter);
        boolean isShared = text.endsWith(OF_A_GROUP);
        return isShared || text.endsWith(OF_A_SESSION) ? QueueAliases.reservedNameOf(name, isShared) : Optional.empty();
    }
}

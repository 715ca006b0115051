package io.twinlog.artemis;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.ActiveMQQueueExistsException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientProducer;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.client.ClientSessionFactory;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.Bindings;
import org.apache.activemq.artemis.core.postoffice.impl.AddressMap;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.impl.ScaleDownHandler;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/**
 * Sends a broker's queues to its peer. Artemis alone sends a wildcard's whole backlog to the first address that the wildcard matches,
 * and breaks off if that is the wildcard itself, or if a client of the peer makes a queue just before it does. It leaves out a
 * queue that is empty.
 */
final class BacklogSender extends ScaleDownHandler {
    private final ActiveMQServer server;
    private final RetiredQueues retired;
    private final List<Queue> empty;

    /** @param subscribed the queues that the peer needs even if they are empty */
    BacklogSender(ActiveMQServer server, RetiredQueues retired, Set<Queue> subscribed, int commitInterval) {
        super(
                server.getPagingManager(),
                server.getPostOffice(),
                server.getNodeManager(),
                server.getClusterManager().getClusterController(),
                server.getStorageManager(),
                commitInterval);
        this.server = server;
        this.retired = retired;
        this.empty = subscribed.stream()
                .filter(queue -> queue.isDurable() && queue.getMessageCount() == 0)
                .toList();
    }

    @Override
    public long scaleDownMessages(ClientSessionFactory link, String peer, String user, String password)
            throws Exception {
        for (Binding binding : server.getPostOffice().getAllBindings().toList()) {
            if (binding.getBindable() instanceof Queue queue && isWild(queue.getAddress())) {
                var signs = server.getConfiguration().getWildcardConfiguration();
                var wildcard = new AddressMap<Queue>(
                        signs.getAnyWordsString(), signs.getSingleWordString(), signs.getDelimiter());
                wildcard.put(queue.getAddress(), queue);
                retired.setAside(queue, message -> !reaches(message, wildcard));
            }
        }
        awaitWhatWasSetAside();
        for (SimpleString address : server.getPostOffice().getAddresses()) {
            if (address.toString().startsWith(server.getInternalNamingPrefix() + "sf.")) {
                unbindWildcards(address);
            }
        }
        return super.scaleDownMessages(link, peer, user, password);
    }

    /** A move shows in its new queue only once the journal has stored it. */
    private void awaitWhatWasSetAside() throws Exception {
        server.getStorageManager().waitOnOperations();
        Queue aside = server.locateQueue(RetiredQueues.UNDELIVERED);
        if (aside != null) {
            var unused = QueueTraffic.countWithArrivals(aside);
        }
    }

    private boolean isWild(SimpleString address) {
        var wildcards = server.getConfiguration().getWildcardConfiguration();
        return wildcards.isRoutingEnabled() && wildcards.isWild(address);
    }

    /** One that an operator has moved to a wildcard's queue has no address by which the peer would find that. */
    private boolean reaches(Message message, AddressMap<Queue> wildcard) {
        SimpleString address = CompositeAddress.extractAddressName(message.getAddressSimpleString());
        List<Queue> found = new ArrayList<>(1);
        try {
            if (address != null && !isWild(address)) {
                wildcard.visitMatchingWildcards(address, found::add);
            }
        } catch (Exception notFromAList) {
            throw new IllegalStateException(notFromAList);
        }
        return !found.isEmpty();
    }

    /** Artemis would take their queues for a bridge's own. */
    private void unbindWildcards(SimpleString address) throws Exception {
        Bindings bindings = server.getPostOffice().lookupBindingsForAddress(address);
        if (bindings != null) {
            List.copyOf(bindings.getBindings()).stream()
                    .filter(binding -> !binding.getAddress().equals(address))
                    .forEach(binding -> bindings.removeBindingByUniqueName(binding.getUniqueName()));
        }
    }

    /** Each queue is sent in the turn of its own address, which has its pages. */
    @Override
    public long scaleDownRegularMessages(
            SimpleString address, Set<Queue> queues, ClientSession session, ClientProducer producer) throws Exception {
        queues.removeIf(queue -> !queue.getAddress().equals(address));
        ClientSession accepting = acceptingQueues(session);
        long sent = super.scaleDownRegularMessages(address, queues, accepting, reaching(address, queues, producer));
        // Only its session's record tells the peer whose an empty queue is.
        if (address.toString().equals(MQTTUtil.MQTT_SESSION_STORE)) {
            for (Queue queue : empty) {
                accepting.createQueue(QueueConfiguration.of(queue.getName())
                        .setAddress(queue.getAddress())
                        .setRoutingType(queue.getRoutingType())
                        .setFilterString(Filter.toFilterString(queue.getFilter())));
            }
        }
        return sent;
    }

    private static ClientSession acceptingQueues(ClientSession session) {
        return proxy(ClientSession.class, (self, method, arguments) -> {
            try {
                return call(session, method, arguments);
            } catch (ActiveMQQueueExistsException madeMeanwhile) {
                return null;
            }
        });
    }

    private ClientProducer reaching(SimpleString address, Set<Queue> queues, ClientProducer producer) {
        Set<RoutingType> types = queues.stream().map(Queue::getRoutingType).collect(Collectors.toSet());
        return proxy(ClientProducer.class, (self, method, arguments) -> {
            if (method.getName().equals("send") && arguments[1] instanceof Message message) {
                if (message.getRoutingType() != null && !types.contains(message.getRoutingType())) {
                    // It was moved here, and the peer would drop it.
                    message.setRoutingType(null);
                }
                if (isWild(address)) {
                    // It may also go to a queue of its own address, and the peer would drop the second as a duplicate.
                    message.removeProperty(Message.HDR_DUPLICATE_DETECTION_ID);
                    arguments[0] = CompositeAddress.extractAddressName(message.getAddressSimpleString());
                }
            }
            return call(producer, method, arguments);
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }

    private static @Nullable Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw failure.getTargetException();
        }
    }
}

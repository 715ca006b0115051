package io.twinlog.artemis;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.postoffice.impl.LocalQueueBinding;
import org.apache.activemq.artemis.core.postoffice.impl.PostOfficeImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;

/**
 * Shuts queues to new messages, by a filter that matches nothing. Peers would go on choosing a disabled queue, which drops messages.
 * Changes are made under the post office's lock.
 *
 * <p>The queue's own record keeps the open filter. Artemis gives that one to the queue's pages, and to each broker that joins. A
 * broker two hops away hears of no other, and so goes on sending.
 */
final class QueueGates {
    /** In place of the ID of the first late message. */
    static final long NONE_LATE = Long.MAX_VALUE;

    /** The open filter follows. No user's own selector begins so. */
    private static final String SHUT = "FALSE AND twinlog_retired IS NULL AND ";

    /** A plugin of 0.8.0 put only this before the open filter. */
    private static final String SHUT_BY_0_8 = "FALSE AND ";

    /** How the filter begins that Artemis gives to an MQTT subscription's queue. */
    private static final String OF_MQTT = "NOT ((AMQAddress = '";

    /** A peer may still take such a queue for shut. */
    private static final String REOPENED = "open";

    private final ActiveMQServer server;

    /** By each queue's ID, the ID of its first message that came too late, or {@link #REOPENED}. */
    private final JournalMap gates;
    /** The names of the queues that are being made as copies of a peer's shut ones. */
    private final Set<SimpleString> arriving = ConcurrentHashMap.newKeySet();

    QueueGates(ActiveMQServer server) {
        this.server = server;
        this.gates = new JournalMap(server, "twinlog.queues.gates");
    }

    /** Call it before a message can be routed. Returns the queues that are shut. */
    List<Queue> load() throws Exception {
        gates.load();
        List<Queue> known = known();
        Set<String> existing = known.stream().map(QueueGates::keyOf).collect(Collectors.toSet());
        gates.keys().forEach(key -> gates.removeIf(key, any -> !existing.contains(key)));
        applyAll(known);
        return known.stream().filter(this::isShut).toList();
    }

    private List<Queue> known() {
        return all().filter(this::hasGate).toList();
    }

    private Stream<Queue> all() {
        return server.getPostOffice()
                .getAllBindings()
                .filter(LocalQueueBinding.class::isInstance)
                .map(binding -> ((LocalQueueBinding) binding).getQueue());
    }

    /** The copies of shut queues that a plugin of 0.8.0 stored with their filters. Their pages have those too, so they cannot be opened. */
    List<Queue> shutForGood(Predicate<Queue> isOfASession) {
        return all().filter(queue -> isShutForGood(queue, isOfASession.test(queue)))
                .toList();
    }

    /** @param isOfASession whether an MQTT session is known to have it. Otherwise its filter may be a selector that only looks shut */
    boolean isShutForGood(Queue queue, boolean isOfASession) {
        QueueConfiguration settings = queue.getQueueConfiguration();
        return !hasGate(queue)
                && (isCopyOfAShutOne(settings)
                        || (isOfASession
                                && String.valueOf(settings.getFilterString()).startsWith(SHUT_BY_0_8)
                                && isMadeByAPeer(server, settings)));
    }

    /** Whether it is shut, or has the filter of an MQTT subscription. */
    boolean mayBeRetired(Queue queue) {
        return isShut(queue)
                || String.valueOf(Filter.toFilterString(queue.getFilter())).startsWith(OF_MQTT);
    }

    /** Empty unless it is the filter of a shut queue. */
    private static Optional<String> openFilterIn(String filter) {
        if (filter.startsWith(SHUT)) {
            return Optional.of(filter.substring(SHUT.length()));
        }
        return filter.startsWith(SHUT_BY_0_8 + OF_MQTT)
                ? Optional.of(filter.substring(SHUT_BY_0_8.length()))
                : Optional.empty();
    }

    private boolean isCopyOfAShutOne(QueueConfiguration queue) {
        return openFilterIn(String.valueOf(queue.getFilterString())).isPresent() && isMadeByAPeer(server, queue);
    }

    /** Whether it may be a subscription's queue that a scale-down has made. Artemis records no maker if its security is off. */
    static boolean isMadeByAPeer(ActiveMQServer server, QueueConfiguration queue) {
        SimpleString maker = queue.getUser();
        return (maker == null
                        || maker.toString().equals(server.getConfiguration().getClusterUser()))
                && queue.getRoutingType() == RoutingType.MULTICAST
                && !queue.isConfigurationManaged()
                && SubscriptionName.of(queue.getName()).isPresent();
    }

    /** A peer that scales down makes its queues here with their present filters. The copy gets the open one, and a gate. */
    void beforeCreate(QueueConfiguration queue) {
        if (isCopyOfAShutOne(queue)) {
            queue.setFilterString(
                    openFilterIn(queue.getFilterString().toString()).orElseThrow());
            arriving.add(queue.getName());
        } else {
            arriving.remove(queue.getName());
        }
    }

    void afterCreate(Queue queue) throws ActiveMQException {
        if (arriving.remove(queue.getName())) {
            try {
                synchronized (server.getPostOffice()) {
                    shut(queue, server.getStorageManager().generateID());
                }
            } catch (Exception failure) {
                throw new ActiveMQException("the queue " + queue.getName() + " cannot be shut: " + failure);
            }
        }
    }

    boolean isShut(Queue queue) {
        return firstLate(queue).isPresent();
    }

    void addGate(Queue queue) {
        gates.putIfAbsent(keyOf(queue), REOPENED);
    }

    /** Only an MQTT subscription's queue has one, and not before it is shut or passes to a brought session. */
    boolean hasGate(Queue queue) {
        return gates.get(keyOf(queue)) != null;
    }

    /** Empty if the queue is open. */
    Optional<Long> firstLate(Queue queue) {
        return Optional.ofNullable(gates.get(keyOf(queue)))
                .filter(gate -> !gate.equals(REOPENED))
                .map(Long::valueOf);
    }

    void shut(Queue queue, long firstLate) throws Exception {
        gates.put(keyOf(queue), Long.toString(firstLate));
        apply(queue);
    }

    void open(Queue queue) throws Exception {
        gates.put(keyOf(queue), REOPENED);
        apply(queue);
    }

    void afterDestroy(Queue queue) {
        gates.remove(keyOf(queue));
    }

    /** A peer that joins again asks for all queues, but keeps the filters that it had. So it is told those again. */
    void afterSend(Message message) {
        if (server.getConfiguration().getManagementAddress().equals(message.getAddressSimpleString())
                && "sendQueueInfoToQueue".equals(message.getStringProperty(ManagementHelper.HDR_OPERATION_NAME))) {
            var unused = BrokerTask.start(server, () -> applyAll(known()));
        }
    }

    private void applyAll(List<Queue> queues) throws Exception {
        for (Queue queue : queues) {
            synchronized (server.getPostOffice()) {
                apply(queue);
            }
        }
    }

    private void apply(Queue queue) throws Exception {
        if (!(server.getPostOffice().getBinding(queue.getName()) instanceof LocalQueueBinding binding)
                || !binding.getID().equals(queue.getID())) {
            return;
        }
        String present = Objects.toString(Filter.toFilterString(queue.getFilter()), "TRUE");
        String open = openFilterIn(present).orElse(present);
        queue.setFilter(FilterImpl.createFilter(isShut(queue) ? SHUT + open : open));
        Routes.of(server)
                .getExistingBindingsForRoutingAddress(queue.getAddress())
                .updated(binding);
        ((PostOfficeImpl) server.getPostOffice()).notifyBindingUpdatedForQueue(binding);
    }

    private static String keyOf(Queue queue) {
        return queue.getID().toString();
    }
}

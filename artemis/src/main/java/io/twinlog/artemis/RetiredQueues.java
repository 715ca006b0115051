package io.twinlog.artemis;

import io.netty.handler.codec.mqtt.MqttQoS;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.protocol.mqtt.PacketIdCorrelationKey;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.slf4j.LoggerFactory;

/**
 * The queues of sessions whose devices have moved to another broker. Such a queue takes no more messages, and keeps its backlog for
 * the device's next subscription to its filter. What the device does not get is set aside for an operator. Its calls block.
 */
final class RetiredQueues {
    static final SimpleString UNDELIVERED = SimpleString.of("$twinlog-undelivered");

    private static final int MOVES_AT_ONCE = 500;

    final QueueGates gates;

    private final ActiveMQServer server;
    private final SubscriptionQueues subscriptions;

    /** The client ID for whose connection each queue waits. It is in no stored session meanwhile. */
    private final Map<SimpleString, Offer> offers = new ConcurrentHashMap<>();

    private final Map<String, Set<SimpleString>> offered = new ConcurrentHashMap<>();

    /** The IDs of the sessions that have been retired. They count for nothing in their groups. */
    private final Set<String> outdated = ConcurrentHashMap.newKeySet();

    private record Offer(String clientId, boolean isShared) {}

    RetiredQueues(ActiveMQServer server, SubscriptionQueues subscriptions) {
        this.server = server;
        this.subscriptions = subscriptions;
        this.gates = new QueueGates(server);
    }

    /** Such a session is outdated, even if a restore has made Twinlog forget that. */
    boolean hasRetired(MQTTSessionState session) {
        return queuesOf(session).stream().anyMatch(gates::isShut);
    }

    private List<Queue> queuesOf(MQTTSessionState session) {
        return subscriptions.queuesOf(session, any -> true);
    }

    /** @param firstLate the ID from which messages may have come after the device changed its subscriptions */
    void retire(MQTTSessionState session, long firstLate) throws Exception {
        outdated.add(session.getClientId());
        for (Queue queue : queuesOf(session)) {
            if (retire(queue, session.getClientId(), firstLate)) {
                setAside(queue, unfitFor(session, queue));
            }
        }
    }

    /** Whether this call retired it. A group's queue goes on while it has a member that has not moved. */
    boolean retire(Queue queue, String clientId, long firstLate) throws Exception {
        synchronized (server.getPostOffice()) {
            boolean isDue = !gates.isShut(queue)
                    && queue.getRoutingType() == RoutingType.MULTICAST
                    && !queue.isConfigurationManaged()
                    && !subscriptions.isUsedBesides(
                            member -> member.equals(clientId) || outdated.contains(member), queue);
            if (isDue) {
                gates.shut(queue, firstLate);
                // A member that has joined meanwhile may have found it open.
                if (queue.getConsumerCount() > 0) {
                    revive(queue);
                }
            }
            return isDue && gates.isShut(queue);
        }
    }

    /** Those from after the move, and those of QoS 2 that the device may have got, which its next session would take for new ones. */
    private Predicate<Message> unfitFor(MQTTSessionState session, Queue queue) {
        Predicate<Message> isLate = lateFor(queue);
        MQTTStateManager manager = MQTTStateManager.getInstance(server);
        String clientId = session.getClientId();
        boolean mayHaveSome = manager.packetIdCorrelationExistsForClient(clientId)
                && manager.getPacketIdCorrelationSize(clientId) > 0
                && subscriptions.filtersOn(queue.getName(), session).stream()
                        .map(session::getSubscriptionItem)
                        .anyMatch(
                                its -> its != null && its.getSubscription().qualityOfService() == MqttQoS.EXACTLY_ONCE);
        return message -> isLate.test(message)
                || (mayHaveSome
                        && isOfQos2(message)
                        && manager.getPacketIdCorrelation(
                                        clientId, PacketIdCorrelationKey.of(message.getMessageID(), queue.getName()))
                                != null);
    }

    private Predicate<Message> lateFor(Queue queue) {
        long firstLate = gates.firstLate(queue).orElse(QueueGates.NONE_LATE);
        return message -> message.getMessageID() >= firstLate && !ScaleDowns.wasBrought(server, message);
    }

    /** As Artemis has it, a message of another protocol is. */
    private static boolean isOfQos2(Message message) {
        return !message.containsProperty(MQTTUtil.MQTT_QOS_LEVEL_KEY)
                || message.getIntProperty(MQTTUtil.MQTT_QOS_LEVEL_KEY) == MqttQoS.EXACTLY_ONCE.value();
    }

    private void revive(Queue queue) throws Exception {
        gates.open(queue);
        offers.remove(queue.getName());
    }

    /** The broker's clients have gone, and their next sessions will be new ones. */
    void beforeScaleDown() throws Exception {
        for (MQTTSessionState session :
                MQTTStateManager.getInstance(server).getSessionStates().values()) {
            for (Queue queue : queuesOf(session)) {
                setAside(queue, unfitFor(session, queue));
            }
        }
    }

    /** Takes the queue from an outdated session, and opens it for the later one that a scale-down has brought. */
    void handOver(StoredSession older, Queue queue) throws Exception {
        MQTTSessionState session = older.state();
        synchronized (session) {
            List<String> filters = subscriptions.filtersOn(queue.getName(), session);
            if (!filters.isEmpty() && !session.isAttached() && older.isStillStored() && gates.isShut(queue)) {
                setAside(queue, unfitFor(session, queue));
                older.leave(filters, queue.getName());
                synchronized (server.getPostOffice()) {
                    revive(queue);
                }
            }
        }
    }

    /** For a queue that is in no stored session here. */
    void setLateAside(Queue queue) throws Exception {
        if (gates.isShut(queue)) {
            setAside(queue, lateFor(queue));
        }
    }

    /** The ID has no outdated session any more. */
    void forget(String clientId) {
        outdated.remove(clientId);
    }

    /** Keeps the queues of a session that is about to end, until {@link #withdraw}. */
    void offer(MQTTSessionState session, long firstLate) throws Exception {
        for (String filter : SubscriptionQueues.filtersOf(session).toList()) {
            Queue queue = server.locateQueue(subscriptions.queueOf(session.getClientId(), filter));
            if (queue != null && (retire(queue, session.getClientId(), firstLate) || gates.isShut(queue))) {
                // A peer that had not heard of the retirement may have sent more.
                setAside(queue, unfitFor(session, queue));
                note(queue, new Offer(session.getClientId(), MQTTUtil.isSharedSubscription(filter)));
            }
        }
    }

    /** The same, for a session's own queue that is in no stored session here. */
    void offer(Queue queue, String clientId, long firstLate) throws Exception {
        if (retire(queue, clientId, firstLate) || gates.isShut(queue)) {
            setLateAside(queue);
            note(queue, new Offer(clientId, false));
        }
    }

    private void note(Queue queue, Offer offer) {
        offers.put(queue.getName(), offer);
        offered.computeIfAbsent(offer.clientId, first -> ConcurrentHashMap.newKeySet())
                .add(queue.getName());
    }

    /** An MQTT client has a new consumer, which has yet to start. One that left before its CONNACK only passes through its old session. */
    void onConsumer(Queue queue, String clientId) throws Exception {
        if (!gates.isShut(queue) || subscriptions.isStoredFor(clientId, queue.getName())) {
            return;
        }
        synchronized (server.getPostOffice()) {
            Offer offer = offers.get(queue.getName());
            if (offer != null && !offer.isShared && !offer.clientId.equals(clientId)) {
                throw new ActiveMQSecurityException(
                        "the queue " + queue.getName() + " belongs to another subscription");
            } else if (gates.isShut(queue)) {
                revive(queue);
            }
        }
    }

    /** Ends the queues that a connection was offered, and has not subscribed to. It does not block. */
    CompletableFuture<?> withdraw(String clientId) {
        Set<SimpleString> names = offered.remove(clientId);
        return names == null
                ? CompletableFuture.completedFuture(true)
                : BrokerTask.start(server, () -> {
                    for (SimpleString name : names) {
                        Queue queue = server.locateQueue(name);
                        if (offers.containsKey(name) && queue != null && isLeftTo(clientId, queue)) {
                            destroy(queue);
                        }
                        offers.remove(name);
                    }
                });
    }

    /** Whether it is retired, and no other member of its group may return for the backlog. */
    private boolean isLeftTo(String clientId, Queue queue) {
        return gates.isShut(queue) && !subscriptions.isUsedBesides(clientId::equals, queue);
    }

    /**
     * Retires them again after a start, and ends those that were on offer. Call it once the sessions are loaded.
     *
     * @param brought the names of the queues of sessions that Artemis may not have loaded
     */
    void load(Set<String> brought) throws Exception {
        List<Queue> shut = gates.load();
        Set<Queue> stored = MQTTStateManager.getInstance(server).getSessionStates().values().stream()
                .flatMap(session -> queuesOf(session).stream())
                .collect(Collectors.toSet());
        shut.stream()
                .filter(queue -> !stored.contains(queue)
                        && !brought.contains(queue.getName().toString()))
                .forEach(this::destroy);
        for (Queue deaf : gates.shutForGood(stored::contains)) {
            endAndSetAside(deaf);
        }
    }

    /** For an MQTT session's queue. */
    void endIfShutForGood(Queue queue) throws Exception {
        if (gates.isShutForGood(queue, true)) {
            endAndSetAside(queue);
        }
    }

    private void endAndSetAside(Queue queue) throws Exception {
        synchronized (server.getPostOffice()) {
            gates.shut(queue, 0);
        }
        destroy(queue);
    }

    void destroy(Queue queue) {
        try {
            server.destroyQueue(queue.getName(), null, true, false);
        } catch (Exception failure) {
            LoggerFactory.getLogger(RetiredQueues.class)
                    .warn(
                            "The queue {} of an outdated session stays until the next start: {}",
                            queue.getName(),
                            failure.toString());
        }
    }

    /** A clean start has asked for the end of this session's messages. */
    void purge(MQTTSessionState session) throws Exception {
        for (Queue queue : queuesOf(session)) {
            if (isLeftTo(session.getClientId(), queue)) {
                queue.deleteAllReferences();
            }
        }
    }

    /** An outdated session expires, though its device may still be using its successor. */
    void beforeDestroy(Queue queue) throws ActiveMQException {
        try {
            if (gates.isShut(queue)) {
                setAside(queue, any -> true);
            }
        } catch (Exception failure) {
            throw new ActiveMQException("the messages of " + queue.getName() + " cannot be set aside: " + failure);
        }
    }

    private static boolean hasAny(Queue queue, Filter wanted) {
        try (var backlog = queue.browserIterator()) {
            while (backlog.hasNext()) {
                if (wanted.match(backlog.next().getMessage())) {
                    return true;
                }
            }
            return false;
        }
    }

    void setAside(Queue queue, Predicate<Message> which) throws Exception {
        server.getStorageManager().waitOnOperations();
        Filter late = new MessageFilter(which);
        if ((QueueTraffic.countWithArrivals(queue) == 0 && !QueueTraffic.mayHavePages(queue)) || !hasAny(queue, late)) {
            return;
        }
        server.createQueue(
                QueueConfiguration.of(UNDELIVERED)
                        .setRoutingType(RoutingType.ANYCAST)
                        .setAutoCreated(true)
                        .setAutoCreateAddress(true),
                true);
        int moved = queue.moveReferences(
                MOVES_AT_ONCE, late, UNDELIVERED, false, server.getPostOffice().getBinding(UNDELIVERED));
        LoggerFactory.getLogger(RetiredQueues.class)
                .warn(
                        "{} messages for an outdated session of {} have gone from its queue {} to {}",
                        moved,
                        subscriptions.usersOf(queue.getName()),
                        queue.getName(),
                        UNDELIVERED);
    }
}

package io.twinlog.artemis;

import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.netty.util.AttributeKey;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.utils.CompositeAddress;

/**
 * Which MQTT sessions use each queue. A queue is one session's or one group's, and lasts while any session has it. Artemis alone
 * goes by the queue's name, which a client ID and a group can share, and counts only the members that are connected.
 */
final class SubscriptionQueues {
    /** Stops the deletion of a queue as a subscription ends. The subscription has ended all the same. */
    static final class StillInUse extends ActiveMQException {
        private static final long serialVersionUID = 1;

        StillInUse(SimpleString queue) {
            super("the queue " + queue + " stays, since another stored session has it");
            setStackTrace(new StackTraceElement[0]);
        }
    }

    private static final AttributeKey<Set<String>> JOINS_NAMESAKE =
            AttributeKey.valueOf(SubscriptionQueues.class, "joins");
    private static final AttributeKey<Boolean> LEFT_A_QUEUE = AttributeKey.valueOf(SubscriptionQueues.class, "left");
    private static final short FAILED = 0x80;

    /** @param clientIds may include some that have left */
    private record Use(boolean isShared, Set<String> clientIds) {}

    private record Creation(MQTTConnection client, SimpleString queue) {}

    /** Artemis does not tell a plugin who makes a queue, but has checked that client's rights on the same thread. */
    private static final ThreadLocal<Creation> CREATING = new ThreadLocal<>();

    final RoutingNames names;

    private final ActiveMQServer server;
    private final Map<SimpleString, Use> uses = new ConcurrentHashMap<>();
    private volatile boolean hasHadAClient;

    SubscriptionQueues(ActiveMQServer server) {
        this.server = server;
        this.names = new RoutingNames(server);
    }

    /** A queue's name does not show that a client joins the group which has its own ID as its name. */
    static void onSubscribe(Channel socket, String clientId, MqttSubscribeMessage packet) {
        String namesake = MQTTUtil.SHARED_SUBSCRIPTION_PREFIX + clientId + "/";
        for (var asked : packet.payload().topicSubscriptions()) {
            if (asked.topicFilter().startsWith(namesake)) {
                socket.attr(JOINS_NAMESAKE).setIfAbsent(ConcurrentHashMap.newKeySet());
                socket.attr(JOINS_NAMESAKE).get().add(asked.topicFilter());
            } else if (socket.attr(JOINS_NAMESAKE).get() != null) {
                socket.attr(JOINS_NAMESAKE).get().remove(namesake + asked.topicFilter());
            }
        }
    }

    /** Artemis reports {@link StillInUse} as a failure of the UNSUBSCRIBE. */
    static Object corrected(Channel socket, Object packet) {
        if (!(packet instanceof MqttUnsubAckMessage answer) || !socket.hasAttr(LEFT_A_QUEUE)) {
            return packet;
        }
        var success =
                MqttMessageBuilders.unsubAck().packetId(answer.variableHeader().messageId());
        answer.payload()
                .unsubscribeReasonCodes()
                .forEach(code -> success.addReasonCode((code & 0xFF) == FAILED ? 0 : code));
        return success.build();
    }

    void onMayCreate(MQTTConnection client, SimpleString queue) {
        CREATING.set(new Creation(client, queue));
    }

    void beforeCreate(QueueConfiguration queue) throws ActiveMQSecurityException {
        Creation last = CREATING.get();
        CREATING.remove();
        if (last != null
                && last.queue.equals(queue.getName())
                && server.getConfiguration().isClustered()) {
            List<String> resumed = resumedOn(last.queue, last.client);
            names.markNew(queue, isShared(last.client, last.queue, resumed), resumed.isEmpty());
        }
    }

    /** Call it before the broker joins its peers. */
    void markStored() throws Exception {
        for (MQTTSessionState state : states().values()) {
            for (String filter : filtersOf(state).toList()) {
                names.markOld(queueOf(state.getClientId(), filter), MQTTUtil.isSharedSubscription(filter));
            }
        }
    }

    private List<String> resumedOn(SimpleString queue, MQTTConnection client) {
        MQTTSessionState own = states().get(client.getClientID());
        return own == null ? List.of() : filtersOn(queue, own);
    }

    private boolean isShared(MQTTConnection client, SimpleString queue, List<String> resumed) {
        if (!resumed.isEmpty()) {
            return MQTTUtil.isSharedSubscription(resumed.get(0));
        }
        String clientId = client.getClientID();
        return !queue.startsWith(queueOf(clientId, ""))
                || Objects.requireNonNullElse(
                                socketOf(client).attr(JOINS_NAMESAKE).get(), Set.<String>of())
                        .stream()
                        .anyMatch(filter -> queueOf(clientId, filter).equals(queue));
    }

    /** Refuses a new subscription that would get another session's messages. */
    void beforeConsumer(MQTTConnection client, SimpleString queue) throws ActiveMQSecurityException {
        String clientId = client.getClientID();
        SimpleString name = CompositeAddress.extractQueueName(queue);
        List<String> resumed = resumedOn(name, client);
        boolean isShared = isShared(client, name, resumed);
        Queue found = server.locateQueue(name);
        boolean isAnycast = found != null && found.getRoutingType() == RoutingType.ANYCAST;
        if (!join(name, clientId, isShared, isAnycast || !resumed.isEmpty())) {
            throw new ActiveMQSecurityException("the queue " + name + " belongs to another subscription");
        }
    }

    private boolean join(SimpleString queue, String clientId, boolean isShared, boolean isEntitled) {
        return uses.compute(queue, (same, old) -> {
                    boolean fits = old != null && old.isShared && isShared;
                    if (old == null || !(fits || isUsedBesides(clientId, queue, old))) {
                        Use first = new Use(isShared, ConcurrentHashMap.newKeySet(1));
                        first.clientIds.add(clientId);
                        return first;
                    } else if (!fits && !isEntitled) {
                        old.clientIds.remove(clientId);
                        return old;
                    }
                    old.clientIds.add(clientId);
                    // So a join takes constant time on average, however large its group.
                    if (ThreadLocalRandom.current().nextInt(old.clientIds.size()) == 0) {
                        old.clientIds.removeIf(member -> !states().containsKey(member));
                    }
                    return new Use(fits, old.clientIds);
                })
                .clientIds
                .contains(clientId);
    }

    /** Whether another subscription has the queue, which may be one of the same session. */
    boolean isAnothers(SimpleString queue, String clientId, boolean isShared) {
        MQTTSessionState own = states().get(clientId);
        if (own != null
                && filtersOn(queue, own).stream().anyMatch(its -> MQTTUtil.isSharedSubscription(its) != isShared)) {
            return true;
        }
        Use use = uses.get(queue);
        return use != null && !(use.isShared && isShared) && isUsedBesides(clientId, queue, use);
    }

    /** Whether a consumer has the queue, or a stored session whose ID does not pass the test. */
    boolean isUsedBesides(Predicate<String> isLeftOut, Queue queue) {
        beforeAnEnd();
        return queue.getConsumerCount() > 0
                || usersOf(queue.getName()).stream()
                        .anyMatch(other -> !isLeftOut.test(other) && isStoredFor(other, queue.getName()));
    }

    /** It may include some that have left. */
    Set<String> usersOf(SimpleString queue) {
        return uses.getOrDefault(queue, new Use(false, Set.of())).clientIds;
    }

    boolean isStoredFor(String clientId, SimpleString queue) {
        MQTTSessionState session = states().get(clientId);
        return session != null && !filtersOn(queue, session).isEmpty();
    }

    /** Those that exist, of the session's filters that pass the test. */
    List<Queue> queuesOf(MQTTSessionState session, Predicate<String> test) {
        return filtersOf(session)
                .filter(test)
                .map(filter -> Routes.queue(server, queueOf(session.getClientId(), filter)))
                .filter(Objects::nonNull)
                .toList();
    }

    /** A connected session gets its subscription only after its consumer. */
    private boolean isUsedBesides(String clientId, SimpleString queue, Use use) {
        return sessionsOf(use)
                .filter(other -> !other.getClientId().equals(clientId))
                .anyMatch(
                        other -> other.isAttached() || !filtersOn(queue, other).isEmpty());
    }

    /**
     * Whoever ends a subscription holds its session's lock. Other deletions, such as an operator's, go ahead.
     *
     * @param hasAnHeir whether another session of the leaver's ID has the queue too
     */
    void beforeDestroy(SimpleString queue, Predicate<String> hasAnHeir) throws ActiveMQException {
        beforeAnEnd();
        Use use = uses.getOrDefault(queue, new Use(false, Set.of()));
        MQTTSessionState leaver =
                sessionsOf(use).filter(Thread::holdsLock).findAny().orElse(null);
        if (leaver == null
                || (!hasAnHeir.test(leaver.getClientId())
                        && sessionsOf(use)
                                .allMatch(other -> other.equals(leaver)
                                        || filtersOn(queue, other).isEmpty()))) {
            return;
        }
        for (String filter : filtersOn(queue, leaver)) {
            try {
                // Or a session that expires after a restart would try again for ever.
                leaver.removeSubscription(filter);
            } catch (Exception failure) {
                throw new IllegalStateException(failure);
            }
        }
        MQTTConnection client = MQTTStateManager.getInstance(server).getConnectedClient(leaver.getClientId());
        if (client != null) {
            socketOf(client).attr(LEFT_A_QUEUE).set(true);
        }
        throw new StillInUse(queue);
    }

    void afterDestroy(SimpleString queue) {
        uses.computeIfPresent(queue, (same, use) -> server.locateQueue(queue) == null ? null : use);
    }

    /** Call it before an MQTT client can act. */
    void onClient() {
        if (!hasHadAClient) {
            synchronized (this) {
                if (!hasHadAClient) {
                    load();
                    hasHadAClient = true;
                }
            }
        }
    }

    /** A session that ends gives its subscription up before the queue, and would then not be known as the queue's. */
    void beforeAnEnd() {
        if (!hasHadAClient) {
            synchronized (this) {
                if (uses.isEmpty()) {
                    load();
                }
            }
        }
    }

    private void load() {
        states().forEach((clientId, state) -> filtersOf(state)
                .forEach(filter ->
                        join(queueOf(clientId, filter), clientId, MQTTUtil.isSharedSubscription(filter), true)));
    }

    private Stream<MQTTSessionState> sessionsOf(Use use) {
        return use.clientIds.stream().map(states()::get).filter(Objects::nonNull);
    }

    List<String> filtersOn(SimpleString queue, MQTTSessionState state) {
        return FilterIndex.filtersOn(queue, state, filter -> queueOf(state.getClientId(), filter));
    }

    static Stream<String> filtersOf(MQTTSessionState state) {
        return state.getSubscriptionItems().stream()
                .map(item -> item.getSubscription().topicFilter());
    }

    SimpleString queueOf(String clientId, String filter) {
        return SimpleString.of(CompositeAddress.extractQueueName(MQTTUtil.getCoreQueueFromMqttTopic(
                CompositeAddress.extractAddressName(filter),
                clientId,
                server.getConfiguration().getWildcardConfiguration())));
    }

    private Map<String, MQTTSessionState> states() {
        return MQTTStateManager.getInstance(server).getSessionStates();
    }

    private static Channel socketOf(MQTTConnection client) {
        return ((NettyConnection) client.getTransportConnection()).getNettyChannel();
    }
}

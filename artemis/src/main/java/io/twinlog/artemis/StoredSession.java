package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.postoffice.DuplicateIDCache;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSubscriptionManager;
import org.apache.activemq.artemis.core.protocol.mqtt.PacketIdCache;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.utils.ByteUtil;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/** What a broker keeps for an MQTT client ID: its subscriptions, their messages, and its unfinished exchanges. Its calls block. */
record StoredSession(ActiveMQServer server, MQTTStateManager manager, MQTTSessionState state) {
    static Optional<StoredSession> of(ActiveMQServer server, @Nullable String clientId) {
        MQTTStateManager manager = MQTTStateManager.getInstance(server);
        return Optional.ofNullable(manager.getSessionStateIfExists(clientId))
                .map(state -> new StoredSession(server, manager, state));
    }

    /** Gives what a look at the sessions has seen, unless the broker has begun to stop. Tell Twinlog of no other. */
    static <T> T whileRunning(ActiveMQServer server, Supplier<T> look) {
        T seen = look.get();
        if (isStopping(server)) {
            throw new IllegalStateException("a broker that stops forgets its sessions, though its journal keeps them");
        }
        return seen;
    }

    static boolean isStopping(ActiveMQServer server) {
        ActiveMQServer.SERVER_STATE state = server.getState();
        return state == ActiveMQServer.SERVER_STATE.STOPPING || state == ActiveMQServer.SERVER_STATE.STOPPED;
    }

    /** Their queued messages go with them. MQTT has no way to tell the client. */
    void endForbiddenSubscriptions(Login login) throws Exception {
        synchronized (state) {
            Rights rights = login.rights();
            // A user that is disabled for a while keeps its session.
            if (login.roles().isPresent()
                    && !rights.equals(Rights.NONE)
                    && endSubscriptions(filter -> !rights.maySubscribe(filter)
                            || !rights.maySubscribe(CompositeAddress.extractAddressName(filter)))) {
                manager.storeDurableState(state);
            }
        }
    }

    /**
     * Forgets the numbers of the device's unfinished messages of QoS 2. Another broker may have released them, and Artemis would take
     * the next message with such a number for a repeat. No connection may be using the session.
     */
    void forgetPacketIds() throws Exception {
        synchronized (state) {
            DuplicateIDCache numbers =
                    publishCacheOf(server, state.getClientId()).orElse(null);
            if (numbers != null) {
                numbers.clear();
            }
        }
    }

    /** Whether Artemis has taken a message of QoS 2 with this number, which the device has yet to release. */
    static boolean hasAccepted(ActiveMQServer server, String clientId, int number) {
        return publishCacheOf(server, clientId)
                .filter(numbers -> numbers.contains(ByteUtil.intToBytes(number)))
                .isPresent();
    }

    /** Where Artemis keeps those numbers. It makes one at the session's first such message. */
    static Optional<DuplicateIDCache> publishCacheOf(ActiveMQServer server, String clientId) {
        SimpleString name =
                PacketIdCache.getCacheName(server.getInternalNamingPrefix(), clientId, PacketIdCache.TYPE.PUBLISH);
        return Optional.of(name)
                .filter(server.getPostOffice()::duplicateIDCacheExists)
                .map(server.getPostOffice()::getDuplicateIDCache);
    }

    void storeAgain() throws Exception {
        synchronized (state) {
            if (isStillStored()) {
                manager.storeDurableState(state);
            }
        }
    }

    boolean isStillStored() {
        return state.equals(manager.getSessionStateIfExists(state.getClientId()));
    }

    /** Ends these subscriptions, and leaves their queue. The caller holds the session's lock. */
    void leave(List<String> filters, SimpleString queue) throws Exception {
        for (String filter : filters) {
            state.removeSubscription(filter);
        }
        forgetDeliveries(queue);
        manager.storeDurableState(state);
    }

    /** Ends it as if it had expired. No connection may be using it. */
    void discard() throws Exception {
        synchronized (state) {
            if (state.getSession() != null && state.isWill() && state.isFailed()) {
                state.getSession().sendWillMessage();
            }
            endSubscriptions(filter -> true);
        }
        forget();
    }

    /** Ends it with no will, and leaves its queues. No connection may be using it. */
    void forget() throws Exception {
        String clientId = state.getClientId();
        synchronized (state) {
            state.setWill(false);
            manager.removeDurableSubscriptionState(clientId);
            forgetExchanges(server, clientId);
            manager.removeSessionState(clientId, state);
        }
        // Twinlog is about to forget that it was stale.
        server.getStorageManager().waitOnOperations();
    }

    /** Artemis keeps these apart from the session, and so still has them if that had no subscription at its last stop. */
    static boolean hasExchanges(ActiveMQServer server, String clientId) {
        return MQTTStateManager.getInstance(server).packetIdCorrelationExistsForClient(clientId)
                || cacheNames(server, clientId).stream().anyMatch(server.getPostOffice()::duplicateIDCacheExists);
    }

    /** The open numbers of both directions. No connection may be using the ID. */
    static void forgetExchanges(ActiveMQServer server, String clientId) throws Exception {
        MQTTStateManager.getInstance(server).clearPacketIdCorrelation(clientId);
        for (SimpleString cache : cacheNames(server, clientId)) {
            server.getPostOffice().deleteDuplicateCache(cache);
        }
    }

    private static List<SimpleString> cacheNames(ActiveMQServer server, String clientId) {
        return Stream.of(PacketIdCache.TYPE.values())
                .map(kind -> PacketIdCache.getCacheName(server.getInternalNamingPrefix(), clientId, kind))
                .toList();
    }

    private boolean endSubscriptions(Predicate<String> which) throws Exception {
        List<SubscriptionItem> ending = state.getSubscriptionItems().stream()
                .filter(item -> which.test(item.getSubscription().topicFilter()))
                .toList();
        for (SubscriptionItem item : ending) {
            String filter = item.getSubscription().topicFilter();
            ServerConsumer consumer = item.getConsumer();
            state.removeSubscription(filter);
            if (consumer != null) {
                consumer.close(false);
                forgetDeliveries(consumer.getQueueName());
            }
            MQTTSubscriptionManager.cleanSubscriptionQueue(filter, state.getClientId(), server, queue -> {
                forgetDeliveries(queue);
                destroyUnlessInUse(queue);
            });
        }
        return !ending.isEmpty();
    }

    private void destroyUnlessInUse(SimpleString queue) throws Exception {
        try {
            server.destroyQueue(queue, null, false, true);
        } catch (SubscriptionQueues.StillInUse expected) {
            // It goes with the last of its sessions.
        }
    }

    private void forgetDeliveries(SimpleString queue) {
        state.removeCoreDeliveryInfos(queue);
        manager.removePacketIdCorrelations(state.getClientId(), queue);
    }
}

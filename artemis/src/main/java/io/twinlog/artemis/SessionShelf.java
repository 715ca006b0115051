package io.twinlog.artemis;

import io.twinlog.broker.EndedSessions;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/** All of a broker's {@link StoredSession}s. */
record SessionShelf(ActiveMQServer server, LocalIds ids, SessionStamps stamps, SubscriptionQueues subscriptions)
        implements EndedSessions.Shelf {
    /** Loads them before the first acceptor does, which then does so again. Returns whether there are any. */
    boolean loadEarly() throws Exception {
        if (server.locateQueue(MQTTUtil.MQTT_SESSION_STORE) != null) {
            MQTTStateManager.getInstance(server).init();
        }
        return !clientIds().isEmpty();
    }

    @Override
    public Set<String> clientIds() {
        return whileRunning(
                () -> MQTTStateManager.getInstance(server).getSessionStates().keySet());
    }

    private <T> T whileRunning(Supplier<T> look) {
        T seen = look.get();
        ActiveMQServer.SERVER_STATE state = server.getState();
        if (state == ActiveMQServer.SERVER_STATE.STOPPING || state == ActiveMQServer.SERVER_STATE.STOPPED) {
            throw new IllegalStateException("a broker that stops forgets its sessions, though its journal keeps them");
        }
        return seen;
    }

    @Override
    public @Nullable String stampOf(String clientId) {
        return whileRunning(() -> Optional.ofNullable(stamps.of(clientId))).orElse(null);
    }

    @Override
    public boolean reserve(String clientId, CompletableFuture<?> until, Runnable onceFree) {
        return ids.reserve(clientId, until, onceFree);
    }

    @Override
    public CompletableFuture<?> discard(String clientId) {
        StoredSession stored =
                whileRunning(() -> StoredSession.of(server, clientId)).orElse(null);
        subscriptions.beforeAnEnd();
        return stored == null ? CompletableFuture.completedFuture(true) : BrokerTask.start(server, stored::discard);
    }
}

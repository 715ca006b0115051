package io.twinlog.artemis;

import io.twinlog.broker.EndedSessions;
import io.twinlog.broker.Fate;
import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import io.twinlog.protocol.Version;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.jspecify.annotations.Nullable;

/** All of a broker's {@link StoredSession}s. */
record SessionShelf(
        ActiveMQServer server,
        LocalIds ids,
        SessionStamps stamps,
        SubscriptionQueues subscriptions,
        RetiredQueues retired,
        MoveTimes moves,
        DelayedWills wills,
        BroughtSessions brought,
        SessionExpiries expiries)
        implements EndedSessions.Shelf {
    /** Loads them before the first acceptor does, which then does so again. Returns whether there are any. */
    boolean loadEarly() throws Exception {
        if (server.locateQueue(MQTTUtil.MQTT_SESSION_STORE) != null) {
            MQTTStateManager.getInstance(server).init();
        }
        return !clientIds().isEmpty();
    }

    /** With those that a scale-down has brought, and those of which Artemis has kept only the unreleased messages. */
    @Override
    public Set<String> clientIds() {
        Set<String> all = new HashSet<>(StoredSession.whileRunning(
                server,
                () -> MQTTStateManager.getInstance(server).getSessionStates().keySet()));
        all.addAll(brought.clientIds());
        for (String clientId : stamps.clientIds()) {
            if (!all.contains(clientId) && hasUnreleased(clientId)) {
                all.add(clientId);
            }
        }
        return all;
    }

    private boolean hasUnreleased(String clientId) {
        return !expiries.hasExpired(clientId)
                && StoredSession.whileRunning(
                        server, () -> !LocalReceipts.openOn(server, clientId).isEmpty());
    }

    @Override
    public boolean isStopping() {
        return StoredSession.isStopping(server);
    }

    /**
     * The row has the receipts of unreleased messages, and says whether their device, or that of a held will, has been elsewhere. A
     * session leaves both behind, so it is looked for first.
     */
    @Override
    public boolean needsRecordOf(String clientId) {
        return find(clientId).isPresent()
                || wills.holdsOneOf(clientId)
                || brought.has(clientId)
                || hasUnreleased(clientId);
    }

    private Optional<StoredSession> find(String clientId) {
        return StoredSession.whileRunning(server, () -> StoredSession.of(server, clientId));
    }

    @Override
    public @Nullable String stampOf(String clientId) {
        return find(clientId).isEmpty() && hasUnreleased(clientId)
                ? stamps.lastOf(clientId)
                : brought.stampOf(clientId);
    }

    @Override
    public boolean reserve(String clientId, CompletableFuture<?> until, Runnable onceFree) {
        return ids.reserve(clientId, until, onceFree);
    }

    @Override
    public CompletableFuture<?> discard(String clientId) {
        onCurrent(clientId);
        return brought.discard(clientId).thenCompose(ended -> change(clientId, this::discard));
    }

    private CompletableFuture<?> forgetExchanges(String clientId) {
        return StoredSession.hasExchanges(server, clientId)
                ? BrokerTask.start(server, () -> StoredSession.forgetExchanges(server, clientId))
                : CompletableFuture.completedFuture(true);
    }

    private void discard(StoredSession stored) throws Exception {
        retired.purge(stored.state());
        stored.discard();
    }

    @Override
    public void onMoved(String clientId, Version at) {
        moves.onMoved(clientId, at);
        brought.onMoved(clientId, at, () -> moves.firstLateAfter(at));
    }

    @Override
    public void onCurrent(String clientId) {
        moves.forget(clientId);
        retired.forget(clientId);
    }

    @Override
    public CompletableFuture<?> retire(String clientId) {
        long firstLate = moves.firstLate(clientId);
        return change(clientId, stored -> {
                    stored.forgetPacketIds();
                    retired.retire(stored.state(), firstLate);
                })
                .thenCompose(own -> brought.review(clientId));
    }

    /** Takes from the ID's stored session all that a new connection must not resume. No other connection may be using it. */
    CompletableFuture<?> prepare(String clientId, Login login, Fate fate) {
        StoredSession stored = find(clientId).orElse(null);
        long firstLate = moves.firstLate(clientId);
        if (stored == null || fate != Fate.CURRENT) {
            onCurrent(clientId);
        }
        if (stored == null) {
            return forgetExchanges(clientId);
        } else if (fate == Fate.ENDED) {
            return BrokerTask.start(server, () -> discard(stored));
        } else if (fate == Fate.OUTDATED) {
            return BrokerTask.start(server, () -> {
                retired.offer(stored.state(), firstLate);
                stored.forget();
            });
        }
        return login.rights().subscribe().equals(Rights.Topics.ALL)
                ? CompletableFuture.completedFuture(true)
                : BrokerTask.start(server, () -> stored.endForbiddenSubscriptions(login));
    }

    /** What the broker itself knows may add to a verdict, since a restore can make Twinlog forget a move. */
    Fate fateOf(String clientId, Fate judged, boolean isCleanStart) {
        boolean isOutdated = judged == Fate.OUTDATED
                || (judged == Fate.CURRENT
                        && StoredSession.of(server, clientId)
                                .filter(stored -> retired.hasRetired(stored.state()))
                                .isPresent());
        return !isOutdated ? judged : isCleanStart ? Fate.ENDED : Fate.OUTDATED;
    }

    /** A peer that scales down sends its sessions' records. Each would replace that of this broker's own session at the next start. */
    void afterSend(Message message) throws ActiveMQException {
        if (!MQTTUtil.MQTT_SESSION_STORE.equals(message.getAddress())) {
            return;
        }
        StoredSession own = StoredSession.of(server, message.getStringProperty(Message.HDR_LAST_VALUE_NAME))
                .orElse(null);
        try {
            if (own != null) {
                own.storeAgain();
            }
        } catch (Exception failure) {
            throw new ActiveMQException("a session's record cannot be stored again: " + failure);
        }
    }

    void onConsumer(ServerConsumer consumer) throws ActiveMQException {
        ServerSession session = server.getSessionByID(consumer.getSessionID());
        if (session == null || !(session.getRemotingConnection() instanceof MQTTConnection client)) {
            return;
        }
        Queue queue = consumer.getQueue();
        try {
            retired.onConsumer(queue, client.getClientID());
        } catch (ActiveMQException refusal) {
            throw refusal;
        } catch (Exception failure) {
            throw new ActiveMQException("the queue " + queue.getName() + " cannot be used again: " + failure);
        }
    }

    private interface Change {
        void apply(StoredSession stored) throws Exception;
    }

    /** For a session that has ended or moved. If Artemis has kept only its numbers, those go. */
    private CompletableFuture<?> change(String clientId, Change change) {
        StoredSession stored = find(clientId).orElse(null);
        subscriptions.beforeAnEnd();
        return stored == null ? forgetExchanges(clientId) : BrokerTask.start(server, () -> change.apply(stored));
    }
}

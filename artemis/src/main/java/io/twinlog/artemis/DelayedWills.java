package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.twinlog.broker.Arrivals;
import io.twinlog.broker.Broker;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/**
 * Drops the delayed will of a device that has been back on another broker. Artemis knows only of those that return to it. A will that
 * falls due while Twinlog cannot be asked waits until it can.
 */
final class DelayedWills {
    /** After an outage, brokers need this long to list their devices again, and the watch to catch up. */
    private static final long GRACE_MILLIS = 3000;

    private static final int MOST_REFUSALS = 5;

    private final ActiveMQServer server;
    private final Broker broker;
    private final BoundedWait twinlog;
    private final Arrivals arrivals;
    private final Map<String, HeldWill> held = new ConcurrentHashMap<>();
    private final Cache<MQTTSessionState, Boolean> moved =
            Caffeine.newBuilder().weakKeys().build();

    private volatile boolean isClosed;

    DelayedWills(ActiveMQServer server, Broker broker) {
        this.server = server;
        this.broker = broker;
        this.twinlog = new BoundedWait(() -> broker.owner(broker.name()));
        this.arrivals = new Arrivals(broker, this::onArrival);
    }

    /** A client with a delayed will may be let in once this completes. */
    CompletableFuture<?> expectOne() {
        return arrivals.follow();
    }

    /** The device has its ID on this broker again. The watch may miss that. */
    void onReturn(String clientId) {
        held.remove(clientId);
        stateOf(clientId).ifPresent(moved::invalidate);
    }

    private void onArrival(String clientId, String onBroker) {
        stateOf(clientId)
                .or(() -> Optional.ofNullable(held.get(clientId)).map(HeldWill::stored))
                .ifPresent(state -> {
                    if (onBroker.equals(broker.name())) {
                        moved.invalidate(state);
                    } else {
                        moved.put(state, true);
                    }
                });
    }

    /** The check of its permission is all that a plugin hears of a will. */
    CheckedSecurityStore.Check after(CheckedSecurityStore.Check others) {
        return (client, action, address, queue) -> {
            others.require(client, action, address, queue);
            if (action == CheckType.SEND && client.getRemotingConnection() instanceof MQTTConnection mqtt) {
                MQTTSessionState state = stateOf(mqtt.getClientID()).orElse(null);
                if (state != null && isSendingDelayedWill(state)) {
                    requireAbsence(state);
                }
            }
        };
    }

    private Optional<MQTTSessionState> stateOf(@Nullable String clientId) {
        return server.isActive() ? StoredSession.of(server, clientId).map(StoredSession::state) : Optional.empty();
    }

    /** A session that ends with its connection leaves no delay. */
    private static boolean isSendingDelayedWill(MQTTSessionState state) {
        return Thread.holdsLock(state)
                && state.getWillStatus() == MQTTSessionState.WillStatus.SENDING
                && state.getWillDelayInterval() > 0
                && state.getClientSessionExpiryInterval() != 0;
    }

    boolean hasMoved(MQTTSessionState state) {
        return moved.getIfPresent(state) != null;
    }

    private void requireAbsence(MQTTSessionState state) throws ActiveMQSecurityException {
        String fate = "is dropped, since its device has connected to another broker";
        try {
            if (!hasMoved(state) && !twinlog.await(() -> isElsewhere(state.getClientId()))) {
                return;
            }
        } catch (TimeoutException outage) {
            fate = "waits until Twinlog can say whether its device is back";
            HeldWill will = HeldWill.of(state);
            held.put(state.getClientId(), will);
            judgeLater(will, false, 0);
        }
        // Or Artemis would try again at its next scan.
        state.setWill(false);
        throw new ActiveMQSecurityException("the will " + fate);
    }

    /** It is sent once its device was absent at two looks in a row. */
    private void judgeLater(HeldWill will, boolean wasAbsent, int refusals) {
        String clientId = will.stored().getClientId();
        var unused = new CompletableFuture<String>()
                .completeOnTimeout(
                        clientId,
                        GRACE_MILLIS + ThreadLocalRandom.current().nextLong(GRACE_MILLIS / 3),
                        TimeUnit.MILLISECONDS)
                .thenCompose(this::isElsewhere)
                .whenComplete((isBack, outage) -> {
                    if (isClosed || !will.equals(held.get(clientId))) {
                        return;
                    }
                    if (outage != null) {
                        judgeLater(will, false, refusals);
                    } else if (isBack) {
                        held.remove(clientId, will);
                    } else if (wasAbsent) {
                        var unusedSend = BrokerTask.start(server, () -> send(will, refusals));
                    } else {
                        judgeLater(will, true, refusals);
                    }
                });
    }

    /** A refusal may only mean that the check of its password was slow. */
    private void send(HeldWill will, int refusals) {
        String clientId = will.stored().getClientId();
        synchronized (will.stored()) {
            if (!will.equals(held.get(clientId))
                    || hasMoved(will.stored())
                    || will.send()
                    || refusals == MOST_REFUSALS) {
                held.remove(clientId, will);
            } else {
                judgeLater(will, true, refusals + 1);
            }
        }
    }

    /** News may be late or lost. */
    private CompletableFuture<Boolean> isElsewhere(String clientId) {
        return broker.owner(clientId)
                .thenApply(owner ->
                        owner.filter(its -> !its.broker().equals(broker.name())).isPresent());
    }

    /** The broker is stopping, and would forget them. */
    void sendInDoubt() {
        held.values().forEach(will -> send(will, MOST_REFUSALS));
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    void close() {
        isClosed = true;
    }
}

package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.twinlog.broker.Arrivals;
import io.twinlog.broker.Broker;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.jspecify.annotations.Nullable;

/** Drops the delayed will of a device that has been back on another broker. Artemis knows only of those that return to it. */
final class DelayedWills {
    private final ActiveMQServer server;
    private final Broker broker;
    private final BoundedWait twinlog;
    private final Arrivals arrivals;
    private final Cache<MQTTSessionState, Boolean> moved =
            Caffeine.newBuilder().weakKeys().build();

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

    private void onArrival(String clientId, String onBroker) {
        stateOf(clientId).ifPresent(state -> {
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
                if (state != null && isSendingDelayedWill(state) && (hasMoved(state) || isElsewhere(state))) {
                    // Or Artemis would try again at its next scan.
                    state.setWill(false);
                    throw new ActiveMQSecurityException(
                            "the will is dropped, since its device has connected to another broker");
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

    /** News may be late or lost. In doubt, a will is published. */
    private boolean isElsewhere(MQTTSessionState state) {
        try {
            return twinlog.await(() -> broker.owner(state.getClientId()))
                    .filter(owner -> !owner.broker().equals(broker.name()))
                    .isPresent();
        } catch (TimeoutException outage) {
            return false;
        }
    }
}

package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.twinlog.broker.Arrivals;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Fate;
import io.twinlog.broker.Login;
import io.twinlog.broker.SealedPasswords;
import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSession;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Drops the delayed will of a device that has been back on another broker. Artemis knows only of those that return to it. A will that
 * falls due while Twinlog cannot be asked waits until it can, in the broker's journal.
 */
final class DelayedWills {
    /** After an outage, brokers need this long to list their devices again, and the watch to catch up. */
    private static final long GRACE_MILLIS = 3000;

    private static final int MOST_FAILURES = 5;

    private static final VarHandle CONNECTION =
            PrivateFields.find(MQTTSession.class, "connection", MQTTConnection.class);

    private record Held(HeldWill will, MQTTSessionState stored) {}

    private final ActiveMQServer server;
    private final ConnectionLogins logins;
    private final SessionStamps stamps;
    private final JournalMap journal;
    private final Broker broker;
    private final BoundedWait twinlog;
    private final DueWills due;
    private final Arrivals arrivals;
    private final SealedPasswords passwords;
    private final Map<String, Held> held = new ConcurrentHashMap<>();
    /** The sessions whose wills have just been refused, until Artemis shows the message. */
    private final Map<RemotingConnection, MQTTSessionState> toHold = new ConcurrentHashMap<>();

    private final Cache<MQTTSessionState, Boolean> moved =
            Caffeine.newBuilder().weakKeys().build();

    private volatile boolean isClosed;

    DelayedWills(ActiveMQServer server, Broker broker, ConnectionLogins logins, SessionStamps stamps) {
        this.server = server;
        this.stamps = stamps;
        this.logins = logins;
        this.journal = new JournalMap(server, "twinlog.wills");
        this.broker = broker;
        this.twinlog = new BoundedWait(() -> broker.owner(broker.name()));
        this.due = new DueWills(
                () -> MQTTStateManager.getInstance(server).getSessionStates().values(), this::prepare);
        this.arrivals = new Arrivals(broker, this::onArrival);
        this.passwords = new SealedPasswords(broker);
    }

    /** The broker must have read its journal. */
    void load() {
        journal.load();
        for (String clientId : journal.keys()) {
            String text = journal.get(clientId);
            if (text != null && !held.containsKey(clientId)) {
                hold(new Held(HeldWill.parse(text), new MQTTSessionState(clientId)));
            }
        }
    }

    private void hold(Held will) {
        held.put(will.stored().getClientId(), will);
        judgeLater(will, false, 0);
    }

    private void drop(Held will) {
        String clientId = will.stored().getClientId();
        synchronized (journal) {
            if (held.remove(clientId, will)) {
                journal.remove(clientId);
            }
        }
    }

    /** A client with a delayed will may be let in once this completes. */
    CompletableFuture<?> expectOne() {
        return CompletableFuture.allOf(arrivals.follow(), passwords.prepare());
    }

    /** The device has its ID on this broker again. The watch may miss that. */
    void onReturn(String clientId) {
        Optional.ofNullable(held.get(clientId)).ifPresent(this::drop);
        stateOf(clientId).ifPresent(moved::invalidate);
    }

    private void onArrival(String clientId, String onBroker) {
        Stream.concat(
                        stateOf(clientId).stream(),
                        Stream.ofNullable(held.get(clientId)).map(Held::stored))
                .forEach(state -> {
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
                    requireAbsence(mqtt, state);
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

    /** Asks all that a will which is due would wait for. Gives whether its device is back elsewhere. */
    private CompletableFuture<Boolean> prepare(MQTTSessionState state) {
        MQTTSession last = state.getSession();
        logins.prepareForWill(last == null ? null : (MQTTConnection) CONNECTION.get(last));
        return isElsewhere(state.getClientId());
    }

    private void requireAbsence(MQTTConnection connection, MQTTSessionState state) throws ActiveMQSecurityException {
        String fate = "is dropped, since its device has connected to another broker";
        try {
            if (!hasMoved(state) && !twinlog.await(() -> due.answerFor(state))) {
                return;
            }
        } catch (TimeoutException outage) {
            fate = "waits until Twinlog can say whether its device is back";
            toHold.put(connection, state);
        }
        // Or Artemis would try again at its next scan.
        state.setWill(false);
        throw new ActiveMQSecurityException("the will " + fate);
    }

    void onRefused(ServerSession session, Message message) {
        MQTTSessionState state = toHold.isEmpty() ? null : toHold.remove(session.getRemotingConnection());
        if (state == null) {
            return;
        }
        Login login = logins.loginOf(session.getRemotingConnection(), null).orElseThrow();
        HeldWill will = HeldWill.of(login, passwords, state.getWillTopic(), message);
        synchronized (journal) {
            hold(new Held(will, state));
            journal.put(state.getClientId(), will.text());
        }
    }

    /** It is sent once its device was absent at two looks in a row. */
    private void judgeLater(Held will, boolean wasAbsent, int failures) {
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
                        judgeLater(will, false, failures);
                    } else if (isBack) {
                        var unusedDrop = BrokerTask.start(server, () -> drop(will));
                    } else if (wasAbsent) {
                        sendIfAllowed(will, failures);
                    } else {
                        var unusedWatch = arrivals.follow();
                        judgeLater(will, true, failures);
                    }
                });
    }

    private void sendIfAllowed(Held will, int failures) {
        var unused = isAllowed(will).whenComplete((isAllowed, outage) -> {
            if (outage != null) {
                judgeLater(will, false, failures);
            } else {
                var unusedSend = BrokerTask.start(server, isAllowed ? () -> send(will, failures) : () -> drop(will));
            }
        });
    }

    private void send(Held will, int failures) {
        try {
            synchronized (will.stored()) {
                if (will.equals(held.get(will.stored().getClientId())) && !hasMoved(will.stored())) {
                    will.will().send(server);
                }
                drop(will);
            }
        } catch (Exception failure) {
            LoggerFactory.getLogger(DelayedWills.class).warn("A will that was held cannot be sent", failure);
            if (failures == MOST_FAILURES) {
                drop(will);
            } else {
                judgeLater(will, true, failures + 1);
            }
        }
    }

    private CompletableFuture<Boolean> isAllowed(Held kept) {
        HeldWill will = kept.will();
        return will.user().isEmpty()
                ? CompletableFuture.completedFuture(true)
                : passwords
                        .rightsLeftTo(
                                will.user(),
                                will.hashFingerprint(),
                                will.sealedPassword(),
                                kept.stored().getClientId())
                        .thenApplyAsync(
                                rights -> new Permissions(server)
                                        .mayStillPublish(rights, will.message().getAddressSimpleString()),
                                server.getThreadPool());
    }

    /** Whether the device is on another broker, or has been since its session here. News may be late or lost. */
    private CompletableFuture<Boolean> isElsewhere(String clientId) {
        return broker.owner(clientId)
                .thenCombine(
                        broker.sessionAudit().fateOf(clientId, stamps.lastOf(clientId), List.of()),
                        (owner, fate) -> fate != Fate.CURRENT
                                || owner.filter(its -> !its.broker().equals(broker.name()))
                                        .isPresent());
    }

    boolean holdsOneOf(String clientId) {
        return held.containsKey(clientId);
    }

    boolean holdsAny() {
        return !held.isEmpty();
    }

    void close() {
        isClosed = true;
    }
}

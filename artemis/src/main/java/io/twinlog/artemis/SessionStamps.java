package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.activemq.artemis.core.persistence.impl.journal.AbstractJournalStorageManager;
import org.apache.activemq.artemis.core.persistence.impl.journal.BatchingIDGenerator;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.jspecify.annotations.Nullable;

/** The stamp of each stored MQTT session. They are in the broker's journal, and so go wherever the sessions go, as to a backup. */
final class SessionStamps {
    /** In place of the stamp of a session that has none. */
    static final String NONE = "";

    private static final String MAP = "twinlog.sessions";

    /** An ID above those of the queues that were made under the plugin, and below those of the broker's next run. */
    private static final String RUN_ENDS_AT = "endsAt";

    /** After a crash, Artemis skips the rest of its batch of IDs. */
    private static final VarHandle BATCH_END = PrivateFields.find(BatchingIDGenerator.class, "nextID", long.class);

    private final ActiveMQServer server;
    private final SubscriptionQueues subscriptions;
    private final JournalMap runs;
    private final JournalMap stamps;
    private volatile boolean isLoaded;
    private boolean isRunning;

    SessionStamps(ActiveMQServer server, SubscriptionQueues subscriptions) {
        this.subscriptions = subscriptions;
        this.server = server;
        this.runs = new JournalMap(server, "twinlog.runs");
        this.stamps = new JournalMap(server, MAP);
    }

    /** The broker must have read its journal. */
    private JournalMap stamps() {
        if (!isLoaded) {
            synchronized (this) {
                if (!isLoaded) {
                    stamps.load();
                    isLoaded = true;
                }
            }
        }
        return stamps;
    }

    /** Null if there is no session, or it ends with its connection and has none. A stamp outlasts an expired session, and then counts for nothing. */
    @Nullable
    String of(String clientId) {
        return StoredSession.whileRunning(server, () -> StoredSession.of(server, clientId))
                .map(session -> Optional.ofNullable(stamps().get(clientId))
                        .orElse(session.state().getClientSessionExpiryInterval() == 0 ? null : NONE))
                .orElse(null);
    }

    /** That of the ID's last session, which may have expired. It stays for as long as the ID is present for {@link #keepOnly}. */
    String lastOf(String clientId) {
        return Objects.requireNonNullElse(stamps().get(clientId), NONE);
    }

    /** It blocks. */
    void putIfAbsent(String clientId, String stamp) {
        stamps().putIfAbsent(clientId, stamp);
    }

    /** It blocks. The caller must be present for {@link #keepOnly}. */
    void put(String clientId, String stamp) {
        stamps().put(clientId, stamp);
    }

    /** It blocks. No other stamp is stored between the test and this one. {@link #NONE} takes the ID's stamp away. */
    void putIf(String clientId, String stamp, BooleanSupplier isDue) {
        if (stamp.equals(NONE)) {
            stamps().removeIf(clientId, same -> isDue.getAsBoolean());
        } else {
            stamps().putIf(clientId, stamp, isDue);
        }
    }

    Iterable<String> clientIds() {
        return stamps().keys();
    }

    void keepOnly(Predicate<String> isPresent) {
        for (String clientId : clientIds()) {
            stamps().removeIf(clientId, isPresent.negate());
        }
    }

    /** Call it every few seconds, in case of a crash. */
    synchronized void noteRun() {
        if (isRunning && server.getStorageManager() instanceof AbstractJournalStorageManager journal) {
            // The run's first ID begins its batch.
            var unused = journal.generateID();
            runs.put(RUN_ENDS_AT, Long.toString((long)
                    BATCH_END.getVolatile((BatchingIDGenerator) journal.getIDGenerator())));
        }
    }

    /** The broker may run without the plugin from now on. */
    synchronized void noteStop() {
        if (isRunning) {
            isRunning = false;
            runs.put(RUN_ENDS_AT, Long.toString(server.getStorageManager().generateID()));
        }
    }

    /** Takes its stamp from each session that has no queue from the plugin's last run, since it may be another's by now. */
    synchronized void forgetReplaced() {
        runs.load();
        long endedAt =
                Optional.ofNullable(runs.get(RUN_ENDS_AT)).map(Long::valueOf).orElse(Long.MAX_VALUE);
        for (String clientId : stamps().keys()) {
            List<Queue> own = StoredSession.of(server, clientId)
                    .map(session ->
                            subscriptions.queuesOf(session.state(), filter -> !MQTTUtil.isSharedSubscription(filter)))
                    .orElse(List.of());
            if (!own.isEmpty()
                    && own.stream().allMatch(queue -> queue.getID() > endedAt)
                    && !wasGivenAfter(endedAt, clientId)) {
                stamps.remove(clientId);
            }
        }
        isRunning = true;
        noteRun();
    }

    /** A plugin of 0.7.0 stamps its sessions, but keeps no record of its run. */
    private boolean wasGivenAfter(long id, String clientId) {
        var stamp = server.getStorageManager().getPersistedKeyValuePairs(MAP).get(clientId);
        return stamp != null && stamp.getStoreId() > id;
    }
}

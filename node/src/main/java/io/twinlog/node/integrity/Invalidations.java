package io.twinlog.node.integrity;

import io.twinlog.cluster.Logs;
import io.twinlog.node.replica.Engine;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.Invalidation;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Has an {@link Invalidation} follow each difference that this node learns of. Every node that learns of it does so, until it
 * finds one in the log, so it is written even if the wrong node or the lock manager dies.
 */
final class Invalidations {
    /** The lock manager usually knows of the difference, and has acted by then. */
    private static final long ASK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final Logs logs;
    private final Clock clock;
    private final Engine engine;

    /** Up to which version wrong rows may have been served. */
    private final Map<Invalidation, Version> owed = new EnumMap<>(Invalidation.class);

    private long askAt;

    Invalidations(Logs logs, Clock clock, Engine engine) {
        this.logs = logs;
        this.clock = clock;
        this.engine = engine;
    }

    void onDifference(Storage storage) {
        if (owed.isEmpty()) {
            askAt = clock.nowNanos() + ASK_PERIOD_NANOS;
        }
        owed.merge(
                Invalidation.of(storage),
                new Version(engine.epoch(), engine.memory().committed().position()),
                (earlier, now) -> earlier.compareTo(now) > 0 ? earlier : now);
    }

    /** Forgets what the log has settled. The notes must have no uncommitted change. */
    void readNotes() {
        owed.entrySet()
                .removeIf(one -> one.getValue().epoch() != engine.epoch()
                        || one.getValue().position() <= one.getKey().notedIn(engine.memory()));
    }

    Set<Invalidation> owed() {
        return owed.keySet();
    }

    void askLockManager() {
        if (!owed.isEmpty() && clock.nowNanos() >= askAt && logs.status().ready()) {
            askAt = clock.nowNanos() + ASK_PERIOD_NANOS;
            owed.keySet()
                    .forEach(kind -> logs.send(
                            logs.leaderAddress(), Lane.CONTROL, new ChecksumMessage.Invalidate(kind.storage).encode()));
        }
    }
}

package io.twinlog.core.manager;

import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.NodeLog;
import io.twinlog.core.state.DiskCommand;
import io.twinlog.core.state.ExpiryClock;
import io.twinlog.core.state.StoredTime;
import io.twinlog.core.state.StoredTime.Witness;
import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Table;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Starts the cluster's time on a new lock manager, and keeps it on disk for as long as disk rows can expire. After a reset it goes on
 * from what was stored, and counts the time between only by a machine that has stayed up. Wall clocks cannot tell an outage from their own error.
 */
final class TimeKeeper {
    private static final Logger LOG = NodeLog.of(TimeKeeper.class);

    /** What is stored of the clocks may make rows early by this much before it is corrected. */
    static final long TOLERANCE_MILLIS = 100;

    /** It may make them late by more, since slow answers would otherwise have it corrected all the time. */
    private static final long LATE_TOLERANCE_MILLIS = 1000;

    private static final long STORE_MILLIS = 10_000;
    private static final long ASK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** While no seat that has answered can tell the time, the others are awaited for this long. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EngineContext context;
    private final long registration;
    private final ExpiryClock clock;
    private final SeatClocks seats;

    private @Nullable StoredTime stored;
    private boolean hasAsked;
    private long patienceEndNanos;
    private long nextAskNanos;

    TimeKeeper(EngineContext context, long registration, SeatClocks.Asker asker) {
        this.context = context;
        this.registration = registration;
        clock = context.memory().expiryClock();
        seats = new SeatClocks(context.logs(), context.clock(), asker);
        stored = context.disk().time();
        if (!clock.resume(context.clock()) && !isNeeded()) {
            clock.start(context.clock(), context.clock().wallMillis() + leadInSchema());
        }
    }

    /** Below feature level 4 the tables' definitions say how the time stands to the lock manager's wall clock. */
    boolean isKeptInSchema() {
        return context.logs().featureLevel() < FeatureLevel.RELEASE_0_5;
    }

    private boolean isNeeded() {
        return !isKeptInSchema()
                && clock.tables().stream().anyMatch(table -> TableRef.of(table).onDisk());
    }

    private long leadInSchema() {
        return clock.tables().stream().mapToLong(Table::clockLeadMillis).min().orElse(0);
    }

    byte[] newNote() {
        return clock.newNote(registration);
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (clock.isRunning() && !isNeeded()) {
            return Long.MAX_VALUE;
        }
        boolean due = !hasAsked || nowNanos >= nextAskNanos;
        if (due) {
            patienceEndNanos = hasAsked ? patienceEndNanos : nowNanos + PATIENCE_NANOS;
            hasAsked = true;
            nextAskNanos = nowNanos + ASK_NANOS;
            seats.askAll();
        }
        if (!clock.isRunning() && (witnessedTime().isPresent() || hasHeardAll(nowNanos))) {
            clock.start(context.clock(), timeAfterReset());
            store();
        } else if (clock.isRunning() && due && isOutdated(hasHeardAll(nowNanos))) {
            store();
        }
        return nextAskNanos - nowNanos;
    }

    private boolean hasHeardAll(long nowNanos) {
        return seats.allHaveAnswered() || nowNanos >= patienceEndNanos;
    }

    private OptionalLong witnessedTime() {
        return seats.timeBy(stored == null ? List.of() : stored.witnesses());
    }

    private long timeAfterReset() {
        if (stored == null) {
            // Release 0.4 stored no time.
            return seats.middleWallMillis() + leadInSchema();
        }
        OptionalLong witnessed = witnessedTime();
        if (witnessed.isEmpty()) {
            LOG.info(
                    "No seat that has answered can tell how long the cluster was down, so disk rows expire late by that time");
        }
        return Math.max(stored.millis(), witnessed.orElse(stored.millis()));
    }

    /** @param heardAll until then, a witness that is missing may only be slow */
    private boolean isOutdated(boolean heardAll) {
        if (stored == null) {
            return true;
        }
        StoredTime now = now();
        long age = now.millis() - stored.millis();
        List<Witness> before = stored.witnesses();
        return age > STORE_MILLIS
                || age < -TOLERANCE_MILLIS
                || (heardAll && before.size() > now.witnesses().size())
                || !now.witnesses().stream().allMatch(witness -> before.stream().anyMatch(old -> holds(old, witness)));
    }

    private static boolean holds(Witness old, Witness fresh) {
        long early = old.leadMillis() - fresh.leadMillis();
        return old.seat().equals(fresh.seat())
                && old.boot() == fresh.boot()
                && early <= TOLERANCE_MILLIS
                && early >= -LATE_TOLERANCE_MILLIS;
    }

    private StoredTime now() {
        long millis = clock.nowMillis();
        return new StoredTime(millis, seats.witnesses(millis));
    }

    /** The disk log keeps its order, so no row that is written from now on can be stored without this. */
    void store() {
        if (!isKeptInSchema()) {
            stored = now();
            context.logs().proposeDisk(new DiskCommand.Time(registration, stored).encode());
        }
    }
}

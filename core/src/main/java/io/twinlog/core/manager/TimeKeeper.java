package io.twinlog.core.manager;

import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.NodeLog;
import io.twinlog.core.state.DiskCommand;
import io.twinlog.core.state.ExpiryClock;
import io.twinlog.core.state.StoredTime;
import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Table;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Starts the cluster's time on a new lock manager, and keeps it on disk for as long as disk rows can expire. After a reset it goes on
 * from what was stored, and counts the time between only if a majority of the wall clocks agree on it, and none says that it was shorter.
 */
final class TimeKeeper {
    private static final Logger LOG = NodeLog.of(TimeKeeper.class);

    /** What is stored of the clocks may make rows early by this much before it is corrected. */
    static final long TOLERANCE_MILLIS = 100;

    /** It may make them late by more, since slow answers would otherwise have it corrected all the time. */
    private static final long LATE_TOLERANCE_MILLIS = 1000;

    private static final long STORE_MILLIS = 60_000;
    private static final long ASK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** While the clocks that have answered disagree, the others are awaited for this long. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EngineContext context;
    private final long registration;
    private final ExpiryClock clock;
    private final WallClocks walls;

    private @Nullable StoredTime stored;
    private boolean hasAsked;
    private boolean hasWarned;
    private long patienceEndNanos;
    private long nextAskNanos;

    TimeKeeper(EngineContext context, long registration, WallClocks.Asker asker) {
        this.context = context;
        this.registration = registration;
        clock = context.memory().expiryClock();
        walls = new WallClocks(context.logs(), context.clock(), asker);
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
            walls.askAll();
        }
        if ((due || !clock.isRunning()) && hasHeardEnough(nowNanos)) {
            if (!clock.isRunning()) {
                clock.start(context.clock(), timeAfterReset());
                store();
            } else if (isOutdated()) {
                store();
            }
        }
        return nextAskNanos - nowNanos;
    }

    private boolean hasHeardEnough(long nowNanos) {
        boolean agree = agreedWall().isPresent();
        boolean enough = (agree && !claimsLongOutage()) || walls.allHaveAnswered() || nowNanos >= patienceEndNanos;
        if (enough && !agree && !hasWarned) {
            LOG.warn(
                    "No majority of the seats' wall clocks agree, so disk rows expire late by the time that a reset takes: {}",
                    walls);
        }
        hasWarned = enough && !agree;
        return enough;
    }

    /** A clock that disagreed before a reset cannot say how long that took. */
    private OptionalLong agreedWall() {
        return walls.agreedAtLeast(clock.isRunning() || stored == null ? List.of() : stored.dissenters());
    }

    private long timeAfterReset() {
        if (stored == null) {
            return agreedWall().orElse(walls.earliest(List.of())) + leadInSchema();
        }
        long agreed = agreedTime(stored);
        if (agreed == stored.millis()) {
            return agreed;
        }
        long earliest =
                walls.earliest(stored.dissenters()) + stored.leadMillis().orElseThrow();
        if (agreed - earliest <= WallClocks.AGREEMENT_MILLIS) {
            return agreed;
        }
        LOG.warn(
                "The seats' wall clocks differ on how long the cluster was down, so the shortest time counts: {}",
                walls);
        return Math.max(stored.millis(), earliest);
    }

    /** The cluster's time after a reset, by the word of a majority of the clocks. */
    private long agreedTime(StoredTime before) {
        OptionalLong wall = agreedWall();
        return wall.isEmpty() || before.leadMillis().isEmpty()
                ? before.millis()
                : Math.max(
                        before.millis(), wall.getAsLong() + before.leadMillis().getAsLong());
    }

    /** Most clocks may have come back ahead together, so the rest are then given time to say otherwise. */
    private boolean claimsLongOutage() {
        return !clock.isRunning()
                && stored != null
                && agreedTime(stored) - stored.millis() > STORE_MILLIS + WallClocks.AGREEMENT_MILLIS;
    }

    private boolean isOutdated() {
        StoredTime now = now();
        if (stored == null
                || now.leadMillis().isPresent() != stored.leadMillis().isPresent()) {
            return true;
        }
        long early = stored.leadMillis().orElse(0) - now.leadMillis().orElse(0);
        long age = now.millis() - stored.millis();
        return !now.dissenters().equals(stored.dissenters())
                || early > TOLERANCE_MILLIS
                || early < -LATE_TOLERANCE_MILLIS
                || age > STORE_MILLIS
                || age < -TOLERANCE_MILLIS;
    }

    private StoredTime now() {
        long millis = clock.nowMillis();
        OptionalLong wall = walls.agreedAtMost();
        return wall.isEmpty()
                ? new StoredTime(millis, wall, List.of())
                : new StoredTime(millis, OptionalLong.of(millis - wall.getAsLong()), walls.farFrom(wall.getAsLong()));
    }

    /** The disk log keeps its order, so no row that is written from now on can be stored without this. */
    void store() {
        if (!isKeptInSchema()) {
            stored = now();
            context.logs().proposeDisk(new DiskCommand.Time(registration, stored).encode());
        }
    }
}

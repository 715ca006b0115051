package io.twinlog.node.leader;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.ExpiryClock;
import io.twinlog.transactions.state.StoredTime;
import io.twinlog.transactions.state.StoredTime.Witness;
import io.twinlog.transactions.state.TableRef;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Starts the cluster's time on a new lock manager, and keeps it on disk for as long as disk rows can expire. After a reset it goes on
 * from what was stored, and counts the time between only by a machine that has stayed up. Wall clocks cannot tell an outage from their own error.
 *
 * <p>Release 0.4 stored deadlines and no time, so only wall clocks can start the time for its data. Disk rows then stay until an
 * operator has confirmed those clocks.
 */
public final class TimeKeeper {
    public static final String AWAITING_CONFIRMATION =
            "disk rows do not expire, because release 0.4 stored no time with them."
                    + " Check the seats' wall clocks, and run: twinlog clock confirm";

    private static final Logger LOG = NodeLog.of(TimeKeeper.class);

    /** What is stored of the clocks may make rows early by this much before it is corrected. */
    static final long TOLERANCE_MILLIS = 100;

    /** It may make them late by more, since slow answers would otherwise have it corrected all the time. */
    private static final long LATE_TOLERANCE_MILLIS = 1000;

    /** A time that is further ahead of the wall clocks cannot be confirmed by them. */
    private static final long MOST_AHEAD_MILLIS = 1000;

    private static final long STORE_MILLIS = 10_000;
    private static final long ASK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** While no seat that has answered can tell the time, the others are awaited for this long. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EngineContext context;
    private final long registration;
    private final ExpiryClock clock;
    private final SeatClocks seats;

    private @Nullable StoredTime stored;
    private boolean unconfirmed;
    private boolean hasAsked;
    private long patienceEndNanos;
    private long nextAskNanos;

    TimeKeeper(EngineContext context, long registration, SeatClocks.Asker asker) {
        this.context = context;
        this.registration = registration;
        clock = context.memory().expiryClock();
        seats = new SeatClocks(context.logs(), context.clock(), asker);
        stored = context.disk().time();
        unconfirmed = (stored == null || stored.unconfirmed()) && hasRowsToHold(clock);
        if (!clock.resume(context.clock()) && !isNeeded() && !context.memory().isStandby()) {
            clock.start(context.clock(), context.clock().wallMillis() + leadInSchema());
        }
    }

    /** By what this node's disk has applied. */
    public static boolean awaitsConfirmation(EngineContext context) {
        StoredTime time = context.disk().time();
        return time != null
                && time.unconfirmed()
                && hasRowsToHold(context.memory().expiryClock());
    }

    private static boolean hasRowsToHold(ExpiryClock clock) {
        return clock.tables().stream().anyMatch(TimeKeeper::needsConfirmedTime);
    }

    /** The records of keyed requests have one time to live, so they can do without. */
    private static boolean needsConfirmedTime(Table table) {
        return TableRef.of(table).onDisk() && !isOfKeyedRequests(table);
    }

    private static boolean isOfKeyedRequests(Table table) {
        return table.name().equals(KeyedRequests.ON_DISK.name());
    }

    /** Whether the table's rows must stay for now, since a wall clock may have moved the time past their deadlines. */
    boolean spares(Table table) {
        return isOfKeyedRequests(table)
                ? clock.nowMillis() - clock.startMillis() < Limits.REQUEST_KEY_TTL_MS
                : unconfirmed && needsConfirmedTime(table);
    }

    /**
     * Takes the operator's word that the wall clocks are right now. Returns whether the disks have it, so ask until they do.
     * The time cannot go back within an epoch, whose rows have deadlines by it.
     */
    public boolean confirm() {
        if (unconfirmed
                && clock.isRunning()
                && hasAsked
                && hasHeardAll(context.clock().nowNanos())) {
            long ahead = clock.nowMillis() - timeByWallClocks();
            if (ahead > MOST_AHEAD_MILLIS) {
                throw ErrorCode.UNAVAILABLE.failure("the cluster took its time from clocks that were " + ahead / 1000
                        + " s ahead of the present ones. Stop every node, start them, and confirm again");
            }
            LOG.info("The wall clocks are confirmed, so disk rows expire from now on");
            unconfirmed = false;
            store();
        }
        StoredTime durable = context.disk().time();
        return !hasRowsToHold(clock) || (durable != null && !durable.unconfirmed());
    }

    private boolean isNeeded() {
        return clock.tables().stream().anyMatch(table -> TableRef.of(table).onDisk());
    }

    private long timeByWallClocks() {
        return seats.middleWallMillis() + leadInSchema();
    }

    /** How far release 0.4 last saw the time ahead of a wall clock. */
    long leadInSchema() {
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
        if (!clock.isRunning() && ((!unconfirmed && witnessedTime().isPresent()) || hasHeardAll(nowNanos))) {
            clock.start(
                    context.clock(), unconfirmed ? Math.min(timeAfterReset(), timeByWallClocks()) : timeAfterReset());
            if (unconfirmed) {
                LOG.warn("For now, {}", AWAITING_CONFIRMATION);
            }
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
            return timeByWallClocks();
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
        return new StoredTime(millis, seats.witnesses(millis), unconfirmed);
    }

    /** The disk log keeps its order, so no row that is written from now on can be stored without this. */
    void store() {
        stored = now();
        context.logs().proposeDisk(new DiskCommand.Time(registration, stored).encode());
    }
}

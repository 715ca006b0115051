package io.twinlog.core.manager;

import io.twinlog.core.state.ExpiryClock;
import io.twinlog.core.state.TableRef;
import io.twinlog.core.state.Writes;
import io.twinlog.core.transactions.ExpireRows;
import io.twinlog.core.transactions.SchemaChanges;
import io.twinlog.core.worker.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Makes tables ready for rows that expire, notes the time, and has the rows deleted whose time is up. */
final class Expirer {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Rows go this much late, which covers {@link TimeKeeper#TOLERANCE_MILLIS} and the time that a write takes to commit. */
    private static final long MARGIN_MILLIS = 150;

    /** Short enough for a worker that its other calls hardly notice. */
    private static final int MEMORY_ROWS = 256;

    /** Enough to keep the worker busy while the earlier ones commit. */
    private static final int MEMORY_IN_FLIGHT = 24;

    /** A disk commit keeps its rows locked until it is published, so a second would only wait for it. */
    private static final int DISK_ROWS = 2048;

    private final EngineContext context;
    private final TimeKeeper time;
    private final Sequencer sequencer;
    private final OwnCalls ownCalls;
    private final ExpiryClock clock;
    /** A table has a sweep here for as long as any of its transactions is in flight. */
    private final Map<Integer, Sweep> sweeps = new HashMap<>();

    private long nextNanos;
    private boolean hasNoted;
    private boolean changingSchema;

    Expirer(EngineContext context, TimeKeeper time, Sequencer sequencer, OwnCalls ownCalls) {
        this.context = context;
        this.time = time;
        this.sequencer = sequencer;
        this.ownCalls = ownCalls;
        clock = context.memory().expiryClock();
        // The next lock manager must not go by an earlier one's time once a row has been written by this one's.
        if (clock.isRunning() && !clock.tables().isEmpty()) {
            noteTime();
        }
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        long wait = time.poll(nowNanos);
        return clock.isRunning() ? Math.min(wait, tendAll(nowNanos)) : wait;
    }

    private long tendAll(long nowNanos) {
        Set<Integer> awaiting = context.memory().awaitingExpiry();
        if (!changingSchema && !awaiting.isEmpty()) {
            noteTime();
            time.store();
            setClockLead(awaiting.iterator().next());
        }
        if (clock.tables().isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextNanos) {
            nextNanos = nowNanos + PERIOD_NANOS;
            noteTime();
            clock.tables().forEach(this::tend);
        }
        return nextNanos - nowNanos;
    }

    private void noteTime() {
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.NOTES, ExpiryClock.NOTE, time.newNote(), null);
        if (!hasNoted) {
            ExpireRows.NOTES.forEach(key -> Writes.append(writes, TableRef.NOTES, key, ExpireRows.note(0), null));
            hasNoted = true;
        }
        sequencer.commit(writes.toByteArray());
    }

    private void tend(Table table) {
        if (time.isKeptInSchema()
                && !changingSchema
                && Math.abs(table.clockLeadMillis() - clockLeadMillis()) > TimeKeeper.TOLERANCE_MILLIS) {
            setClockLead(table.id());
        }
        if (!sweeps.containsKey(table.id()) && !isSpared(table)) {
            Sweep sweep = new Sweep(table);
            sweeps.put(table.id(), sweep);
            sweep.send();
        }
    }

    /** Wall clocks may have moved the time on at a reset, and the records of keyed requests must not depend on those. */
    private boolean isSpared(Table table) {
        return table.name().equals(KeyedRequests.ON_DISK.name())
                && clock.nowMillis() - clock.startMillis() < Limits.REQUEST_KEY_TTL_MS;
    }

    private long clockLeadMillis() {
        return clock.nowMillis() - context.clock().wallMillis();
    }

    /** The schema outlives a reset, so the next epoch's time goes on from this one's even if the wall clock has been set. */
    private void setClockLead(int tableId) {
        changingSchema = true;
        ownCalls.run(SchemaChanges.letRowsExpire(tableId, clockLeadMillis()), _ -> {
            changingSchema = false;
            context.memory().awaitingExpiry().remove(tableId);
        });
    }

    private final class Sweep {
        private final Table table;
        private final boolean onDisk;
        private int inFlight;
        /** Its first try is small, and it is small again after rows that were too large together. */
        private int rows = 32;

        Sweep(Table table) {
            this.table = table;
            this.onDisk = TableRef.of(table).onDisk();
        }

        void send() {
            ExpireRows page = new ExpireRows(table, clock.nowMillis() - MARGIN_MILLIS, rows);
            inFlight++;
            ownCalls.run(page, failure -> {
                inFlight--;
                if (failure.isEmpty() && page.hasMore()) {
                    rows = Math.min(4 * rows, onDisk ? DISK_ROWS : MEMORY_ROWS);
                    while (inFlight < (onDisk ? 1 : MEMORY_IN_FLIGHT)) {
                        send();
                    }
                } else if (failure.isPresent() && failure.get().code() == ErrorCode.TOO_LARGE && rows > 1) {
                    rows = Math.max(1, rows / 8);
                    send();
                }
                if (inFlight == 0) {
                    sweeps.remove(table.id());
                }
            });
        }
    }
}

package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.execute.ExpireRows;
import io.twinlog.transactions.execute.SchemaChanges;
import io.twinlog.transactions.state.ExpiryClock;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Makes tables ready for rows that expire, notes the time, and has the rows deleted whose time is up. */
final class Expirer {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Rows go this much late, which covers {@link TimeKeeper#TOLERANCE_MILLIS} and the time that a write takes to commit. */
    private static final long MARGIN_MILLIS = 150;

    private final EngineContext context;
    private final TimeKeeper time;
    private final Sequencer sequencer;
    private final OwnCalls ownCalls;
    private final ExpiryClock clock;
    private final Map<Integer, ExpirySweep> sweeps = new HashMap<>();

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
            letRowsExpire(awaiting.iterator().next());
        }
        if (clock.tables().isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextNanos) {
            nextNanos = nowNanos + PERIOD_NANOS;
            noteTime();
            sweeps.keySet().removeIf(id -> context.memory().schema().withId(id) == null);
            clock.tables().forEach(this::tend);
        }
        return nextNanos - nowNanos;
    }

    private void noteTime() {
        ByteSink writes = new ByteSink();
        Writes.append(writes, TableRef.NOTES, ExpiryClock.NOTE, time.newNote(), null);
        if (!hasNoted) {
            Writes.append(writes, TableRef.NOTES, ExpireRows.NOTE, ExpireRows.note(0), null);
            hasNoted = true;
        }
        sequencer.commit(writes.toByteArray());
    }

    private void tend(Table table) {
        if (!time.spares(table)) {
            sweeps.computeIfAbsent(
                            table.id(), _ -> new ExpirySweep(table, ownCalls, () -> clock.nowMillis() - MARGIN_MILLIS))
                    .tend();
        }
    }

    private void letRowsExpire(int tableId) {
        changingSchema = true;
        ownCalls.run(SchemaChanges.letRowsExpire(tableId, time.leadInSchema()), _ -> {
            changingSchema = false;
            context.memory().awaitingExpiry().remove(tableId);
        });
    }
}

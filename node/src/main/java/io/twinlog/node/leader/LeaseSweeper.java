package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.execute.LeaseOperations;
import io.twinlog.transactions.execute.LeaseOperations.LeasedRow;
import io.twinlog.transactions.state.MemoryTables;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of closed leases, and then the leases. It works in small steps with pauses between them, since each listing of rows stops the workers.
 */
final class LeaseSweeper {
    /** A step is followed by a pause of this much for each transaction since the step before, so an idle cluster hardly pauses. */
    private static final long PAUSE_PER_COMMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(3);

    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final int LEASES_PER_STEP = 64;
    private static final int DELETES_IN_FLIGHT = 64;

    // What one transaction deletes: 512 small rows, or fewer large ones.
    private static final int DELETE_BYTES = 256 << 10;
    private static final int LEAST_ROW_BYTES = 512;

    private static final class Sweep {
        final long lease;

        /** So many of its rows were found locked. They come first in each listing, which passes over them. */
        int lockedRows;

        @Nullable
        LeasedRow oneLocked;

        Sweep(long lease) {
            this.lease = lease;
        }
    }

    private final EngineContext context;
    private final Sequencer sequencer;
    private final OwnCalls ownCalls;
    private final Deque<Sweep> toList = new ArrayDeque<>();
    private final Deque<Long> emptied = new ArrayDeque<>();
    private int inFlight;
    private long notBeforeNanos;
    private long positionAfterStep;

    LeaseSweeper(EngineContext context, Sequencer sequencer, OwnCalls ownCalls) {
        this.context = context;
        this.sequencer = sequencer;
        this.ownCalls = ownCalls;
        this.notBeforeNanos = context.clock().nowNanos();
    }

    void add(long closedLease) {
        toList.add(new Sweep(closedLease));
    }

    boolean hasWork() {
        boolean mayDelete = inFlight < DELETES_IN_FLIGHT && !toList.isEmpty();
        return (mayDelete || !emptied.isEmpty()) && context.clock().nowNanos() >= notBeforeNanos;
    }

    /** Returns the nanoseconds until its pause is over, if it is in one. */
    long poll(long nowNanos) {
        if (hasWork()) {

            if (inFlight < DELETES_IN_FLIGHT) {
                deleteListed();
            }
            removeEmptied();
            long pauseNanos = Math.min(
                    LONGEST_PAUSE_NANOS, (context.memory().position() - positionAfterStep) * PAUSE_PER_COMMIT_NANOS);
            notBeforeNanos = context.clock().nowNanos() + pauseNanos;
            positionAfterStep = context.memory().position();
        }
        return notBeforeNanos > nowNanos ? notBeforeNanos - nowNanos : Long.MAX_VALUE;
    }

    /** A lease comes back here after each delete, until none of its rows is left. */
    private void deleteListed() {
        if (toList.isEmpty()) {
            return;
        }
        MemoryStore store = context.memory().tables().store(context.safepoint().stopWorkers());
        Map<MemoryTable, Table> tables = memoryTables();
        List<LeasedRow> found = new ArrayList<>();
        MutableLong room = new MutableLong(DELETE_BYTES);
        Map<Long, Sweep> unfinished = new LinkedHashMap<>();
        boolean complete = true;
        for (int i = 0; i < LEASES_PER_STEP && !toList.isEmpty() && room.value > 0 && complete; i++) {
            Sweep sweep = toList.removeFirst();
            MutableLong toPass = new MutableLong(sweep.lockedRows);
            int foundBefore = found.size();
            complete = store.visitRowsOf(sweep.lease, (rows, key, valueLength) -> {
                Table table = tables.get(rows);
                if (table != null && toPass.getAndDecrement() <= 0) {
                    found.add(new LeasedRow(sweep.lease, table, new RowKey(key)));
                    room.value -= Math.max(LEAST_ROW_BYTES, key.length + valueLength);
                }
                return room.value > 0;
            });
            if (!complete || found.size() > foundBefore) {
                unfinished.put(sweep.lease, sweep);
            } else if (sweep.oneLocked != null) {
                delete(List.of(sweep.oneLocked), null, () -> add(sweep.lease));
            } else {
                emptied.add(sweep.lease);
            }
        }
        if (found.isEmpty()) {
            toList.addAll(unfinished.values());
            return;
        }
        List<LeasedRow> locked = new ArrayList<>();
        delete(found, locked, () -> {
            for (LeasedRow row : locked) {
                Sweep sweep = Objects.requireNonNull(unfinished.get(row.lease()));
                sweep.lockedRows++;
                sweep.oneLocked = row;
            }
            toList.addAll(unfinished.values());
        });
    }

    private void delete(List<LeasedRow> rows, @Nullable List<LeasedRow> locked, Runnable then) {
        inFlight++;
        ownCalls.run(LeaseOperations.deleteRows(rows, locked), _ -> {
            inFlight--;
            then.run();
        });
    }

    /** It lacks a table whose drop is not yet committed, whose rows need no deleting. */
    private Map<MemoryTable, Table> memoryTables() {
        MemoryTables memory = context.memory().tables();
        return context.memory().schema().tables().stream()
                .filter(table -> !TableRef.of(table).onDisk())
                .collect(Collectors.toMap(table -> memory.table(table.id()), table -> table));
    }

    private void removeEmptied() {
        List<Long> some = new ArrayList<>();
        while (some.size() < 2 * LEASES_PER_STEP && !emptied.isEmpty()) {
            some.add(emptied.removeFirst());
        }
        if (!some.isEmpty()
                && sequencer.runAtSafepoint(LeaseOperations.remove(some), null, null, 0, new ByteSink(0)) != null) {
            emptied.addAll(some);
        }
    }
}

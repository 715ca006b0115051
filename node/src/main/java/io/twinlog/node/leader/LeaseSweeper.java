package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.transactions.execute.LeaseOperations;
import io.twinlog.transactions.execute.LeaseOperations.LeasedRow;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.state.MemoryTables;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of closed leases, and then the leases. A step stops the workers, lists some rows and deletes them while they are
 * in the processor's cache. The next step does not wait for that commit, but only for a pause in which the workers catch up.
 */
final class LeaseSweeper {
    /** More would only lengthen the wait of other commits. */
    private static final int MOST_UNCOMMITTED_STEPS = 16;

    private static final int LEASES_PER_STEP = 64;
    private static final int DELETES_IN_FLIGHT = 64;

    // What one transaction deletes: 1,024 small rows, or fewer large ones.
    private static final int DELETE_BYTES = 256 << 10;
    private static final int LEAST_ROW_BYTES = 256;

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
    private int uncommittedSteps;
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
        return (mayDelete() || !emptied.isEmpty()) && context.clock().nowNanos() >= notBeforeNanos;
    }

    /** One step at a time goes on even while the log is full, so that a sweep ends under any load. */
    private boolean mayDelete() {
        return !toList.isEmpty()
                && inFlight < DELETES_IN_FLIGHT
                && (uncommittedSteps == 0 || (uncommittedSteps < MOST_UNCOMMITTED_STEPS && !sequencer.isFull()));
    }

    /** Returns the nanoseconds until its pause is over, if it is in one. */
    long poll(long nowNanos) {
        if (hasWork()) {
            long commits = context.memory().position() - positionAfterStep;
            long beganNanos = context.clock().nowNanos();
            if (mayDelete()) {
                deleteListed();
            }
            removeEmptied();
            long endedNanos = context.clock().nowNanos();
            notBeforeNanos = endedNanos + SweepPause.after(endedNanos - beganNanos, commits, sequencer.doCallsQueue());
            positionAfterStep = context.memory().position();
        }
        return notBeforeNanos > nowNanos ? notBeforeNanos - nowNanos : Long.MAX_VALUE;
    }

    /** A lease comes back here after each delete, until none of its rows is left. */
    private void deleteListed() {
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
            complete = store.visitRowsOf(sweep.lease, (rows, key, bytes) -> {
                Table table = tables.get(rows);
                if (table != null && toPass.getAndDecrement() <= 0) {
                    found.add(new LeasedRow(sweep.lease, table, rows.hashed(key, 0, key.length)));
                    room.value -= Math.max(LEAST_ROW_BYTES, bytes);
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

    /**
     * Deletes that meet a lock or are refused go to a worker, where they can wait.
     *
     * @param locked null for a row that was found locked in an earlier step
     */
    private void delete(List<LeasedRow> rows, @Nullable List<LeasedRow> locked, Runnable then) {
        if (runAtOnce(LeaseOperations.deleteRows(rows, locked != null, locked))) {
            uncommittedSteps++;
            sequencer.afterCommit(() -> uncommittedSteps--);
            then.run();
            return;
        }
        inFlight++;
        ownCalls.run(LeaseOperations.deleteRows(rows, false, locked), _ -> {
            inFlight--;
            then.run();
        });
    }

    private boolean runAtOnce(Operation operation) {
        try {
            return sequencer.runAtSafepoint(operation, null, null, 0, new ByteSink(0)) == null;
        } catch (Failure refused) {
            return false;
        }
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

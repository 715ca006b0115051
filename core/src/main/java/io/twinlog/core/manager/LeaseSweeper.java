package io.twinlog.core.manager;

import io.twinlog.core.memory.LeasedRowVisitor;
import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.state.MemoryTables;
import io.twinlog.core.state.TableRef;
import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.core.worker.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.agrona.collections.LongHashSet;
import org.agrona.collections.MutableLong;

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

    private final EngineContext context;
    private final Sequencer sequencer;
    private final OwnCalls ownCalls;
    private final Deque<Long> toList = new ArrayDeque<>();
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
        toList.add(closedLease);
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
        MemoryStore store = context.memory().tables().store(context.gate().shut());
        Map<MemoryTable, Table> tables = memoryTables();
        Map<Table, List<byte[]>> found = new LinkedHashMap<>();
        MutableLong room = new MutableLong(DELETE_BYTES);
        LeasedRowVisitor collector = (rows, key, valueLength) -> {
            Table table = tables.get(rows);
            if (table != null) {
                found.computeIfAbsent(table, _ -> new ArrayList<>()).add(key);
                room.value -= Math.max(LEAST_ROW_BYTES, key.length + valueLength);
            }
            return room.value > 0;
        };
        List<Long> unfinished = new ArrayList<>();
        for (int i = 0; i < LEASES_PER_STEP && !toList.isEmpty() && room.value > 0; i++) {
            long lease = toList.removeFirst();
            long roomBefore = room.value;
            boolean complete = store.visitRowsOf(lease, collector);
            (complete && room.value == roomBefore ? emptied : unfinished).add(lease);
            if (!complete) {
                break;
            }
        }
        if (found.isEmpty()) {
            toList.addAll(unfinished);
            return;
        }
        LongHashSet leases = new LongHashSet();
        leases.addAll(unfinished);
        inFlight++;
        ownCalls.run(LeaseOperations.deleteRows(found, leases::contains), _ -> {
            inFlight--;
            toList.addAll(unfinished);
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
                && sequencer.runAtGate(LeaseOperations.remove(some), null, null, 0, new ByteSink(0)) != null) {
            emptied.addAll(some);
        }
    }
}

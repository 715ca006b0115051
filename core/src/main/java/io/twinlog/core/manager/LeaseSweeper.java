package io.twinlog.core.manager;

import io.twinlog.core.memory.LeasedRowVisitor;
import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.state.MemoryTables;
import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.core.worker.OwnCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of closed leases, and then the leases. The tables list the rows of most leases. Those of a very large
 * one are found by a {@link LeaseSearch}. It works in small steps with pauses between them, since each listing of rows stops the workers.
 */
final class LeaseSweeper {
    /** A step is followed by a pause of this much for each transaction since the step before, so an idle cluster hardly pauses. */
    private static final long PAUSE_PER_COMMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(3);

    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);
    private static final int LEASES_PER_STEP = 64;
    private static final int DELETES_IN_FLIGHT = 64;

    /** A search's deletes may outlast it, so one that waits for a lock holds up no later search. */
    private static final class Round {
        final LeaseSearch search;

        /** Its deletes on their way, and one more while it searches. */
        int unfinished = 1;

        boolean failed;

        Round(LeaseSearch search) {
            this.search = search;
        }
    }

    private final EngineContext context;
    private final Sequencer sequencer;
    private final OwnCalls ownCalls;
    private final Deque<Long> toList = new ArrayDeque<>();
    private final List<Long> toSearch = new ArrayList<>();
    private final Deque<Long> emptied = new ArrayDeque<>();
    private @Nullable Round round;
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
        boolean mayDelete = inFlight < DELETES_IN_FLIGHT && (round != null || !toList.isEmpty() || !toSearch.isEmpty());
        return (mayDelete || !emptied.isEmpty()) && context.clock().nowNanos() >= notBeforeNanos;
    }

    /** Returns the nanoseconds until its pause is over, if it is in one. */
    long poll(long nowNanos) {
        if (hasWork()) {

            if (inFlight < DELETES_IN_FLIGHT) {
                search();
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
        Map<MemoryTable, Table> tables = leasedTables();
        LeasedRows found = new LeasedRows();
        LeasedRowVisitor collector = (rows, key, valueLength) -> {
            Table table = tables.get(rows);
            if (table != null) {
                found.add(table, key, valueLength);
            }
            return !found.isFull();
        };
        List<Long> unfinished = new ArrayList<>();
        for (int i = 0; i < LEASES_PER_STEP && !toList.isEmpty() && !found.isFull(); i++) {
            long lease = toList.removeFirst();
            int foundBefore = found.count();
            if (store.isUnlisted(lease)) {
                toSearch.add(lease);
            } else if (store.visitRowsOf(lease, collector) && found.count() == foundBefore) {
                emptied.add(lease);
            } else {
                unfinished.add(lease);
            }
        }
        LongHashSet leases = new LongHashSet();
        leases.addAll(unfinished);
        delete(found, leases, _ -> toList.addAll(unfinished));
    }

    /** It lacks a table whose drop is not yet committed, whose rows need no deleting. */
    private Map<MemoryTable, Table> leasedTables() {
        MemoryTables memory = context.memory().tables();
        return context.memory().schema().tables().stream()
                .filter(table -> memory.mayHaveLeasedRows(table.id()))
                .collect(Collectors.toMap(table -> memory.table(table.id()), table -> table));
    }

    private void search() {
        if (round == null && !toSearch.isEmpty()) {
            round = new Round(new LeaseSearch(context, toSearch));
            toSearch.clear();
        }
        Round current = round;
        if (current == null) {
            return;
        }
        current.unfinished++;
        delete(current.search.step(), current.search.leases, failed -> {
            current.failed |= failed;
            finishPart(current);
        });
        if (current.search.isOver()) {
            finishPart(current);
            round = null;
        }
    }

    private void finishPart(Round of) {
        if (--of.unfinished == 0) {
            (of.failed ? toSearch : emptied).addAll(of.search.leases);
        }
    }

    /** @param done is told whether it failed */
    private void delete(LeasedRows found, LongHashSet leases, Consumer<Boolean> done) {
        if (found.count() == 0) {
            done.accept(false);
            return;
        }
        inFlight++;
        ownCalls.run(found.delete(leases), failure -> {
            inFlight--;
            done.accept(failure.isPresent());
        });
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

package io.twinlog.core.manager;

import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of closed leases. Rows carry their lease and nothing points the other way, which keeps leases free
 * on the write path; so it searches the tables, a slice in each pass, for all closed leases at once.
 */
final class LeaseSweeper {
    private static final int ROWS_PER_PASS = 2_048;
    private static final int KEYS_PER_DELETE = 128;
    private static final int BYTES_PER_DELETE = 256 << 10;
    private static final int DELETES_IN_FLIGHT = 64;
    private static final byte[] START = {};

    /** One search through the tables. Its deletes may outlast it, so one that waits for a lock holds up no later round. */
    private static final class Round {
        final LongHashSet leases = new LongHashSet();
        /** Its deletes on their way, and one more while it searches. */
        int unfinished = 1;

        boolean failed;
    }

    private final EngineContext context;
    private final Scheduler scheduler;
    private final List<Long> next = new ArrayList<>();
    private final Deque<Long> emptied = new ArrayDeque<>();
    private final Deque<Table> tablesLeft = new ArrayDeque<>();
    private @Nullable Round round;

    private byte @Nullable [] after;
    private int inFlight;

    private int rowsSeen;
    private long bytesFound;

    LeaseSweeper(EngineContext context, Scheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
    }

    void add(long closedLease) {
        next.add(closedLease);
    }

    boolean hasWork() {
        return !emptied.isEmpty() || (round == null ? !next.isEmpty() : inFlight < DELETES_IN_FLIGHT);
    }

    void poll() {
        if (!emptied.isEmpty()) {
            removeSome();
        }
        if (round == null && !next.isEmpty()) {
            round = new Round();
            round.leases.addAll(next);
            next.clear();
            context.memory().schema().tables().stream()
                    .filter(table -> context.memory().tables().mayHaveLeasedRows(table.id()))
                    .forEach(tablesLeft::add);
        }
        if (round != null && tablesLeft.isEmpty()) {
            finishPart(round);
            round = null;
        } else if (round != null && inFlight < DELETES_IN_FLIGHT) {
            search(round, tablesLeft.getFirst());
        }
    }

    private void finishPart(Round of) {
        if (--of.unfinished == 0) {
            (of.failed ? next : emptied).addAll(of.leases);
        }
    }

    private void removeSome() {
        List<Long> some = new ArrayList<>();
        while (some.size() < KEYS_PER_DELETE && !emptied.isEmpty()) {
            some.add(emptied.removeFirst());
        }
        scheduler.runOwn(LeaseOperations.remove(some), failure -> failure.ifPresent(_ -> emptied.addAll(some)));
    }

    private void search(Round sought, Table table) {
        context.gate().shut();
        var rows = context.memory().tables().find(table.id());
        List<byte[]> found = new ArrayList<>();
        byte[] from = after;
        after = null;
        rowsSeen = 0;
        bytesFound = 0;
        if (rows != null) {
            rows.scan(START, null, from, (row, keyLength, valueLength) -> {
                if (row[keyLength] != 0
                        && sought.leases.contains(new ByteSource(row, keyLength, valueLength).readVarLong())) {
                    found.add(Arrays.copyOf(row, keyLength));
                    bytesFound += keyLength + valueLength;
                }
                rowsSeen += 1 + valueLength / 512;
                boolean enough =
                        rowsSeen >= ROWS_PER_PASS || found.size() == KEYS_PER_DELETE || bytesFound >= BYTES_PER_DELETE;
                after = enough ? Arrays.copyOf(row, keyLength) : null;
                return !enough;
            });
        }
        if (after == null) {
            tablesLeft.removeFirst();
        }
        if (!found.isEmpty()) {
            inFlight++;
            sought.unfinished++;
            scheduler.runOwn(LeaseOperations.deleteRows(table, found, sought.leases::contains), failure -> {
                inFlight--;
                sought.failed |= failure.isPresent();
                finishPart(sought);
            });
        }
    }
}

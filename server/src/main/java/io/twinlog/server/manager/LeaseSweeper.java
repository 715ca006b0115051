package io.twinlog.server.manager;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Table;
import io.twinlog.server.transactions.LeaseOperations;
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
    private static final int ROWS_PER_PASS = 8_192;
    private static final int KEYS_PER_DELETE = 256;
    private static final int BYTES_PER_DELETE = 1 << 20;
    private static final int DELETES_IN_FLIGHT = 64;
    private static final byte[] START = {};

    private final Context context;
    private final Scheduler scheduler;
    private final List<Long> next = new ArrayList<>();
    private final Deque<Table> tablesLeft = new ArrayDeque<>();
    /** The leases of the search under way. It is replaced, never changed, since waiting deletes refer to it. */
    private LongHashSet sought = new LongHashSet();

    private byte @Nullable [] after;
    private int inFlight;
    private boolean incomplete;
    private int rowsSeen;
    private long bytesFound;

    LeaseSweeper(Context context, Scheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
    }

    void add(long closedLease) {
        next.add(closedLease);
    }

    boolean hasWork() {
        if (!tablesLeft.isEmpty()) {
            return inFlight < DELETES_IN_FLIGHT;
        }
        return !next.isEmpty() || (!sought.isEmpty() && inFlight == 0);
    }

    void poll() {
        if (!hasWork()) {
            return;
        }
        if (!tablesLeft.isEmpty()) {
            search(tablesLeft.getFirst());
        } else if (inFlight == 0 && !incomplete && !sought.isEmpty()) {
            List<Long> emptied = List.copyOf(sought);
            sought = new LongHashSet();
            for (int from = 0; from < emptied.size(); from += KEYS_PER_DELETE) {
                List<Long> some = emptied.subList(from, Math.min(emptied.size(), from + KEYS_PER_DELETE));
                scheduler.runOwn(LeaseOperations.remove(some), failure -> failure.ifPresent(_ -> next.addAll(some)));
            }
        } else {
            // A delete that waits for a lock must not hold up other leases, so its own are searched for again.
            next.addAll(sought);
            sought = new LongHashSet();
            sought.addAll(next);
            next.clear();
            incomplete = false;
            context.memory().schema().tables().stream()
                    .filter(table -> context.memory().tables().mayHaveLeasedRows(table.id()))
                    .forEach(tablesLeft::add);
        }
    }

    private void search(Table table) {
        var rows = context.memory().tables().find(table.id());
        List<byte[]> found = new ArrayList<>();
        byte[] from = after;
        after = null;
        rowsSeen = 0;
        bytesFound = 0;
        if (rows != null) {
            rows.scan(START, null, from, (row, keyLength, valueLength) -> {
                if (row[keyLength] != 0 && sought.contains(new ByteSource(row, keyLength, valueLength).readVarLong())) {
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
            LongHashSet leases = sought;
            scheduler.runOwn(LeaseOperations.deleteRows(table, found, leases::contains), failure -> {
                inFlight--;
                incomplete |= failure.isPresent();
            });
        }
    }
}

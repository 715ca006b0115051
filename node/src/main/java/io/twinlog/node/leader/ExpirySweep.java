package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.diskrows.StoreReader;
import io.twinlog.transactions.execute.ExpireRows;
import io.twinlog.transactions.state.TableRef;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;

/**
 * Has one table's rows deleted whose time is up. It passes over those that are locked, and leaves them to one transaction that waits, so
 * that they hold up no others.
 */
final class ExpirySweep {
    private static final int FIRST_ROWS = 32;

    /** Short enough for a worker that its other calls hardly notice. */
    private static final int MEMORY_ROWS = 256;

    /** Enough to keep the worker busy while the earlier ones commit. */
    private static final int MEMORY_IN_FLIGHT = 24;

    /** A larger fetch would count as long, and few of its rows would be read at a time. */
    private static final int DISK_ROWS = StoreReader.SHORT_FETCH_ROWS;

    private static final int DELETES_PER_LISTING = 16;

    /** Each delete that is on its way has a lane. Those before this one are for rows that nobody had locked. */
    private static final int WAITING_LANE = 64;

    private final Table table;
    private final boolean onDisk;
    private final OwnCalls ownCalls;
    private final LongSupplier dueMillis;
    private final BitSet busyLanes = new BitSet();

    /** The transactions in flight that look for rows. */
    private int searches;

    /** Its first try is small, and it is small again after rows that were too large together. */
    private int rows = FIRST_ROWS;

    /** The index entry from which the search goes on. */
    private byte[] from = {};

    ExpirySweep(Table table, OwnCalls ownCalls, LongSupplier dueMillis) {
        this.table = table;
        this.onDisk = TableRef.of(table).onDisk();
        this.ownCalls = ownCalls;
        this.dueMillis = dueMillis;
    }

    /** Looks for rows, unless it is doing so. */
    void tend() {
        if (searches == 0 && onDisk) {
            list();
        } else if (searches == 0) {
            rows = FIRST_ROWS;
            from = new byte[0];
            findAndDelete();
        }
    }

    private ExpireRows newPage() {
        return new ExpireRows(table, dueMillis.getAsLong());
    }

    private void findAndDelete() {
        ExpireRows page = newPage();
        searches++;
        ownCalls.run(page.findAndDelete(from, rows), failure -> {
            searches--;
            awaitLocked(page);
            if (failure.isEmpty() && page.hasPassedMany()) {
                from = page.end();
                findAndDelete();
            } else if (failure.isEmpty() && page.hasMore()) {
                rows = Math.min(4 * rows, MEMORY_ROWS);
                while (searches < MEMORY_IN_FLIGHT) {
                    findAndDelete();
                }
            } else if (isTooLarge(failure) && rows > 1) {
                rows = Math.max(1, rows / 8);
                findAndDelete();
            }
        });
    }

    private void list() {
        int freeLanes = WAITING_LANE - busyLanes.get(0, WAITING_LANE).cardinality();
        if (searches > 0 || freeLanes == 0) {
            return;
        }
        ExpireRows page = newPage();
        searches++;
        int rowsPerDelete = rows;
        int deletes = rows < DISK_ROWS ? 1 : Math.min(freeLanes, DELETES_PER_LISTING);
        ownCalls.run(page.list(from, deletes * rowsPerDelete), failure -> {
            searches--;
            awaitLocked(page);
            boolean goesOn = failure.isEmpty() && page.hasMore();
            from = goesOn ? page.end() : new byte[0];
            if (failure.isEmpty()) {
                page.listed().stream()
                        .gather(Gatherers.windowFixed(rowsPerDelete))
                        .forEach(keys -> delete(keys, busyLanes.nextClearBit(0)));
            }
            if (goesOn) {
                list();
            } else if (isTooLarge(failure)) {
                rows = Math.max(1, rows / 8);
            }
        });
    }

    private void awaitLocked(ExpireRows page) {
        if (!page.locked().isEmpty() && !busyLanes.get(WAITING_LANE)) {
            delete(page.locked(), WAITING_LANE);
        }
    }

    private void delete(List<byte[]> keys, int lane) {
        ExpireRows page = newPage();
        busyLanes.set(lane);
        ownCalls.run(page.delete(keys), failure -> {
            busyLanes.clear(lane);
            if (lane == WAITING_LANE) {
                return;
            }
            boolean tooMany = isTooLarge(failure) || page.hasMore();
            if (tooMany) {
                rows = Math.max(1, keys.size() / 8);
                from = new byte[0];
            } else if (failure.isEmpty() && keys.size() >= rows) {
                rows = Math.min(4 * rows, DISK_ROWS);
            }
            if (failure.isEmpty() ? tooMany || from.length > 0 : tooMany && keys.size() > 1) {
                list();
            }
        });
    }

    private static boolean isTooLarge(Optional<Reply.Failed> failure) {
        return failure.isPresent() && failure.get().code() == ErrorCode.TOO_LARGE;
    }
}

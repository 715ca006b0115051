package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.DiskKeys;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Fills a cold cache by scanning the tables whose rows are being fetched one by one, as they are after a reset. Each such
 * fetch pays for a little of the scan, so that never costs much more than the misses have. See journal/coming-back.md.
 */
final class CacheFiller {
    /** A call that misses costs as much as scanning this many rows. It is parked, fetched for, and run again. */
    private static final int ROWS_PER_MISS = 64;

    private static final int PAGE_ROWS = 2_000;
    private static final int BYTES_PER_ROW = 256;

    /** Misses that take longer than this to pay for a page are too few to slow anybody. */
    private static final long LAPSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** Nothing says when a table is dropped, so past this many the first is forgotten. */
    private static final int MAX_TABLES = 256;

    interface Cache {
        boolean hasRoom();

        /** Returns false, and takes nothing, if the page may not show the rows as published. */
        boolean take(FetchResult page);
    }

    /** One page of a scan. */
    private static final class Request implements DiskReader.Asker {
        final long askedNanos;

        @Nullable
        List<FetchResult> answer;

        Request(long askedNanos) {
            this.askedNanos = askedNanos;
        }

        @Override
        public boolean isAbandoned() {
            return false;
        }
    }

    private final class Scan {
        private final int tableId;

        /** Null once the whole table has been read. */
        private byte @Nullable [] next;

        /** How many rows the misses have paid for and the scan has not read. */
        private long credit;

        private long lapsesAtNanos = Long.MIN_VALUE;
        private @Nullable Request request;

        Scan(int tableId) {
            this.tableId = tableId;
            next = DiskKeys.tableStart(tableId);
        }

        /** Returns whether a page is on its way. */
        boolean poll(long nowNanos, DiskReader reader) {
            if (request != null && request.answer != null) {
                request.answer.forEach(this::take);
            } else if (request != null && nowNanos - request.askedNanos < PATIENCE_NANOS) {
                return true;
            }
            request = null;
            if (next != null && credit >= PAGE_ROWS && cache.hasRoom()) {
                Request asked = new Request(nowNanos);
                request = asked;
                credit -= PAGE_ROWS;
                FetchRequest page = new FetchRequest(next, DiskKeys.tableStart(tableId + 1), PAGE_ROWS);
                reader.fetch(List.of(page), asked, answer -> asked.answer = answer);
            } else if (nowNanos >= lapsesAtNanos) {
                credit = Math.min(credit, 0);
                lapsesAtNanos = nowNanos + LAPSE_NANOS;
            }
            return request != null;
        }

        private void take(FetchResult found) {
            List<StoredRow> rows = found.page().rows();
            credit -= Math.max(0, found.bytes() / BYTES_PER_ROW - PAGE_ROWS);
            if (cache.take(found)) {
                next = found.page().more() && !rows.isEmpty()
                        ? Keys.successor(rows.getLast().key())
                        : null;
            }
        }
    }

    private final Cache cache;
    private final SequencedMap<Integer, Scan> scans = new LinkedHashMap<>();
    private boolean hasWork;

    CacheFiller(Cache cache) {
        this.cache = cache;
    }

    /** A row that exists had to be fetched. */
    void noteMiss(int tableId) {
        if (cache.hasRoom()) {
            scans.computeIfAbsent(tableId, Scan::new).credit += ROWS_PER_MISS;
            hasWork = true;
        }
        if (scans.size() > MAX_TABLES) {
            scans.pollFirstEntry();
        }
    }

    /** The cache has been emptied, and pages that are on their way must not enter it. */
    void clear() {
        scans.clear();
    }

    /** Takes the pages that have come, and asks for those that are paid for. It needs no timer. */
    void poll(long nowNanos, DiskReader reader) {
        if (hasWork) {
            hasWork = false;
            for (Scan scan : scans.values()) {
                hasWork |= scan.poll(nowNanos, reader);
            }
        }
    }
}

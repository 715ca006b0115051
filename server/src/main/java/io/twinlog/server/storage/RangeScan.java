package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.Store.Page;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;

/**
 * One page of a scan. RocksDB keeps a mark for each deleted row until its files are merged, and a scan steps over them one
 * by one. So this reads in stretches, each of which ends at a long gap of deleted rows. Without a snapshot, each stretch
 * sees the store as it is then.
 */
final class RangeScan {
    /** Keys among which there are only deleted rows. */
    record Gap(byte[] from, byte[] to) {
        boolean covers(Gap other) {
            return Arrays.compareUnsigned(from, other.from) <= 0 && Arrays.compareUnsigned(other.to, to) <= 0;
        }
    }

    private final RocksDB rocks;
    private final byte[] to;
    private final boolean descends;
    private final int maxRows;
    private final int maxBytes;
    private final @Nullable Snapshot snapshot;
    private final List<StoredRow> rows = new ArrayList<>();

    private byte[] next;
    private long bytes;
    private boolean more;

    RangeScan(RocksDB rocks, byte[] from, byte[] to, int maxRows, int maxBytes, @Nullable Snapshot snapshot) {
        this.rocks = rocks;
        this.next = from;
        this.to = to;
        this.descends = Store.descends(from, to);
        this.maxRows = maxRows;
        this.maxBytes = maxBytes;
        this.snapshot = snapshot;
    }

    /** Returns true if the page is complete, and false if it has come to a gap of more deleted rows than this. */
    boolean readUntilGap(int mostSkipped) throws RocksDBException {
        int rowsBefore = rows.size();
        try (Slice start = new Slice(next);
                Slice end = new Slice(to);
                ReadOptions how = options(start, end).setMaxSkippableInternalKeys(mostSkipped);
                RocksIterator cursor = rocks.newIterator(how)) {
            for (seek(cursor); cursor.isValid() && rows.size() < maxRows && bytes < maxBytes; advance(cursor)) {
                StoredRow row = new StoredRow(cursor.key(), cursor.value());
                rows.add(row);
                bytes += row.key().length + row.value().length;
            }
            // An iterator that meets an error just ends, so its status must be checked.
            cursor.status();
            more = cursor.isValid();
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                throw e;
            }
            if (rows.size() > rowsBefore) {
                next = descends
                        ? rows.getLast().key()
                        : Keys.successor(rows.getLast().key());
            }
            return false;
        }
    }

    /** Goes on to the first row after the gap, however long that takes. */
    Gap crossGap() throws RocksDBException {
        try (Slice start = new Slice(next);
                Slice end = new Slice(to);
                ReadOptions how = options(start, end);
                RocksIterator cursor = rocks.newIterator(how)) {
            seek(cursor);
            cursor.status();
            byte[] before = next;
            next = !cursor.isValid() ? to : descends ? Keys.successor(cursor.key()) : cursor.key();
            return descends ? new Gap(next, before) : new Gap(before, next);
        }
    }

    private void seek(RocksIterator cursor) {
        if (descends) {
            cursor.seekToLast();
        } else {
            cursor.seek(next);
        }
    }

    private void advance(RocksIterator cursor) {
        if (descends) {
            cursor.prev();
        } else {
            cursor.next();
        }
    }

    private ReadOptions options(Slice start, Slice end) {
        ReadOptions how = new ReadOptions().setSnapshot(snapshot).setFillCache(snapshot == null);
        return descends ? how.setIterateLowerBound(end).setIterateUpperBound(start) : how.setIterateUpperBound(end);
    }

    Page page() {
        return new Page(rows, more);
    }
}

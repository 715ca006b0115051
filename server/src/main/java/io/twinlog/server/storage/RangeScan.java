package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.Store.Page;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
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

    /** Gives the value for what RocksDB holds. */
    interface Resolver {
        byte[] resolve(byte[] stored) throws IOException;
    }

    private final RocksDB rocks;
    private final Resolver values;
    private final ColumnFamilyHandle family;
    private final byte[] to;
    private final boolean descends;
    private final int maxRows;
    private final int maxBytes;
    private final @Nullable Snapshot snapshot;
    private final List<StoredRow> rows = new ArrayList<>();

    private byte[] next;
    /** The key after which to go on, if that is further than {@link #next}. */
    private byte @Nullable [] lastRead;

    private long bytes;
    private boolean more;
    private @Nullable Sieve sieve;

    RangeScan(
            RocksDB rocks,
            Resolver values,
            ColumnFamilies.Part part,
            int maxRows,
            int maxBytes,
            @Nullable Snapshot snapshot) {
        this.rocks = rocks;
        this.values = values;
        this.family = part.family();
        this.next = part.from();
        this.to = part.to();
        this.descends = Store.descends(next, to);
        this.maxRows = maxRows;
        this.maxBytes = maxBytes;
        this.snapshot = snapshot;
    }

    RangeScan through(@Nullable Sieve value) {
        sieve = value;
        return this;
    }

    /** Returns true if the page is complete, and false if it has come to a gap of more deleted rows than this. */
    boolean readUntilGap(int mostSkipped) throws IOException, RocksDBException {
        if (Sieve.isPast(next, to, descends)) {
            return true;
        }
        try (Slice start = new Slice(next);
                Slice end = new Slice(to);
                ReadOptions how = options(start, end).setMaxSkippableInternalKeys(mostSkipped);
                RocksIterator cursor = rocks.newIterator(family, how)) {
            seek(cursor);
            while (cursor.isValid() && rows.size() < maxRows && bytes < maxBytes) {
                StoredRow row = new StoredRow(cursor.key(), values.resolve(cursor.value()));
                rows.add(row);
                bytes += row.key().length + row.value().length;
                if (!moveOn(cursor, row.key())) {
                    return true;
                }
            }
            // An iterator that meets an error just ends, so its status must be checked.
            cursor.status();
            more = cursor.isValid();
            return true;
        } catch (RocksDBException e) {
            if (e.getStatus() == null || e.getStatus().getCode() != Status.Code.Incomplete) {
                throw e;
            }
            if (lastRead != null) {
                next = descends ? lastRead : Keys.successor(lastRead);
                lastRead = null;
            }
            return false;
        }
    }

    /** Goes to the next row that the sieve does not skip. Returns false if it skips all the rest. */
    private boolean moveOn(RocksIterator cursor, byte[] key) {
        byte[] bound = sieve == null ? null : sieve.skipFrom(key, descends);
        lastRead = bound == null ? key : null;
        if (bound != null && Sieve.isPast(bound, to, descends)) {
            return false;
        }
        next = bound == null ? next : bound;
        advance(cursor);
        // A step costs a small part of a seek, and is often enough.
        if (bound != null && cursor.isValid() && isSkipped(cursor.key(), bound)) {
            if (descends) {
                cursor.seekForPrev(bound);
            } else {
                cursor.seek(bound);
            }
            if (descends && cursor.isValid() && isSkipped(cursor.key(), bound)) {
                cursor.prev();
            }
        }
        return true;
    }

    private boolean isSkipped(byte[] key, byte[] bound) {
        return Sieve.isSkipped(key, key.length, bound, descends);
    }

    /** Goes on to the first row after the gap, however long that takes. */
    Gap crossGap() throws RocksDBException {
        try (Slice start = new Slice(next);
                Slice end = new Slice(to);
                ReadOptions how = options(start, end);
                RocksIterator cursor = rocks.newIterator(family, how)) {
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

    long bytes() {
        return bytes;
    }

    Page page() {
        return new Page(rows, more);
    }
}

package io.twinlog.server.disk;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.server.state.DiskKeys;
import io.twinlog.server.state.PublishedRows;
import io.twinlog.server.state.Writes;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The disk tables as of the last published commit. The table store lags behind that, so the <i>recent</i> published
 * writes, those after a <i>floor</i>, are kept here. Whatever the store held at any moment from the floor to the last
 * published commit gives the exact rows once the recent writes are laid over it.
 */
public final class DiskRows implements PublishedRows, AutoCloseable {
    /** Recent writes are kept this long after they reach the store, for the sake of fetches that began before. */
    private static final long TRIM_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int RECENT_OVERHEAD = 128;
    private static final int TRIMMED_AT_ONCE = 1_000;

    private record Recent(byte[] key, byte @Nullable [] value, long diskIndex) {
        long bytes() {
            return key.length + (value == null ? 0L : value.length) + RECENT_OVERHEAD;
        }
    }

    private final RowCache cache;
    private final long maxRecentBytes;
    private final NavigableMap<byte[], Recent> recent = new TreeMap<>(Arrays::compareUnsigned);
    private final Deque<Recent> recentInOrder = new ArrayDeque<>();
    private final ByteSink storeKey = new ByteSink();
    private long recentBytes;
    private long floor;
    private long published;
    private long trimThrough;
    private long trimNextThrough;
    private long nextTrimNanos;
    private long misses;

    public DiskRows(long hashSeed, long cacheBytes, long maxRecentBytes) {
        this.cache = new RowCache(hashSeed, cacheBytes);
        this.maxRecentBytes = maxRecentBytes;
    }

    public long cacheBytes() {
        return cache.usedBytes();
    }

    public long misses() {
        return misses;
    }

    /** True while the table store is so far behind that disk commits should wait for it. */
    public boolean isBacklogged() {
        return recentBytes > maxRecentBytes / 2;
    }

    @Override
    public void restartAt(long diskIndex) {
        cache.clear();
        recent.clear();
        recentInOrder.clear();
        recentBytes = 0;
        floor = diskIndex;
        published = diskIndex;
    }

    @Override
    public void publish(long diskIndex, Writes writes) {
        published = diskIndex;
        while (writes.next()) {
            if (writes.onDisk()) {
                Recent write = new Recent(DiskKeys.row(writes.tableId(), writes.key()), writes.value(), diskIndex);
                recent.put(write.key, write);
                recentInOrder.add(write);
                recentBytes += write.bytes();
                if (cache.remove(write.key)) {
                    cache.put(write.key, write.value);
                }
            }
        }
        while (recentBytes > maxRecentBytes) {
            trimOldest();
        }
    }

    /**
     * Returns the nanoseconds until it has more to do.
     *
     * @param writtenThrough the table store that fetches go to holds every commit through this one
     */
    public long poll(long nowNanos, long writtenThrough) {
        if (nowNanos >= nextTrimNanos || isBacklogged()) {
            nextTrimNanos = nowNanos + TRIM_PERIOD_NANOS;
            trimThrough = trimNextThrough;
            trimNextThrough = writtenThrough;
        }
        int trimmed = 0;
        for (; trimmed < TRIMMED_AT_ONCE && canTrim(); trimmed++) {
            trimOldest();
        }
        if (cache.maintain() || trimmed == TRIMMED_AT_ONCE) {
            return 0;
        }
        return recentInOrder.isEmpty() ? Long.MAX_VALUE : nextTrimNanos - nowNanos;
    }

    private boolean canTrim() {
        return !recentInOrder.isEmpty() && recentInOrder.getFirst().diskIndex <= trimThrough;
    }

    private void trimOldest() {
        Recent oldest = recentInOrder.removeFirst();
        recentBytes -= oldest.bytes();
        floor = oldest.diskIndex;
        recent.remove(oldest.key, oldest);
    }

    /** Notes a row for the next {@link #prefetch}. */
    public void willNeed(int tableId, byte[] key, int keyLength) {
        setStoreKey(tableId, key, keyLength);
        cache.willNeed(storeKey.array(), storeKey.size());
    }

    /** Brings the noted rows, if they are in the row cache, into the processor's. */
    public void prefetch() {
        cache.prefetch();
    }

    /** Appends the row and returns its length, or {@link Writes#NONE} if there is none or it has to be fetched. */
    public int get(
            int tableId, byte[] key, int keyLength, @Nullable Fetched fetched, List<Wanted> missed, ByteSink out) {
        setStoreKey(tableId, key, keyLength);
        int cached = cache.get(storeKey.array(), storeKey.size(), out);
        if (cached != RowCache.UNKNOWN) {
            return cached;
        }
        byte[] wanted = storeKey.toByteArray();
        Recent write = recent.get(wanted);
        byte[] value;
        if (write != null) {
            value = write.value;
        } else {
            Found found = fetched == null ? null : fetched.row(wanted);
            if (found == null || !isUsable(found)) {
                misses++;
                missed.add(new Wanted(wanted, null, 1));
                return Writes.NONE;
            }
            value = found.page().rows().isEmpty()
                    ? null
                    : found.page().rows().getFirst().value();
        }
        cache.offer(wanted, value);
        if (value == null) {
            return Writes.NONE;
        }
        out.writeRaw(value);
        return value.length;
    }

    private void setStoreKey(int tableId, byte[] key, int keyLength) {
        storeKey.truncate(0);
        DiskKeys.beginRow(storeKey, tableId).writeRaw(key, 0, keyLength);
    }

    /**
     * The rows of a range that is not empty. The scan stops short if some have to be fetched.
     *
     * @param rows about how many the consumer will take
     */
    public RowChanges.Source range(
            int tableId, byte[] from, byte @Nullable [] to, int rows, @Nullable Fetched fetched, List<Wanted> missed) {
        byte[] start = DiskKeys.row(tableId, from);
        byte[] end = to == null ? DiskKeys.tableStart(tableId + 1) : DiskKeys.row(tableId, to);
        return consumer -> RowChanges.scan(
                stored -> scanFetched(new Wanted(start, end, rows), end, fetched, missed, stored),
                recent.subMap(start, true, end, false),
                Recent::value,
                row -> consumer.test(new StoredRow(DiskKeys.keyOf(row.key()), row.value())));
    }

    private boolean scanFetched(
            Wanted first, byte[] end, @Nullable Fetched fetched, List<Wanted> missed, Predicate<StoredRow> consumer) {
        for (Wanted wanted = first; ; ) {
            Found found = fetched == null ? null : fetched.range(wanted.from(), end);
            if (found == null || !isUsable(found)) {
                missed.add(wanted);
                return false;
            }
            for (StoredRow row : found.page().rows()) {
                if (!consumer.test(row)) {
                    return false;
                }
            }
            if (!found.page().more() || found.page().rows().isEmpty()) {
                return true;
            }
            // Recent deletes can hide whole pages, so each further page is larger.
            int rows = Math.min(Limits.SCAN_ROWS, Math.max(wanted.rows(), 8) * 4);
            wanted = new Wanted(Keys.successor(found.page().rows().getLast().key()), end, rows);
        }
    }

    /** Adds what is usable of a fetch. Returns false if nothing was: the store must first catch up, or be caught up with. */
    public boolean accept(List<Found> results, Fetched fetched) {
        List<Found> usable = results.stream().filter(this::isUsable).toList();
        usable.forEach(fetched::add);
        return !usable.isEmpty();
    }

    private boolean isUsable(Found found) {
        return floor <= found.oldest() && found.newest() <= published;
    }

    @Override
    public void close() {
        cache.close();
    }
}

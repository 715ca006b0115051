package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import io.twinlog.storage.memory.KeyedHash;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.storage.offheap.Touches;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.PublishedRows;
import io.twinlog.transactions.state.Writes;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The disk tables as of the last published commit. The table store lags behind that, so the <i>recent</i> published
 * writes, those after a <i>floor</i>, are kept here. Whatever the store held at any moment from the floor to the last
 * published commit gives the exact rows once the recent writes are laid over it.
 */
public final class DiskRows implements PublishedRows, AutoCloseable {
    private static final byte[] NO_KEY = {};

    /** Recent writes are kept this long after they reach the store, for the sake of fetches that began before. */
    private static final long TRIM_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** The cache changes only at a safepoint, so fetched rows wait up to this long for something else to need one. */
    private static final long CACHE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A request that fetches more rows at once is taken for a bulk load, whose new rows would push all others out. */
    private static final int BULK_ROWS = 64;

    /** So many new rows of a commit enter even a busy cache: all of a small commit's, and little of a load. */
    private static final int ALWAYS_CACHED_ROWS = 8;

    private static final long CACHED_AT_ONCE_BYTES = 256 << 10;

    /** The filters of absent keys get half of the budget, or this much. It serves ten million keys. */
    private static final long LEAST_FILTER_BYTES = 16 << 20;

    /** A commit's rows are published in groups of this many, whose waits for memory overlap. */
    private static final int ROWS_LOADED_AHEAD = 32;

    private static final int BYTES_WORTH_LOADING_AHEAD = 4 << 10;

    /** A refusal costs nearly as much as an answer, so a patient request may wait this long for the disk. */
    private static final long LONGEST_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MemoryStore store;
    private final PrefixCache prefixes;
    private final AbsentKeys absentKeys;
    private final CacheFiller filler = new CacheFiller(new ScannedRows());
    private final WritePins holds = new WritePins();
    private final RowsInTransit inTransit = new RowsInTransit();
    private final RowCache cache;
    private final RecentWrites recent;
    private long cacheBytes;
    private final long maxRecentBytes;
    /** What the store may reserve beyond a quarter more than its budget. */
    private static final long SLACK_BYTES = 16 << 20;

    private final Safepoint safepoint;
    private final long leastFilterBytes;
    private final RowKey written = new RowKey();
    private final LongAdder misses = new LongAdder();

    /** Rows and prefixes on their way into the cache, by their keys. Readers use them meanwhile. */
    private final Map<ByteBuffer, FetchResult> toCache = new ConcurrentHashMap<>();

    private final UnreadIndexes unread = new UnreadIndexes();

    private long toCacheBytes;
    private long cacheByNanos = Long.MAX_VALUE;
    private long published;
    private long trimThrough;
    private long heldThrough = Long.MAX_VALUE;
    private long forgetByNanos = Long.MAX_VALUE;
    private long trimNextThrough;
    private long nextTrimNanos;
    private volatile long fetchWaitNanos;

    /** @param cacheBytes shared with the recent writes, which may take up to three quarters of it from the cache */
    public DiskRows(Safepoint safepoint, long hashSeed, long cacheBytes, long maxRecentBytes) {
        this.safepoint = safepoint;
        this.leastFilterBytes = Math.min(LEAST_FILTER_BYTES, cacheBytes / 4);
        this.store = new MemoryStore(hashSeed);
        this.cache = new RowCache(store, hashSeed, cacheBytes);
        this.prefixes = new PrefixCache(cache);
        this.absentKeys = new AbsentKeys(safepoint, store.hasher(), filterBytes(cacheBytes));
        this.recent = new RecentWrites(store, maxRecentBytes);
        this.cacheBytes = cacheBytes;
        this.maxRecentBytes = maxRecentBytes;
    }

    private long filterBytes(long budgetBytes) {
        return Math.max(leastFilterBytes, budgetBytes / 2);
    }

    public RowsInTransit inTransit() {
        return inTransit;
    }

    /** Makes a reader for one more thread. */
    public Reader newReader() {
        return new Reader();
    }

    public long cacheBytes() {
        return cache.usedBytes();
    }

    /** The loop alone changes the cache, so it can read it while the workers run. */
    public CachedKeys cachedKeys(CachedKeys.Cursor cursor) {
        return cache.keysFrom(cursor);
    }

    /** Picks out the rows and prefixes that another node has cached and this one has not. */
    public List<FetchRequest> uncached(CachedKeys page) {
        return page.keys().stream()
                .filter(key -> !cache.holds(page.cacheTable(), key))
                .map(key -> PrefixCache.wantedFor(page.cacheTable(), key))
                .toList();
    }

    public long misses() {
        return misses.sum();
    }

    /** True while the table store is so far behind that disk commits should wait for it. */
    public boolean isBacklogged() {
        return recent.bytes() > recent.maxBytes() / 2;
    }

    /** For when rows may have come from a disk that is wrong. */
    public void forgetCached(Safepoint.Stopped stopped) {
        cache.clear();
        absentKeys.clear();
        filler.clear();
        toCache.clear();
        toCacheBytes = 0;
        cacheByNanos = Long.MAX_VALUE;
    }

    @Override
    public void restartAt(Safepoint.Stopped stopped, long diskIndex) {
        cache.clear();
        absentKeys.clear();
        filler.clear();
        recent.restartAt(diskIndex);
        unread.clear();
        published = diskIndex;
        trimThrough = trimNextThrough = diskIndex;
    }

    @Override
    public void followSchema(Safepoint.Stopped stopped, Schema schema) {
        unread.follow(schema);
    }

    @Override
    public void publish(Safepoint.Stopped stopped, long diskIndex, Writes writes) {
        published = diskIndex;
        Writes ahead = writes.bytesLeft() > BYTES_WORTH_LOADING_AHEAD ? writes.fork() : null;
        int rows = 0;
        for (int seen = 0; writes.next(); seen++) {
            if (ahead != null && seen % ROWS_LOADED_AHEAD == 0) {
                loadAhead(ahead);
            }
            if (isOfADiskRow(writes)) {
                RowKey key = keyOf(writes);
                if (!unread.skips(writes.tableId(), diskIndex)) {
                    recent.add(diskIndex, key, writes);
                }
                // A filter spares a new row the fetch that would have put it in the cache.
                boolean wanted = ++rows <= ALWAYS_CACHED_ROWS || hasRoomToSpare();
                cache.update(key, writes, wanted && absentKeys.hasFilter(writes.tableId()));
                prefixes.follow(writes);
                absentKeys.follow(key, writes);
            }
        }
        // Or it would keep the whole commit on the heap.
        written.set(NO_KEY, 0, 0, RowKey.UNHASHED);
        shareBudget();
    }

    /** A longer key is the delete of an index entry that was too long ever to be stored. */
    private static boolean isOfADiskRow(Writes write) {
        return write.onDisk() && write.keyLength() <= Limits.KEY_BYTES;
    }

    /** It is good until the next call. */
    private RowKey keyOf(Writes write) {
        int hash = store.hasher().tag(write.array(), write.keyOffset(), write.keyLength());
        return written.set(write.array(), write.keyOffset(), write.keyLength(), hash);
    }

    private void loadAhead(Writes ahead) {
        int touched = 0;
        for (int seen = 0; seen < ROWS_LOADED_AHEAD && ahead.next(); seen++) {
            if (isOfADiskRow(ahead)) {
                RowKey key = keyOf(ahead);
                cache.willNeed(store.access(), ahead.tableId(), key, false);
                touched += recent.touch(ahead.tableId(), key.hash()) + absentKeys.touch(ahead.tableId(), key);
            }
        }
        store.prefetch();
        Touches.keep(touched);
    }

    /** Whether the cache may take rows that nobody has asked to read. */
    private boolean hasRoomToSpare() {
        return cache.usedBytes() <= cacheBytes / 4;
    }

    /** What the cache, the recent writes and the filters have taken from the system. */
    public long reservedBytes() {
        return store.reservedBytes() + recent.reservedBytes() + absentKeys.bytes();
    }

    /** Changes the room that the cache and the recent writes share. */
    public void setBudget(long bytes) {
        if (bytes != cacheBytes) {
            if (cache.usedBytes() > roomForCache(bytes)) {
                safepoint.stopWorkers();
            }
            cacheBytes = bytes;
            absentKeys.setMostBytes(filterBytes(bytes));
            recent.setMaxBytes(Math.min(maxRecentBytes, bytes * 3 / 4));
            shareBudget();
            // Compact at once when the budget has fallen. The memory tables can grow faster than one step in each pass
            // would free room for them.
            while (store.reservedBytes() > bytes + bytes / 4 + SLACK_BYTES && store.needsMaintenance()) {
                safepoint.stopWorkers();
                var _ = store.maintain();
            }
        }
    }

    private void shareBudget() {
        cache.setBudget(roomForCache(cacheBytes));
    }

    private long roomForCache(long budgetBytes) {
        return Math.max(budgetBytes / 4, budgetBytes - recent.bytes() - absentKeys.bytes());
    }

    /**
     * Returns the nanoseconds until it has more to do.
     *
     * @param writtenThrough the table store that fetches go to holds every commit through this one
     */
    public long poll(long nowNanos, long writtenThrough) {
        if (nowNanos >= nextTrimNanos) {
            recent.endChunk();
        }
        if (nowNanos >= nextTrimNanos || isBacklogged()) {
            nextTrimNanos = nowNanos + TRIM_PERIOD_NANOS;
            trimThrough = trimNextThrough;
            trimNextThrough = writtenThrough;
            heldThrough = holds.lowest(nowNanos);
        }
        if (!toCache.isEmpty()) {
            cacheByNanos = Math.min(cacheByNanos, nowNanos + CACHE_DELAY_NANOS);
            if (safepoint.isStopped() || nowNanos >= cacheByNanos || toCacheBytes >= CACHED_AT_ONCE_BYTES) {
                fillCache();
            }
        }
        if (recent.hasKeysToOrder()) {
            safepoint.stopWorkers();
            recent.orderSome();
        }
        if (trim(nowNanos) || recent.hasKeysToOrder()) {
            return 0;
        }
        long next = Math.min(cacheByNanos, recent.bytes() == 0 ? Long.MAX_VALUE : nextTrimNanos);
        return next == Long.MAX_VALUE ? next : next - nowNanos;
    }

    /** It seldom stops the workers, since whatever adds recent writes does that anyway. Returns true to go on at once. */
    private boolean trim(long nowNanos) {
        boolean crowded = recent.bytes() > recent.maxBytes() / 4;
        long through = crowded ? trimThrough : Math.min(trimThrough, heldThrough);
        boolean canForget = recent.canForgetThrough(through);
        forgetByNanos = canForget ? Math.min(forgetByNanos, nowNanos + TRIM_PERIOD_NANOS) : Long.MAX_VALUE;
        boolean urgent = (canForget && (crowded || nowNanos >= forgetByNanos)) || store.needsMaintenance();
        if (urgent || (canForget && safepoint.isStopped())) {
            safepoint.stopWorkers();
            recent.forgetSomeThrough(through);
            shareBudget();
            var _ = store.maintain();
        }
        return urgent;
    }

    /** Keeps the recent writes that this request's fetches will need, unless they take too much room. */
    WritePins.Hold beginFetch(DiskReader.Asker asker, long nowNanos) {
        long through = asker.firstFetchAfter(trimThrough);
        heldThrough = Math.min(heldThrough, through);
        return holds.beginFetch(through, nowNanos);
    }

    /** Goes on filling the cache, and the filters of absent keys. Returns the nanoseconds until it has more to do. */
    long scanAhead(long nowNanos, DiskReader reader) {
        filler.poll(nowNanos, reader);
        return absentKeys.poll(nowNanos, reader, published);
    }

    private final class ScannedRows implements CacheFiller.Cache {
        /** The other half is kept for the rows that are really read, in case the table is far larger. */
        @Override
        public boolean hasRoom() {
            return cache.usedBytes() <= cacheBytes / 2;
        }

        @Override
        public boolean take(FetchResult page) {
            if (!isCovered(page)) {
                return false;
            }
            safepoint.stopWorkers();
            page.page().rows().forEach(row -> cacheRow(row.key(), List.of(row)));
            return true;
        }
    }

    private void fillCache() {
        safepoint.stopWorkers();
        for (FetchResult found : toCache.values()) {
            if (isUsable(found)) {
                byte[] to = found.wanted().to();
                if (to == null) {
                    cacheRow(found.wanted().from(), found.page().rows());
                } else {
                    cachePrefix(found.wanted().from(), to, found.page().rows());
                }
            }
        }
        toCache.clear();
        toCacheBytes = 0;
        cacheByNanos = Long.MAX_VALUE;
    }

    /** A row that has been written since its fetch is left out. The cache follows only the writes of rows that it holds. */
    private void cacheRow(byte[] key, List<StoredRow> rows) {
        RowKey own = new RowKey(DiskKeys.keyOf(key));
        if (recent.get(DiskKeys.tableOf(key), own, new ByteSink()) == RowCache.UNKNOWN) {
            cache.offer(
                    DiskKeys.tableOf(key),
                    own,
                    rows.isEmpty() ? null : rows.getFirst().value());
        }
    }

    private void cachePrefix(byte[] from, byte[] to, List<StoredRow> rows) {
        prefixes.offer(
                from,
                consumer -> RowChanges.scan(
                        stored -> rows.stream().allMatch(stored), recent.between(store.access(), from, to), consumer));
    }

    void noteWait(long nanos) {
        if (fetchWaitNanos != nanos) {
            fetchWaitNanos = nanos;
        }
    }

    /**
     * From any thread: whether a request with this much time left should join the line for the disk. The line may take two
     * thirds of it, since the estimate is rough and the request has yet to run and commit.
     */
    public boolean canFetchWithin(long nanos) {
        return fetchWaitNanos <= Math.clamp(nanos / 3 * 2, 0, LONGEST_WAIT_NANOS);
    }

    /** One thread's way to read the rows. It changes nothing, so any number may read between safepoints with no latches. */
    public final class Reader {
        private final TableAccess access = store.newAccess(TableAccess.Mode.READING);

        private Reader() {}

        /** A key that is given with its hash must have this one's, of the whole key. */
        public KeyedHash hasher() {
            return store.hasher();
        }

        /** Notes a row for the next {@link #prefetch}. */
        public void willNeed(int tableId, RowKey key, boolean withValue) {
            cache.willNeed(access, tableId, key, withValue);
        }

        /** Brings the noted rows, if they are in the row cache, into the processor's. */
        public void prefetch() {
            access.prefetch();
        }

        public void forgetNeeds() {
            access.forgetNeeds();
        }

        /** Appends the row and returns its length, or {@link Writes#NONE} if there is none or it has to be fetched. */
        public int get(
                int tableId,
                RowKey key,
                @Nullable FetchedRows fetched,
                List<FetchRequest> missed,
                @Nullable ByteSink out) {
            int length = cache.get(access, tableId, key, out);
            if (length != RowCache.UNKNOWN) {
                return length;
            }
            return absentKeys.rulesOut(tableId, key)
                    ? Writes.NONE
                    : getUncached(tableId, key, fetched, missed, out == null ? new ByteSink(0) : out);
        }

        private int getUncached(
                int tableId, RowKey key, @Nullable FetchedRows fetched, List<FetchRequest> missed, ByteSink out) {
            int at = out.size();
            int length = recent.get(tableId, key, out);
            if (length == RowCache.UNKNOWN) {
                byte[] wanted = DiskKeys.row(tableId, key.toByteArray());
                FetchResult found = usable(fetched == null ? null : fetched.row(wanted), wanted, null);
                if (found == null) {
                    missed.add(new FetchRequest(wanted, null, 1));
                    misses.increment();
                    return Writes.NONE;
                }
                List<StoredRow> rows = found.page().rows();
                length = rows.isEmpty()
                        ? Writes.NONE
                        : out.writeRaw(rows.getFirst().value()).size() - at;
            }

            return length;
        }

        /**
         * The rows of a range that is not empty. The scan stops short if some have to be fetched.
         *
         * @param rows about how many the consumer will take
         * @param onDeleted gets the key's length of each recently deleted row that the scan meets, and may throw
         */
        public RowChanges.Source range(
                int tableId,
                byte[] from,
                byte @Nullable [] to,
                boolean descending,
                @Nullable Sieve sieve,
                int rows,
                @Nullable FetchedRows fetched,
                List<FetchRequest> missed,
                IntConsumer onDeleted) {
            RowChanges.Source cached =
                    !descending && PrefixCache.isPrefix(from, to) ? prefixes.get(access, tableId, from) : null;
            if (cached != null) {
                return cached;
            }
            byte[] start = DiskKeys.row(tableId, from);
            byte[] end = to == null ? DiskKeys.tableStart(tableId + 1) : DiskKeys.row(tableId, to);
            FetchRequest first = new FetchRequest(
                    descending ? end : start,
                    descending ? start : end,
                    rows,
                    sieve == null ? null : sieve.behind(start.length - from.length));
            if (!recent.canScan(tableId)) {
                return _ -> !missed.add(first);
            }
            RowChanges.Cursor changes = RowChanges.sift(
                    recent.between(access, start, end, descending),
                    first.sieve(),
                    descending ? start : end,
                    descending);
            RowChanges.Cursor counted = after -> {
                RowChanges.Change next = changes.after(after);
                if (next != null && next.value() == null) {
                    onDeleted.accept(next.key().length);
                }
                return next;
            };
            return consumer -> RowChanges.scan(
                    stored -> scanFetched(first, descending ? start : end, fetched, missed, stored),
                    counted,
                    descending,
                    row -> consumer.test(new StoredRow(DiskKeys.keyOf(row.key()), row.value())));
        }

        private boolean scanFetched(
                FetchRequest first,
                byte[] end,
                @Nullable FetchedRows fetched,
                List<FetchRequest> missed,
                Predicate<StoredRow> consumer) {
            for (FetchRequest wanted = first; ; ) {
                FetchResult found = usable(fetched == null ? null : fetched.range(wanted), wanted.from(), end);
                if (found == null) {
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
                byte[] last = found.page().rows().getLast().key();
                boolean descends = Store.descends(first.from(), end);
                Sieve sieve = first.sieve();
                byte[] next = sieve == null ? null : sieve.skipFrom(last, descends);
                if (next == null) {
                    next = descends ? last : Keys.successor(last);
                } else if (Sieve.isPast(next, end, descends)) {
                    return true;
                }
                wanted = new FetchRequest(next, end, rows, sieve);
            }
        }
    }

    /** What the request has fetched itself, or else what another has that is not yet in the cache. */
    private @Nullable FetchResult usable(@Nullable FetchResult own, byte[] from, byte @Nullable [] to) {
        if (own != null && isUsable(own)) {
            return own;
        }
        FetchResult other = toCache.get(ByteBuffer.wrap(from));
        return other != null && Arrays.equals(other.wanted().to(), to) && isUsable(other) ? other : null;
    }

    /**
     * What is usable of a fetch, which also goes into the cache. If nothing is, the store must first catch up, or be
     * caught up with.
     */
    List<FetchResult> accept(List<FetchResult> results, boolean forRequest) {
        boolean bulk = forRequest && results.size() > BULK_ROWS && !hasRoomToSpare();
        List<FetchResult> usable = results.stream().filter(this::isUsable).toList();
        for (FetchResult found : usable) {
            boolean isRow = found.wanted().to() == null;
            boolean absent = isRow && found.page().rows().isEmpty();
            if (absent) {
                absentKeys.noteMiss(DiskKeys.tableOf(found.wanted().from()));
            } else if (isRow) {
                filler.noteMiss(DiskKeys.tableOf(found.wanted().from()));
            }
            if (isRow ? !(absent && bulk) : PrefixCache.canKeep(found)) {
                toCache.put(ByteBuffer.wrap(found.wanted().from()), found);
                toCacheBytes += found.bytes();
            }
        }
        return usable;
    }

    /** Whether the recent writes, laid over this, give the rows as published. */
    public boolean isUsable(FetchResult found) {
        return isCovered(found)
                && (found.wanted().to() == null || recent.canScan(found.wanted().tableId()));
    }

    /** Whether the recent writes have all that this may lack. */
    private boolean isCovered(FetchResult found) {
        return recent.floor() <= found.oldest() && found.newest() <= published && unread.areAllIn(found);
    }

    @Override
    public void close() {
        absentKeys.close();
        recent.close();
        store.close();
    }
}

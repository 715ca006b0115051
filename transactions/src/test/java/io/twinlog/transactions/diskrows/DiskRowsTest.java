package io.twinlog.transactions.diskrows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.TestThreads;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishes, settles, trims and fetches in random order, and compares every read with a plain map. */
class DiskRowsTest {
    private static final TableRef TABLE = new TableRef(9, true);
    private static final long SECOND = 1_000_000_000;

    private final NavigableMap<Long, Integer> published = new TreeMap<>();
    private final NavigableMap<byte[], byte[]> store = new TreeMap<>(Arrays::compareUnsigned);
    private final Deque<Runnable> unsettled = new ArrayDeque<>();
    private final Safepoint safepoint = new Safepoint(new TestThreads(0), new TestThreads(0));
    private long settled;

    private final DiskReader disk = new DiskReader() {
        @Override
        public void fetch(List<FetchRequest> wanted, Asker asker, Consumer<List<FetchResult>> done) {
            done.accept(List.of(DiskRowsTest.this.fetch(wanted.getFirst())));
        }

        @Override
        public long waitNanos() {
            return 0;
        }
    };

    @Test
    void readsShowWhatIsPublishedHoweverFarTheStoreLags() {
        Random random = new Random(7);
        int answered = 0;
        try (DiskRows rows = new DiskRows(safepoint, 1, 300, 3_000)) {
            DiskRows.Reader reader = rows.newReader();
            FetchedRows fetched = new FetchedRows();
            for (long step = 1; step <= 50_000; step++) {
                long key = random.nextInt(30);
                switch (random.nextInt(6)) {
                    case 0 -> publish(rows, step, key, random.nextInt(3) == 0 ? null : random.nextInt(100));
                    case 1 -> Optional.ofNullable(unsettled.poll()).ifPresent(Runnable::run);
                    case 2 -> {
                        rows.poll(step * 10_000_000, settled);
                        safepoint.resumeWorkers();
                    }
                    case 3 -> fetched = random.nextInt(20) == 0 ? new FetchedRows() : fetched;
                    default -> {
                        List<FetchRequest> missed = new ArrayList<>();
                        answered += read(reader, key, random.nextBoolean(), fetched, missed);
                        fetched.addAll(
                                rows.accept(missed.stream().map(this::fetch).toList(), true));
                    }
                }
            }
        }
        assertThat(answered).isGreaterThan(2_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 10_000_000})
    void theCacheKeepsThousandsOfTablesApartWithinItsBudget(int budget) {
        Random random = new Random(7);
        try (DiskRows rows = new DiskRows(safepoint, 1, budget, 3_000)) {
            DiskRows.Reader reader = rows.newReader();
            safepoint.stopWorkers();
            for (int step = 0; step < 50_000; step++) {
                int table = random.nextBoolean() ? random.nextInt(3) : random.nextInt(6_000);
                byte[] key = key(random.nextInt(20));
                byte[] value = DiskKeys.row(table, key);
                store.put(value, value);
                RowKey hashed = new RowKey(key, 0, key.length, reader.hasher().tag(key, 0, key.length));
                FetchedRows fetched = new FetchedRows();
                List<FetchRequest> missed = new ArrayList<>();
                ByteSink out = new ByteSink();
                if (reader.get(table, hashed, fetched, missed, out) == Writes.NONE) {
                    fetched.addAll(rows.accept(List.of(fetch(missed.getFirst())), true));
                    reader.get(table, new RowKey(key), fetched, missed, out);
                }
                rows.poll(step, 0);

                assertThat(out.toByteArray()).isEqualTo(value);
                assertThat(rows.cacheBytes()).isBetween(0L, (long) budget);
            }
            assertThat(rows.misses()).isLessThan(49_000);
        }
    }

    @Test
    void aCacheWhoseBudgetFallsGivesTheMemoryBackAtOnce() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 64 << 20, 3_000)) {
            cacheLargeRows(rows, 15_000);
            assertThat(rows.reservedBytes()).isGreaterThan(56 << 20);

            rows.setBudget(4 << 20);

            assertThat(rows.reservedBytes()).isLessThan(22 << 20);
        }
    }

    @Test
    void fetchedRowsEnterTheCacheOnlyAtASafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 3_000)) {
            accept(rows, TABLE.id(), 1);
            rows.poll(0, 0);

            assertChangesAtASafepoint(rows::cacheBytes, () -> rows.poll(SECOND, 0));
        }
    }

    @Test
    void aFetchedRowIsReadByOthersWithNoSafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 3_000)) {
            accept(rows, TABLE.id(), 1);
            rows.poll(0, 0);
            rows.poll(SECOND / 10, 0);
            assertThat(read(rows.newReader(), 1, false, new FetchedRows(), new ArrayList<>()))
                    .isOne();
            assertThat(safepoint.timesStopped()).isZero();
        }
    }

    @Test
    void aFilterOfAbsentKeysGrowsWithItsTable() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 16 << 20, 3_000)) {
            // The filter keeps its room, and the cache has too little to answer in its place.
            rows.setBudget(10_000);
            DiskRows.Reader reader = rows.newReader();
            IntStream.range(0, 100).forEach(key -> accept(rows, TABLE.id(), key));
            IntStream.range(0, 2).forEach(_ -> rows.scanAhead(0, disk));
            IntStream.rangeClosed(1, 50_000).forEach(key -> publish(rows, key, key, 1));

            int answered = IntStream.range(1, 100_000)
                    .map(key -> read(reader, key, false, new FetchedRows(), new ArrayList<>()))
                    .sum();
            assertThat(answered).isGreaterThan(49_000);
        }
    }

    @Test
    void aColdCacheIsFilledByAScanThatNeverShowsAnOldRow() {
        Random random = new Random(7);
        int keys = 20_000;
        try (DiskRows rows = new DiskRows(safepoint, 1, 16 << 20, 1 << 20)) {
            fillStore(keys);
            DiskRows.Reader reader = rows.newReader();
            for (int step = 1; step <= 3 * keys; step++) {
                if (step % 10 == 0) {
                    publish(rows, step, random.nextInt(keys), random.nextBoolean() ? null : random.nextInt(100));
                }
                if (unsettled.size() > 100) {
                    unsettled.remove().run();
                }
                readOrFetch(rows, reader, random.nextInt(keys));
                rows.scanAhead(step * 10_000L, disk);
                rows.poll(step * 10_000L, settled);
            }
            assertThat(rows.misses()).isLessThan(keys / 10);
        }
    }

    @ParameterizedTest
    @CsvSource({"100000000, 16000000, 20000", "10000, 400000, 300000"})
    void rareMissesStartNoScanAndAScanLeavesRoom(long nanosPerMiss, int budget, long mostCached) {
        try (DiskRows rows = new DiskRows(safepoint, 1, budget, 3_000)) {
            fillStore(20_000);
            DiskRows.Reader reader = rows.newReader();
            for (int step = 1; step <= 400; step++) {
                readOrFetch(rows, reader, 20_000 - step);
                rows.scanAhead(step * nanosPerMiss, disk);
                rows.poll(step * nanosPerMiss, 0);
            }
            assertThat(rows.cacheBytes()).isBetween(10_000L, mostCached);
        }
    }

    private void fillStore(int keys) {
        for (long key = 0; key < keys; key++) {
            store.put(DiskKeys.row(TABLE.id(), key(key)), new byte[] {1});
            published.put(key, 1);
        }
    }

    private void readOrFetch(DiskRows rows, DiskRows.Reader reader, long key) {
        List<FetchRequest> missed = new ArrayList<>();
        read(reader, key, false, new FetchedRows(), missed);
        var _ = rows.accept(missed.stream().map(this::fetch).toList(), true);
    }

    @Test
    void rowsLeaveTheCacheOnlyAtASafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 3_000)) {
            cacheLargeRows(rows, 100);

            assertChangesAtASafepoint(rows::cacheBytes, () -> rows.setBudget(100_000));
        }
    }

    @Test
    void theCacheIsCompactedOnlyAtASafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 64 << 20, 16 << 20)) {
            cacheLargeRows(rows, 15_000);
            IntStream.range(0, 15_000).filter(key -> key % 8 != 0).forEach(key -> publish(rows, key, key, 1));
            long cached = rows.cacheBytes();

            assertChangesAtASafepoint(rows::reservedBytes, () -> rows.setBudget(16 << 20));
            assertThat(rows.cacheBytes()).as("no row had to leave").isEqualTo(cached);
        }
    }

    @Test
    void recentWritesAreForgottenOnlyAtASafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 1 << 20)) {
            FetchResult early = fetch(new FetchRequest(DiskKeys.row(TABLE.id(), key(1)), null, 1));
            publish(rows, 1, 1, 1);

            assertChangesAtASafepoint(
                    () -> rows.isUsable(early), () -> IntStream.range(0, 5).forEach(i -> rows.poll(i * SECOND, 1)));
        }
    }

    @Test
    void aFilterOfAbsentKeysComesAndGoesOnlyAtASafepoint() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 3_000)) {
            DiskRows.Reader reader = rows.newReader();
            Supplier<Boolean> mustFetch = () -> {
                List<FetchRequest> missed = new ArrayList<>();
                reader.get(TABLE.id(), new RowKey(key(-1)), null, missed, new ByteSink());
                return !missed.isEmpty();
            };
            IntStream.range(0, 100).forEach(key -> accept(rows, TABLE.id(), key));
            rows.scanAhead(0, disk);

            assertChangesAtASafepoint(mustFetch, () -> rows.scanAhead(0, disk));
            assertChangesAtASafepoint(
                    mustFetch, () -> IntStream.range(100, 2000).forEach(table -> accept(rows, table, 1)));
        }
    }

    /** The workers run at first. What workers can see must be as before when they stop, and different in the end. */
    private void assertChangesAtASafepoint(Supplier<?> seen, Runnable action) {
        safepoint.resumeWorkers();
        Object before = seen.get();
        List<Object> atShut = new ArrayList<>();
        safepoint.whenStopped(() -> atShut.add(seen.get()));

        action.run();

        assertThat(seen.get()).isNotEqualTo(before);
        assertThat(atShut).as("what was seen as the workers stopped").containsExactly(before);
    }

    private void cacheLargeRows(DiskRows rows, int count) {
        safepoint.stopWorkers();
        for (int key = 0; key < count; key++) {
            store.put(DiskKeys.row(TABLE.id(), key(key)), new byte[4000]);
            accept(rows, TABLE.id(), key);
            rows.poll(key, 0);
        }
    }

    private void accept(DiskRows rows, int table, long key) {
        var _ = rows.accept(List.of(fetch(new FetchRequest(DiskKeys.row(table, key(key)), null, 1))), true);
    }

    private int read(DiskRows.Reader rows, long key, boolean scan, FetchedRows fetched, List<FetchRequest> missed) {
        Map<Long, Integer> seen = new LinkedHashMap<>();
        ByteSink out = new ByteSink();
        if (scan) {
            rows.range(TABLE.id(), key(key), null, false, null, 4, fetched, missed, _ -> {})
                    .scan(row ->
                            seen.put(((Value.Int64) Keys.decode(row.key()).getFirst()).value(), (int) row.value()[0])
                                    == null);
        } else if (rows.get(TABLE.id(), new RowKey(key(key)), fetched, missed, out) != Writes.NONE) {
            seen.put(key, (int) out.array()[0]);
        }
        if (!missed.isEmpty()) {
            return 0;
        }
        assertThat(seen).containsExactlyEntriesOf(published.subMap(key, true, scan ? Long.MAX_VALUE : key, true));
        return 1;
    }

    private void publish(DiskRows rows, long index, long key, Integer number) {
        byte[] value = number == null ? null : new byte[] {number.byteValue()};
        ByteSink writes = new ByteSink();
        Writes.append(writes, TABLE, key(key), value, null);
        rows.publish(safepoint.stopWorkers(), index, new Writes(new ByteSource(writes.toByteArray())));
        published.compute(key, (_, _) -> number);
        unsettled.add(() -> {
            store.compute(DiskKeys.row(TABLE.id(), key(key)), (_, _) -> value);
            settled = index;
        });
    }

    private FetchResult fetch(FetchRequest wanted) {
        byte[] to = wanted.to() == null ? Keys.successor(wanted.from()) : wanted.to();
        List<StoredRow> all = store.subMap(wanted.from(), to).entrySet().stream()
                .map(row -> new StoredRow(row.getKey(), row.getValue()))
                .toList();
        Store.Page page = new Store.Page(all.stream().limit(wanted.rows()).toList(), all.size() > wanted.rows());
        return new FetchResult(wanted, page, settled, settled);
    }

    private static byte[] key(long number) {
        return Keys.encode(List.of(Value.of(number)));
    }

    @Test
    void aPublishedCommitLeavesTheHeap() {
        try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 20, 1 << 20)) {
            ByteSink writes = new ByteSink();
            Writes.append(writes, TABLE, key(1), new byte[1], null);
            WeakReference<byte[]> commit = new WeakReference<>(writes.array());
            rows.publish(safepoint.stopWorkers(), 1, new Writes(new ByteSource(writes.array(), 0, writes.size())));
            writes.clear(0);

            System.gc();

            assertThat(commit.get()).isNull();
        }
    }
}

package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One index is on a name that follows the value's first byte and ends with a zero. The other is on a byte of the key. */
class SecondaryIndexTest {
    private static final int MAX_ENTRY_BYTES = 1000;
    private static final int KEYS = 6000;
    private static final byte[] START = {};

    private final MemoryStore store = new MemoryStore(1);
    private final Map<String, byte[]> rows = new ConcurrentHashMap<>();

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void entriesFollowTheirRowsThroughWritesCompactionAndDrops(boolean ordered) {
        MemoryTable table = ordered ? store.createOrdered() : store.createHashed();
        SplittableRandom random = new SplittableRandom(1);
        churn(table, store.access(), random, 0, 1, 10_000);
        MemoryTable byName = store.createIndex(table, SecondaryIndexTest::name, MAX_ENTRY_BYTES);
        MemoryTable byDigit = store.createIndex(table, SecondaryIndexTest::digit, MAX_ENTRY_BYTES);
        churn(table, store.access(), random, 0, 1, 3000);
        for (MemoryTable index : List.of(byName, byDigit)) {
            rows.keySet().forEach(key -> store.access().renewEntries(table, keyOf(key), index));
        }
        assertEntries(byName, SecondaryIndexTest::name);

        MemoryTable ballast = store.createHashed();
        for (int i = 0; i < 40_000; i++) {
            ballast.put(keyOf("b" + i), new byte[1000], 0, 1000, new ByteSink());
            churn(table, store.access(), random, 0, 1, 1);
        }
        long reserved = store.reservedBytes();
        store.drop(ballast);
        while (store.maintain()) {
            churn(table, store.access(), random, 0, 1, 1);
        }
        assertThat(store.reservedBytes()).isLessThan(reserved);
        assertEntries(byName, SecondaryIndexTest::name);
        assertEntries(byDigit, SecondaryIndexTest::digit);

        store.drop(byName);
        while (store.maintain()) {
            churn(table, store.access(), random, 0, 1, 1);
        }
        assertEntries(byDigit, SecondaryIndexTest::digit);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threadsThatMeetInAnIndexLeaveItRight(boolean ordered) {
        MemoryTable table = ordered ? store.createOrdered() : store.createHashed();
        MemoryTable byName = store.createIndex(table, SecondaryIndexTest::name, MAX_ENTRY_BYTES);
        MemoryTable byDigit = store.createIndex(table, SecondaryIndexTest::digit, MAX_ENTRY_BYTES);
        Executor threads = task -> Thread.ofPlatform().start(task);

        CompletableFuture.allOf(IntStream.range(0, 4)
                        .mapToObj(thread -> CompletableFuture.runAsync(
                                () -> {
                                    try (TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
                                        churn(table, access, new SplittableRandom(thread), thread, 4, 60_000);
                                    }
                                },
                                threads))
                        .toArray(CompletableFuture<?>[]::new))
                .join();

        assertEntries(byName, SecondaryIndexTest::name);
        assertEntries(byDigit, SecondaryIndexTest::digit);
    }

    /** Each delete then tries the place of the one before it, which other threads and compaction may have changed. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void rowsThatGoInTheOrderOfAnIndexLeaveItRight(int threads) {
        MemoryTable table = store.createHashed();
        MemoryTable byName = store.createIndex(table, SecondaryIndexTest::name, MAX_ENTRY_BYTES);
        List<TableAccess> accesses = Stream.generate(() -> store.newAccess(TableAccess.Mode.LATCHING))
                .limit(threads)
                .toList();
        byte[] value = new byte[1000];
        for (int row = 0; row < 40_000; row++) {
            rows.put(numbered(row), value);
            table.put(keyOf(numbered(row)), value, 0, value.length, new ByteSink());
        }
        long reserved = store.reservedBytes();

        for (int stretch = 0; stretch < 30; stretch++) {
            int first = 1250 * stretch;
            CompletableFuture.allOf(IntStream.range(0, threads)
                            .mapToObj(thread -> CompletableFuture.runAsync(
                                    () -> remove(table, accesses.get(thread), first + thread, first + 1200, threads),
                                    Thread.ofPlatform()::start))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
            while (store.maintain()) {}
        }

        assertThat(store.reservedBytes()).isLessThan(reserved);
        assertEntries(byName, SecondaryIndexTest::name);
    }

    @Test
    void aDeleteInTheOrderOfAnIndexStillMeetsALatch() {
        MemoryTable table = store.createHashed();
        MemoryTable byName = store.createIndex(table, SecondaryIndexTest::name, MAX_ENTRY_BYTES);
        for (int row = 0; row < 10; row++) {
            rows.put(numbered(row), new byte[2]);
            table.put(keyOf(numbered(row)), new byte[2], 0, 2, new ByteSink());
        }

        try (TableAccess reader = store.newAccess(TableAccess.Mode.LATCHING);
                TableAccess writer = store.newAccess(TableAccess.Mode.LATCHING)) {
            remove(table, writer, 0, 2, 1);
            assertThat(writer.keeper.isGoingInOrder(table)).isTrue();
            reader.scan(byName, START, null, null, false, (_, _, _) -> true);
            assertThat(writer.remove(table, keyOf(numbered(2)), new ByteSink())).isEqualTo(TableAccess.BUSY);
        }

        assertEntries(byName, SecondaryIndexTest::name);
    }

    private static String numbered(int row) {
        return "key/%05d".formatted(row);
    }

    private void remove(MemoryTable table, TableAccess access, int first, int end, int stride) {
        for (int row = first; row < end; row += stride) {
            ByteSink old = new ByteSink();
            while (access.remove(table, keyOf(numbered(row)), old) == TableAccess.BUSY) {
                access.releaseLatches();
            }
            access.releaseLatches();
            assertThat(old.toByteArray()).isEqualTo(rows.remove(numbered(row)));
        }
    }

    @Test
    void aWriteThatMeetsALatchInItsLastIndexChangesNothing() {
        MemoryTable table = store.createHashed();
        MemoryTable byName = store.createIndex(table, SecondaryIndexTest::name, MAX_ENTRY_BYTES);
        MemoryTable byDigit = store.createIndex(table, SecondaryIndexTest::digit, MAX_ENTRY_BYTES);
        churn(table, store.access(), new SplittableRandom(1), 0, 1, 1000);
        long checksum = table.checksum();
        RowKey key = keyOf(rows.keySet().iterator().next());
        ByteSink old = new ByteSink();

        try (TableAccess reader = store.newAccess(TableAccess.Mode.LATCHING);
                TableAccess writer = store.newAccess(TableAccess.Mode.LATCHING)) {
            reader.scan(byDigit, START, null, null, false, (_, _, _) -> true);
            assertThat(writer.put(table, key, new byte[] {0, 9, 9, 0}, 0, 4, old))
                    .isEqualTo(TableAccess.BUSY);
            assertThat(writer.remove(table, key, old)).isEqualTo(TableAccess.BUSY);
        }

        assertThat(old.size()).isZero();
        assertThat(table.checksum()).isEqualTo(checksum);
        assertEntries(byName, SecondaryIndexTest::name);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 12})
    void anEntryIsNeverSaidToBeAloneIfAnotherHasItsColumns(int columnBytes) {
        MemoryTable table = store.createHashed();
        MemoryTable index = store.createIndex(
                table, (row, out) -> out.writeRaw(row.value(), row.valueOffset(), columnBytes), MAX_ENTRY_BYTES);
        SplittableRandom random = new SplittableRandom(1);
        Set<Integer> taken = new HashSet<>();
        int recognised = 0;
        try (TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
            for (int i = 0; i < 20_000; i++) {
                int number = random.nextInt(1 << Short.SIZE);
                byte[] value = new byte[columnBytes];
                ByteBuffer.wrap(value).putShort(columnBytes - Short.BYTES, (short) number);
                access.put(table, keyOf(random.nextLong() + "/" + i), value, 0, columnBytes, new ByteSink());
                boolean alone = access.isNewEntryAlone(index, columnBytes);
                assertThat(taken.add(number) || !alone).isTrue();
                recognised += alone ? 1 : 0;
                access.releaseLatches();
            }
        }

        assertThat(recognised).isGreaterThan(taken.size() / 2);
    }

    @Test
    void anEntryTakesAtMost24BytesBeyondItsColumnHoweverLongTheKey() {
        int count = 100_000;
        long plain = bytesOfRows(store.createHashed(), count);
        MemoryTable indexed = store.createHashed();
        var _ = store.createIndex(
                indexed, (row, out) -> out.writeRaw(row.value(), row.valueOffset(), 1 + Long.BYTES), MAX_ENTRY_BYTES);

        assertThat((bytesOfRows(indexed, count) - plain) / count).isLessThanOrEqualTo(24 + Long.BYTES);
    }

    private long bytesOfRows(MemoryTable table, int count) {
        long before = store.usedBytes();
        SplittableRandom random = new SplittableRandom(1);
        byte[] key = new byte[100];
        byte[] value = new byte[50];
        for (int i = 0; i < count; i++) {
            random.nextBytes(key);
            random.nextBytes(value);
            table.put(new RowKey(key), value, 0, value.length, new ByteSink());
        }
        return store.usedBytes() - before;
    }

    /** Writes only the keys of one share, so that the expected rows do not depend on the order of the threads. */
    private void churn(
            MemoryTable table, TableAccess access, SplittableRandom random, int share, int shares, int writes) {
        ByteSink old = new ByteSink();
        for (int i = 0; i < writes; i++) {
            String name = "key/" + (random.nextInt(KEYS / shares) * shares + share);
            RowKey key = keyOf(name);
            byte[] value = randomValue(random);
            boolean deletes = random.nextInt(3) == 0;
            access.willWrite(table, key, value, 0, deletes ? MemoryTable.ABSENT : value.length);
            access.prefetch();
            old.clear();
            while ((deletes ? access.remove(table, key, old) : access.put(table, key, value, 0, value.length, old))
                    == TableAccess.BUSY) {
                access.releaseLatches();
                Thread.onSpinWait();
            }
            byte[] expected = deletes ? rows.remove(name) : rows.put(name, value);
            assertThat(old.toByteArray()).isEqualTo(expected == null ? START : expected);
            if (random.nextInt(4) == 0) {
                access.releaseLatches();
            }
        }
    }

    /** Names are mostly short and alike. Some are too long to lie in the row, some get no entry, and some rows are in pieces. */
    private static byte[] randomValue(SplittableRandom random) {
        int kind = random.nextInt(100);
        int nameLength = kind == 0 ? 1200 : kind == 1 ? 600 : kind < 30 ? 20 : random.nextInt(4);
        byte[] value = new byte[2 + nameLength + (random.nextInt(300) == 0 ? 20_000 : random.nextInt(12))];
        for (int i = 0; i < nameLength; i++) {
            value[1 + i] = (byte) (i < nameLength - 2 ? 200 : 1 + random.nextInt(2));
        }
        return value;
    }

    private static void name(RowColumns row, ByteSink out) {
        byte[] value = row.value();
        int at = row.valueOffset();
        do {
            out.writeByte(value[++at]);
        } while (value[at] != 0);
    }

    private static void digit(RowColumns row, ByteSink out) {
        out.writeByte(row.key()[row.keyOffset() + "key/".length()]);
    }

    private void assertEntries(MemoryTable index, IndexColumns columns) {
        List<String> expected = new ArrayList<>();
        rows.forEach((name, value) -> {
            byte[] key = keyOf(name).array();
            ByteSink entry = new ByteSink();
            columns.append(new RowColumns().set(key, 0, value, 0, value.length), entry);
            if (entry.writeRaw(key).size() <= MAX_ENTRY_BYTES) {
                expected.add(HexFormat.of().formatHex(entry.toByteArray()));
                assertThat(index.get(new RowKey(entry.toByteArray()), new ByteSink()))
                        .isOne();
            }
        });
        List<String> found = new ArrayList<>();
        index.scan(
                START,
                null,
                null,
                (row, keyLength, _) -> found.add(HexFormat.of().formatHex(row, 0, keyLength)));
        assertThat(found).isEqualTo(expected.stream().sorted().toList());
        assertThat(index.rowCount()).isEqualTo(found.size());
    }

    private static RowKey keyOf(String name) {
        return new RowKey(name.getBytes(StandardCharsets.UTF_8));
    }
}

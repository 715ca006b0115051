package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
    private static final int BUNCH = HashIndex.HASH_LIMIT >> 10;

    /** Neighbouring hashes are the worst that someone who knew the seed could choose. */
    @ParameterizedTest
    @CsvSource({"0, 1", "536865912, 1", "268433000, 1", "0, 1000", "7, 107374"})
    void bunchedHashesStayCorrectAndSmall(int first, int stride) {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = store.createHashed((_, _, length) -> length);
            fillAndEmpty(
                    store,
                    table,
                    IntStream.range(0, 5000)
                            .mapToObj(i -> keyWithHash(first + i * stride))
                            .toList());
        }
    }

    /** The second bunch lies across the first split. */
    @ParameterizedTest
    @ValueSource(ints = {0, (HashIndex.HASH_LIMIT - BUNCH) / 2, HashIndex.HASH_LIMIT - BUNCH})
    void soDoThoseOfWholeKeys(int first) {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = store.createHashed();
            fillAndEmpty(store, table, KeyShape.withHashesBetween(table, first, first + BUNCH, 5000));
        }
    }

    private static void fillAndEmpty(MemoryStore store, MemoryTable table, List<RowKey> bunched) {
        ByteSink sink = new ByteSink();
        long emptyBytes = store.usedBytes();
        List<RowKey> keys = new ArrayList<>(bunched);
        Random random = new Random(keys.getLast().hash());
        Collections.shuffle(keys, random);
        keys.forEach(key -> table.put(key, key.array(), 0, key.length(), sink));
        assertThat(store.usedBytes() - (long) keys.size() * SizeClass.MIN_BYTES)
                .isLessThan(50L * Segment.bytesOfSize(0));

        Collections.shuffle(keys, random);
        for (RowKey key : keys) {
            sink.truncate(0);
            table.remove(key, sink);
            assertThat(sink.toByteArray()).isEqualTo(key.array());
            assertThat(table.get(key, sink)).isEqualTo(MemoryTable.ABSENT);
        }
        assertThat(store.usedBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void anEntryTakesUnderFourteenBytesAtEverySizeAndLittleIsLeftBehind() {
        try (MemoryStore store = new MemoryStore(1)) {
            MemoryTable table = store.createHashed();
            for (int rows = 1; rows <= 3_000_000; rows++) {
                put(table, KeyShape.noise(rows, 8));
                if (rows % 25_000 == 0) {
                    MemoryStoreTest.settle(store);
                    assertThat(indexBytes(table)).isLessThan(14L * rows);
                    assertThat(store.reservedBytes()).isLessThan(store.usedBytes() * 21 / 20 + (16 << 20));
                }
            }
        }
    }

    /** Without the count, a copy leaves its segments so full that most searches go on to an overflow line. */
    @Test
    void aCopyThatIsExpectedGetsAsManyBucketsAsItsSource() {
        try (MemoryStore sourceStore = new MemoryStore(1);
                MemoryStore copyStore = new MemoryStore(1)) {
            MemoryTable source = sourceStore.createHashed();
            MemoryTable copy = copyStore.createHashed();
            IntStream.range(0, 400_000).forEach(i -> put(source, KeyShape.noise(i, 8)));
            copy.expect(source.rowCount());
            source.scan(new byte[0], null, null, (row, keyLength, _) -> {
                put(copy, Arrays.copyOf(row, keyLength));
                return true;
            });
            assertThat(copy.checksum()).isEqualTo(source.checksum());
            assertThat(buckets(copy)).isCloseTo(buckets(source), withinPercentage(5));
        }
    }

    @Test
    void wholeKeysWithOneHashAreToldApartAndScannedInOrder() {
        try (MemoryStore store = new MemoryStore(1)) {
            CheckedTable checked = new CheckedTable(store, 1, CheckedTable.Kind.HASHED_BY_KEY);
            List<byte[]> keys = IntStream.range(0, 300_000)
                    .mapToObj(i -> Keys.encode(List.of(Value.of("device-" + i))))
                    .collect(Collectors.groupingBy(key -> checked.table.hash(key, 0, key.length)))
                    .values()
                    .stream()
                    .filter(sharing -> sharing.size() > 1)
                    .flatMap(List::stream)
                    .toList();
            assertThat(keys).hasSizeGreaterThan(100);
            for (byte[] key : keys) {
                checked.get(key);
                checked.put(key, key);
            }
            checked.checkAll();
            for (byte[] key : keys) {
                checked.scan(new byte[0], null, key, 3);
                List<byte[]> found = new ArrayList<>();
                RowVisitor collect = (row, keyLength, _) -> found.add(Arrays.copyOf(row, keyLength));
                checked.table.scan(key, Keys.endOfPrefix(key), null, collect);
                store.access().scanDescending(checked.table, key, Keys.endOfPrefix(key), collect);
                checked.table.scan(key, Keys.endOfPrefix(key), key, collect);
                assertThat(found).containsExactly(key, key);
            }
            for (byte[] key : keys) {
                checked.remove(key);
                checked.checkAll();
            }
        }
    }

    private static void put(MemoryTable table, byte[] key) {
        table.put(new RowKey(key), key, 0, key.length, new ByteSink(0));
    }

    private static long indexBytes(MemoryTable table) {
        return table.usedBytes() - table.rowCount() * SizeClass.MIN_BYTES;
    }

    private static int buckets(MemoryTable table) {
        int buckets = 0;
        for (int hash = 0; hash < HashIndex.HASH_LIMIT; hash = table.hashIndex().hashAfterBucketOf(hash)) {
            buckets++;
        }
        return buckets;
    }

    private static RowKey keyWithHash(int hash) {
        return new RowKey(ByteBuffer.allocate(Integer.BYTES).putInt(hash).array(), 0, Integer.BYTES, hash);
    }
}

package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.storage.memory.CheckedTable.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Random work against a model. {@code -Dtables.seeds=N} runs more seeds of each case. */
class MemoryTableTest {
    private static final int KEYS = 6000;
    private static final byte[] START = new byte[0];

    static Stream<Arguments> cases() {
        return IntStream.range(0, Integer.getInteger("tables.seeds", 1))
                .boxed()
                .flatMap(round -> Stream.of(Kind.values())
                        .flatMap(kind -> Stream.of(KeyShape.values())
                                .map(shape -> Arguments.of(
                                        kind, shape, round * 100L + kind.ordinal() * 10L + shape.ordinal()))));
    }

    @ParameterizedTest
    @EnumSource
    void aPackedTreeIsWithinAPercentOfOneThatGotItsKeysInOrder(KeyShape shape) {
        Random random = new Random(shape.name().hashCode());
        try (MemoryStore store = new MemoryStore(1)) {
            CheckedTable shuffled = new CheckedTable(store, 1, Kind.ORDERED);
            CheckedTable rising = new CheckedTable(store, 1, Kind.ORDERED);
            CheckedTable falling = new CheckedTable(store, 1, Kind.ORDERED);
            random.ints(5 * KEYS, 0, 5 * KEYS).forEach(number -> shuffled.put(shape.key(number), START));
            shuffled.model.forEach(rising::put);
            shuffled.model.reversed().forEach(falling::put);
            long bound = rising.table.usedBytes() * 101 / 100;
            assertThat(shuffled.table.usedBytes()).isGreaterThan(bound);

            store.pack();

            for (CheckedTable packed : List.of(shuffled, rising, falling)) {
                assertThat(packed.table.usedBytes()).isLessThan(bound);
                packed.model.keySet().forEach(packed::get);
                for (int step = 0; step < KEYS; step++) {
                    packed.put(shape.key(random.nextInt(6 * KEYS)), START);
                    packed.remove(shape.key(random.nextInt(6 * KEYS)));
                }
                packed.checkAll();
            }
        }
    }

    /** Each phase has its own row sizes and its own lean to growing or shrinking, so blocks of every kind get moved. */
    @ParameterizedTest
    @MethodSource("cases")
    void agreesWithATreeMapWhileSizesDrift(Kind kind, KeyShape shape, long seed) {
        Random random = new Random(seed);
        try (MemoryStore store = new MemoryStore(seed)) {
            CheckedTable checked = new CheckedTable(store, seed, kind);
            long emptyBytes = store.usedBytes();
            byte[] cursor = null;
            for (int phase = 0; phase < 6; phase++) {
                int putPercent = phase % 3 == 2 ? 5 : 80;
                int valueBytes = List.of(1500, 20, 300, 0, 2500, 90).get(phase);
                CheckedTable ballast = new CheckedTable(store, seed, Kind.values()[phase % Kind.values().length]);
                for (int step = 0; step < 7000; step++) {
                    byte[] key = shape.key(random.nextInt(KEYS));
                    if (random.nextInt(100) < putPercent) {
                        checked.put(key, value(random, valueBytes));
                    } else {
                        checked.remove(key);
                    }
                    switch (random.nextInt(20)) {
                        case 0 -> cursor = checked.scan(START, null, cursor, 1 + random.nextInt(80));
                        case 1 -> scanRange(checked, shape, random);
                        case 2 -> store.maintain();
                        case 3, 4 -> checked.table.willNeed(key, 0, KeyShape.groupOf(key).length);
                        case 5, 6 -> {
                            checked.table.willNeed(key, 0, key.length);
                            store.prefetch();
                        }
                        default -> checked.get(shape.key(random.nextInt(KEYS)));
                    }
                    if (step < 2000) {
                        ballast.put(shape.key(step), new byte[3000]);
                    }
                }
                store.drop(ballast.table);
                checked.checkAll();
            }
            removeAll(checked, new ArrayList<>(checked.model.keySet()));
            MemoryStoreTest.settle(store);
            assertThat(store.usedBytes()).isEqualTo(emptyBytes);
        }
    }

    /** Enough rows for trees of four levels, and for equal hashes of different keys. */
    @ParameterizedTest
    @EnumSource
    void growsLargeAndShrinksToNothing(Kind kind) {
        KeyShape shape = kind == Kind.HASHED_BY_GROUP ? KeyShape.ONE_GROUP : KeyShape.SINGLE_ROW_GROUPS;
        List<byte[]> keys =
                new ArrayList<>(IntStream.range(0, 230_000).mapToObj(shape::key).toList());
        try (MemoryStore store = new MemoryStore(7)) {
            CheckedTable checked = new CheckedTable(store, 7, kind);
            long emptyBytes = store.usedBytes();
            Collections.shuffle(keys, new Random(7));
            keys.forEach(key -> checked.put(key, key));
            checked.checkAll();
            Collections.shuffle(keys, new Random(8));
            removeAll(checked, keys.subList(0, 150_000));
            MemoryStoreTest.settle(store);
            checked.checkAll();
            removeAll(checked, new ArrayList<>(checked.model.descendingKeySet()));
            assertThat(store.usedBytes()).isEqualTo(emptyBytes);
        }
    }

    /** A copy arrives in the table's own order, which for a hashed table bunches the hashes. */
    @ParameterizedTest
    @EnumSource
    void aCopyTakesNoMoreSpaceThanItsSource(Kind kind) {
        try (MemoryStore sourceStore = new MemoryStore(3);
                MemoryStore copyStore = new MemoryStore(3)) {
            CheckedTable source = new CheckedTable(sourceStore, 3, kind);
            CheckedTable copy = new CheckedTable(copyStore, 3, kind);
            IntStream.range(0, 60_000).forEach(i -> source.put(KeyShape.SMALL_GROUPS.key(i), new byte[8]));
            source.model.forEach(copy::put);
            copy.checkAll();
            assertThat(copyStore.usedBytes()).isLessThan(sourceStore.usedBytes() * 105 / 100);
        }
    }

    private static void removeAll(CheckedTable checked, List<byte[]> keys) {
        keys.forEach(checked::remove);
        checked.checkAll();
    }

    private static byte[] value(Random random, int typicalBytes) {
        int length = switch (random.nextInt(3000)) {
            case 0 -> random.nextInt(2 << 20);
            case 1, 2, 3, 4, 5, 6 -> 16_300 + random.nextInt(100);
            case 7, 8, 9 -> 2 * 16_360 + random.nextInt(2);
            default -> typicalBytes + random.nextInt(1 + typicalBytes / 4);
        };
        return KeyShape.noise(random.nextLong(), length);
    }

    private static void scanRange(CheckedTable checked, KeyShape shape, Random random) {
        int number = random.nextInt(KEYS);
        byte[] key = shape.key(number);
        byte[] near = shape.key(number + random.nextInt(60));
        int limit = 1 + random.nextInt(150);
        switch (checked.kind) {
            case ORDERED -> checked.scan(cut(key, 0, random), maybe(near, random), maybe(key, random), limit);
            case HASHED_BY_KEY -> checked.scan(START, null, key, limit);
            case HASHED_BY_GROUP -> {
                byte[] group = KeyShape.groupOf(key);
                byte[] groupEnd = KeyShape.endOfGroup(key);
                byte[] to = random.nextBoolean() && Arrays.equals(group, KeyShape.groupOf(near)) ? near : groupEnd;
                checked.scan(cut(key, group.length, random), to, maybe(key, random), limit);
            }
        }
    }

    private static byte[] cut(byte[] key, int minimumLength, Random random) {
        return Arrays.copyOf(key, random.nextInt(minimumLength, key.length + 1));
    }

    private static byte @Nullable [] maybe(byte[] key, Random random) {
        return random.nextBoolean() ? key : null;
    }
}

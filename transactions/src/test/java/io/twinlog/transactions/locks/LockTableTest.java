package io.twinlog.transactions.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LockTableTest {
    private static final int TABLE = 8;

    private final LockTable locks = new LockTable();
    private final List<Long> wounded = new ArrayList<>();

    @Test
    void theOlderWoundsAndTheYoungerWaits() {
        LockOwner old = owner(1);
        LockOwner young = owner(2);
        assertThat(acquire(locks, young, TABLE, prefix(1, 1), false)).isNull();
        assertThat(acquire(locks, old, TABLE, prefix(1, 2), true)).isNull();

        assertThat(acquire(locks, young, TABLE, prefix(1, 2), false)).isSameAs(old);
        assertThat(acquire(locks, old, TABLE, prefix(1, 1), true)).isNull();

        assertThat(wounded).containsExactly(2L);
        assertThat(locks.count()).isEqualTo(2);
    }

    @Test
    void theLockThatWoundsARowsOnlyHolderStays() {
        LockOwner old = owner(1);
        acquire(locks, owner(2), TABLE, prefix(1, 1), true);

        assertThat(acquire(locks, old, TABLE, prefix(1, 1), true)).isNull();

        assertThat(acquire(locks, owner(3), TABLE, prefix(1, 1), false)).isSameAs(old);
        assertThat(wounded).containsExactly(2L);
    }

    /** Both times are of this thread's own work, so only their ratio counts. */
    @Test
    void anOwnersLongRangesCostLittleMoreIfTheyHaveMuchInCommon() {
        String common = "k".repeat(8000);

        assertThat(leastNanosToLock(own -> common + own)).isLessThan(10 * leastNanosToLock(own -> own + common));
    }

    private long leastNanosToLock(IntFunction<String> text) {
        IntFunction<byte[]> key = number -> Keys.encode(List.of(Value.of(text.apply(10_000 + number))));
        List<LockTable.Need> needs = new ArrayList<>();
        for (int i = 0; i < 2100; i += 3) {
            needs.add(new LockTable.Need(TABLE, Span.range(key.apply(i), key.apply(i + 1)), false));
            needs.add(new LockTable.Need(TABLE, Span.prefix(key.apply(i + 2)), i % 2 == 0));
        }
        long least = Long.MAX_VALUE;
        for (int round = 0; round < 5; round++) {
            LockOwner owner = owner(1);
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            assertThat(locks.acquire(owner, needs, 0, Long.MAX_VALUE)).isNull();
            least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
            locks.release(owner);
        }
        return least;
    }

    /** Each check here compares 16 KB, and a writer of 1,000 rows would make a million of them. */
    @Test
    void checksAgainstTheLongRangesOfOthersCountByTheirBytes() {
        IntFunction<byte[]> longKey = number -> Keys.encode(List.of(Value.of("k".repeat(8000) + (10_000 + number))));
        List<LockTable.Need> ranges = IntStream.range(0, 1000)
                .mapToObj(i ->
                        new LockTable.Need(TABLE, Span.range(longKey.apply(2 * i), longKey.apply(2 * i + 1)), false))
                .toList();
        List<LockTable.Need> rows = IntStream.range(2000, 3000)
                .mapToObj(i -> new LockTable.Need(TABLE, Span.prefix(longKey.apply(i)), true))
                .toList();
        assertThat(locks.acquire(owner(1), ranges, 0, Long.MAX_VALUE)).isNull();

        assertThatThrownBy(() -> locks.acquire(owner(2), rows, 0, Long.MAX_VALUE))
                .hasMessageContaining("too many locks are held");
    }

    private static byte[] keyOf(long number) {
        return Keys.encode(List.of(Value.of(number)));
    }

    private static List<LockTable.Need> rows(int from, int to) {
        return IntStream.range(from, to)
                .mapToObj(i -> new LockTable.Need(TABLE, Span.prefix(keyOf(i)), true))
                .toList();
    }

    /** The last of them alone covers the row 30,999. */
    private static List<LockTable.Need> overlappingRanges() {
        return IntStream.rangeClosed(1, 1000)
                .mapToObj(i -> new LockTable.Need(TABLE, Span.range(keyOf(i), keyOf(30_000 + i)), false))
                .toList();
    }

    @Test
    void anOwnersOwnLocksNeverGetItRefused() {
        LockOwner owner = owner(1);
        for (List<LockTable.Need> needs : List.of(rows(0, 25_000), overlappingRanges(), rows(0, 50_000))) {
            assertThat(locks.acquire(owner, needs, 0, Long.MAX_VALUE)).isNull();
            assertThat(owner.searched()).isLessThan(300_000);
        }
        assertThat(locks.count()).isEqualTo(51_000);
    }

    @Test
    void aLongSearchFindsTheLocksOfOthers() {
        LockOwner old = owner(1);
        LockOwner asker = owner(2);
        acquire(locks, old, TABLE, Span.prefix(keyOf(30_999)), true);
        acquire(locks, old, TABLE, Span.range(keyOf(49_000), keyOf(49_005)), false);
        acquire(locks, owner(3), TABLE, Span.prefix(keyOf(30_500)), true);
        assertThat(locks.acquire(asker, rows(0, 25_000), 0, Long.MAX_VALUE)).isNull();

        assertThat(locks.acquire(asker, overlappingRanges(), 0, Long.MAX_VALUE)).isSameAs(old);
        assertThat(locks.acquire(asker, rows(40_000, 50_000), 0, Long.MAX_VALUE))
                .isSameAs(old);
        assertThat(wounded).containsExactly(3L);
    }

    @Test
    void nothingWoundsACommit() {
        LockOwner young = owner(2);
        acquire(locks, young, TABLE, prefix(1, 1), true);
        locks.startCommitting(young);

        assertThat(acquire(locks, owner(1), TABLE, Span.TABLE, false)).isSameAs(young);
        assertThat(wounded).isEmpty();
    }

    @Test
    void aWaiterKeepsYoungerReadersBehindItButNotOneStepWriters() {
        LockOwner reader = owner(1);
        LockOwner dropper = owner(2);
        acquire(locks, reader, TABLE, prefix(1, 1), false);
        assertThat(acquire(locks, dropper, TABLE, Span.TABLE, true)).isSameAs(reader);

        assertThat(acquire(locks, owner(3), TABLE, prefix(2, 2), false)).isSameAs(dropper);
        assertThat(locks.newProbe().holderOf(TABLE, key(2, 2), key(2, 2).length))
                .isNull();
        assertThat(locks.newProbe().holderOf(TABLE, key(1, 1), key(1, 1).length))
                .isSameAs(reader);
    }

    @Test
    void twoSpansConflictExactlyWhenSomeKeyIsInBoth() {
        List<Span> spans = new ArrayList<>(List.of(Span.TABLE));
        for (int a = 0; a < 3; a++) {
            spans.add(prefix(a));
            spans.add(Span.range(key(a), null));
            for (int b = 0; b < 3; b++) {
                spans.add(prefix(a, b));
                spans.add(Span.range(key(a, b), Keys.endOfPrefix(key(a))));
                spans.add(Span.range(Keys.endOfPrefix(key(a)), key(a + 1, b)));
                spans.add(Span.range(key(a, b), key(a + 1, 1)));
                spans.add(Span.range(key(a), Keys.successor(key(a, b))));
            }
        }
        for (Span held : spans) {
            for (Span wanted : spans) {
                LockTable table = new LockTable();
                acquire(table, owner(1), TABLE, held, false);
                for (int i = 0; i < 16; i++) {
                    byte[] row = key(i / 4, i % 4);
                    assertThat(table.newProbe().holderOf(TABLE, row, row.length) != null)
                            .isEqualTo(contains(held, row));
                }
                assertThat(acquire(table, owner(2), TABLE, wanted, true) != null)
                        .isEqualTo(shareAKey(held, wanted));
                assertThat(held.covers(wanted)).isEqualTo(boundsWithin(wanted, held));
            }
        }
    }

    @Test
    void locksOnKeysOfManyColumnsAreFoundAsTheyComeAndGo() {
        Random random = new Random(1);
        Map<LockOwner, Span> held = new LinkedHashMap<>();
        for (int step = 0; step < 5000; step++) {
            if (held.size() > random.nextInt(12)) {
                LockOwner leaving = List.copyOf(held.keySet()).get(random.nextInt(held.size()));
                locks.release(leaving);
                held.remove(leaving);
            }
            Span span = prefix(random.longs(1 + random.nextInt(6), 0, 3).toArray());
            boolean overlaps = held.values().stream().anyMatch(other -> other.covers(span) || span.covers(other));
            LockOwner writer = owner(2L * step + 1);
            assertThat(acquire(locks, writer, TABLE, span, true) != null).isEqualTo(overlaps);
            locks.release(writer);
            LockOwner reader = owner(2L * step + 2);
            acquire(locks, reader, TABLE, span, false);
            held.put(reader, span);
            byte[] row = key(random.longs(6, 0, 3).toArray());
            assertThat(locks.newProbe().holderOf(TABLE, row, row.length) != null)
                    .isEqualTo(held.values().stream().anyMatch(other -> contains(other, row)));
        }
        held.keySet().forEach(locks::release);
        assertThat(locks.list(1)).isEmpty();
    }

    private static boolean shareAKey(Span a, Span b) {
        for (int first = -1; first < 5; first++) {
            for (int second = -1; second < 5; second++) {
                if (contains(a, key(first, second)) && contains(b, key(first, second))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean contains(Span span, byte[] key) {
        byte[] end = endOf(span);
        return Arrays.compareUnsigned(span.from(), key) <= 0 && (end == null || Arrays.compareUnsigned(key, end) < 0);
    }

    private static byte[] endOf(Span span) {
        return span.isPrefix() ? Keys.endOfPrefix(span.from()) : span.end();
    }

    private static boolean boundsWithin(Span inner, Span outer) {
        return Arrays.compareUnsigned(outer.from(), inner.from()) <= 0
                && (endOf(outer) == null
                        || (endOf(inner) != null && Arrays.compareUnsigned(endOf(inner), endOf(outer)) <= 0));
    }

    private static @Nullable LockOwner acquire(
            LockTable locks, LockOwner owner, int tableId, Span span, boolean exclusive) {
        return locks.acquire(owner, List.of(new LockTable.Need(tableId, span, exclusive)), 0, Long.MAX_VALUE);
    }

    private LockOwner owner(long age) {
        return locks.newOwner(age, () -> wounded.add(age));
    }

    private static Span prefix(long... columns) {
        return Span.prefix(key(columns));
    }

    private static byte[] key(long... columns) {
        return Keys.encode(Arrays.stream(columns).mapToObj(Value::of).toList());
    }
}

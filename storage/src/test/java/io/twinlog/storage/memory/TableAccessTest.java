package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;
import static io.twinlog.storage.memory.TableAccess.BUSY;
import static io.twinlog.storage.memory.TableAccess.ENDED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.sun.management.ThreadMXBean;
import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.CheckedTable.Kind;
import io.twinlog.storage.memory.TableAccess.Mode;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each promise of a latching access, with two or three of them taking turns on one thread. */
class TableAccessTest {
    private static final long MIB = 1 << 20;
    private static final byte[] START = {};
    private static final byte[] VALUE = new byte[3000];
    private static final RowVisitor ALL = (_, _, _) -> true;

    private final MemoryStore store = new MemoryStore(5);
    private final TableAccess first = store.newAccess(Mode.LATCHING);
    private final TableAccess second = store.newAccess(Mode.LATCHING);
    private final ByteSink sink = new ByteSink();

    @AfterEach
    void close() {
        store.close();
    }

    @ParameterizedTest
    @EnumSource
    void readsShareAndWritesExclude(Kind kind) {
        MemoryTable table = create(kind);
        put(store.access(), table, 1);
        assertThat(first.get(table, key(1), false, sink)).isEqualTo(8);
        assertThat(second.get(table, key(1), false, sink)).isEqualTo(8);
        assertThat(put(first, table, 1)).isEqualTo(BUSY);
        second.releaseLatches();
        assertThat(put(first, table, 1)).isEqualTo(8);
        assertThat(second.get(table, key(1), false, sink)).isEqualTo(BUSY);
        assertThat(second.peek(table, key(1), sink)).isEqualTo(8);
        first.releaseLatches();
        assertThat(second.remove(table, key(1), sink)).isEqualTo(8);
    }

    @Test
    void aDropLeavesNoBytesThoughAThreadHadYetToReportItsOwn() {
        MemoryTable table = create(Kind.values()[0]);
        IntStream.range(0, 100_000).forEach(i -> put(store.access(), table, i));
        put(first, table, -1);
        first.releaseLatches();

        store.drop(table);
        while (store.needsMaintenance()) {
            store.maintain();
        }

        assertThat(store.usedBytes()).isZero();
    }

    @ParameterizedTest
    @EnumSource
    void absenceAndScannedRangesAreLatched(Kind kind) {
        MemoryTable table = create(kind);
        IntStream.range(0, 3000).forEach(i -> put(store.access(), table, 2 * i));
        assertThat(first.get(table, key(7), false, sink)).isEqualTo(ABSENT);
        assertThat(put(second, table, 7)).isEqualTo(BUSY);
        assertThat(first.scan(table, START, null, null, false, ALL)).isEqualTo(ENDED);
        assertThat(IntStream.range(0, 7000)).allMatch(i -> put(second, table, i) == BUSY);
        assertThat(table.rowCount()).isEqualTo(3000);
    }

    @ParameterizedTest
    @EnumSource
    void latchesSurviveGrowthAndShrinking(Kind kind) {
        MemoryTable table = create(kind);
        IntStream.range(0, 20_000).forEach(i -> put(first, table, i));
        assertThat(store.needsMaintenance()).isFalse();
        assertThat(IntStream.range(0, 20_000)).allMatch(i -> second.get(table, key(i), false, sink) == BUSY);
        assertThat(IntStream.range(0, 20_000)).allMatch(i -> first.remove(table, key(i), sink) == 8);
        assertThat(IntStream.range(0, 20_000)).allMatch(i -> put(second, table, i) == BUSY);
        first.releaseLatches();
        assertThat(IntStream.range(0, 20_000)).allMatch(i -> put(second, table, i) == ABSENT);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED_BY_GROUP"})
    void workersAppendToOneTreeTogetherAfterTheyHaveMetOnce(Kind kind) {
        MemoryTable table = create(kind);
        IntStream.range(0, 100).forEach(i -> put(first, table, i));
        assertThat(put(second, table, 100)).isEqualTo(BUSY);
        first.releaseLatches();

        assertThat(IntStream.range(100, 200)).allMatch(i -> put(i % 2 == 0 ? first : second, table, i) == ABSENT);
        assertThat(put(first, table, 199)).isEqualTo(BUSY);
        assertThat(first.scan(table, START, null, key(190).array(), false, ALL)).isEqualTo(BUSY);
        second.releaseLatches();
        assertThat(first.scan(table, START, null, null, true, ALL)).isEqualTo(ENDED);
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "HASHED_BY_GROUP"})
    void inALeafThatIsLatchedByKeyEveryUseOfAKeyExcludesItsWriters(Kind kind) {
        MemoryTable table = create(kind);
        IntStream.range(10, 100).forEach(i -> put(first, table, i));
        IntStream.range(0, 8).forEach(i -> put(first, table, i));
        assertThat(put(second, table, 8)).isEqualTo(BUSY);
        first.releaseLatches();

        assertThat(first.get(table, key(1), false, sink)).isEqualTo(8);
        assertThat(first.get(table, key(9), false, sink)).isEqualTo(ABSENT);
        assertThat(put(first, table, 2)).isEqualTo(8);
        assertThat(first.remove(table, key(3), sink)).isEqualTo(8);

        assertThat(put(second, table, 4)).as("another key of the leaf").isEqualTo(8);
        assertThat(second.get(table, key(1), false, sink)).isEqualTo(8);
        assertThat(List.of(1, 9, 2, 3)).allMatch(i -> put(second, table, i) == BUSY);
        assertThat(List.of(2, 3)).allMatch(i -> second.get(table, key(i), false, sink) == BUSY);
    }

    @Test
    void aSegmentThatAnotherKeepsLatchedIsSplitByMaintenance() {
        MemoryTable table = store.createHashed();
        second.get(table, key(-1), false, sink);
        IntStream.range(0, 5000).forEach(i -> put(first, table, i));
        first.releaseLatches();
        second.releaseLatches();
        assertThat(store.needsMaintenance()).isTrue();
        long entry = table.hashIndex().segmentOf(0);
        MemoryStoreTest.settle(store);
        assertThat(table.hashIndex().segmentOf(0)).isNotEqualTo(entry);
    }

    @Test
    void aLeafThatCouldNotBeMergedAtOnceGoesLater() {
        MemoryTable table = store.createOrdered();
        long emptyBytes = store.usedBytes();
        IntStream.range(0, 70).forEach(i -> put(store.access(), table, i));
        IntStream.range(0, 52).forEach(i -> {
            second.remove(table, key(52 + i % 18), sink);
            first.remove(table, key(i), sink);
        });
        assertThat(table.rowCount()).isZero();
        first.releaseLatches();
        second.releaseLatches();
        assertThat(store.usedBytes()).isEqualTo(emptyBytes);
    }

    @Test
    void aPrefetchFromBeforeASplitMisleadsNobody() {
        MemoryTable table = store.createOrdered();
        checkPrefetchThen(table, () -> IntStream.range(0, 10_000).forEach(i -> put(store.access(), table, i)));
    }

    @Test
    void aPrefetchFromBeforeCompactionMisleadsNobody() {
        MemoryTable table = store.createOrdered();
        MemoryTable ballast = store.createOrdered();
        for (int i = 0; i < 10_000; i++) {
            put(store.access(), table, i);
            ballast.put(key(i), VALUE, 0, VALUE.length, sink);
        }
        store.drop(ballast);
        checkPrefetchThen(table, () -> MemoryStoreTest.settle(store));
    }

    @Test
    void segmentsThatAnotherHoldsAreNotMerged() {
        MemoryTable table = store.createHashed();
        IntStream.range(0, 5000).forEach(i -> put(store.access(), table, i));
        second.get(table, key(-1), false, sink);
        IntStream.range(0, 5000).forEach(i -> first.remove(table, key(i), sink));
        first.releaseLatches();
        assertThat(put(first, table, -1)).isEqualTo(BUSY);
        second.releaseLatches();
        assertThat(put(first, table, -1)).isEqualTo(ABSENT);
    }

    @Test
    void whatOneWorkerFreesAnotherUses() {
        MemoryTable table = store.createHashed();
        for (int i = 0; i < 300_000; i++) {
            first.put(table, key(i), VALUE, 0, 200, sink);
            first.releaseLatches();
            sink.truncate(0);
            second.remove(table, key(i - 1000), sink);
            second.releaseLatches();
        }
        assertThat(table.rowCount()).isEqualTo(1000);
        assertThat(store.reservedBytes()).isEqualTo(2 * MIB);
        assertThat(store.needsMaintenance()).isFalse();
    }

    /** No size comes back, and maintenance comes only once in 300 writes. */
    @Test
    void maintenanceMakesUpForWritersThatCannotCompact() {
        MemoryTable table = store.createHashed();
        Random random = new Random(1);
        for (int step = 0; step < 400_000; step++) {
            TableAccess access = step % 2 == 0 ? first : second;
            sink.truncate(0);
            access.put(table, key(random.nextInt(30_000)), VALUE, 0, 2200 - step / 200, sink);
            access.releaseLatches();
            if (step % 300 == 0 && store.needsMaintenance()) {
                store.maintain();
                assertThat(store.reservedBytes()).isLessThan(store.usedBytes() * 5 / 4 + 16 * MIB);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void steadyWorkMakesNoGarbage(Kind kind) {
        MemoryTable table = create(kind);
        RowKey[] keys = IntStream.range(0, 2000).mapToObj(TableAccessTest::key).toArray(RowKey[]::new);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long leastBytes = Long.MAX_VALUE;
        for (int round = 0; round < 8; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            for (int i = 0; i < 2 * keys.length; i++) {
                RowKey key = keys[i % keys.length];
                sink.truncate(0);
                first.willNeed(table, key);
                first.prefetch();
                first.scan(table, START, null, key.array(), false, (_, _, _) -> false);
                if (first.peek(table, key, sink) == ABSENT) {
                    first.put(table, key, VALUE, 0, 8, sink);
                } else {
                    first.remove(table, key, sink);
                }
                first.releaseLatches();
            }
            leastBytes = Math.min(leastBytes, threads.getCurrentThreadAllocatedBytes() - before);
        }
        assertThat(leastBytes).isLessThan(keys.length);
    }

    @Test
    void accessesAreLimitedAndCanBeGivenBack() {
        MemoryTable table = store.createOrdered();
        put(first, table, 1);
        IntStream.range(2, Latch.MAX_HOLDERS).forEach(_ -> store.newAccess(Mode.LATCHING));
        assertThatIllegalStateException().isThrownBy(() -> store.newAccess(Mode.LATCHING));
        first.close();
        assertThatIllegalStateException().isThrownBy(() -> put(first, table, 1));
        assertThat(put(store.newAccess(Mode.LATCHING), table, 1)).isEqualTo(8);
        assertThat(table.rowCount()).isOne();
    }

    @Test
    void aReadingAccessCannotWrite() {
        MemoryTable table = store.createOrdered();
        put(store.access(), table, 1);
        TableAccess reader = store.newAccess(Mode.READING);
        assertThat(reader.get(table, key(1), false, sink)).isEqualTo(8);
        assertThatIllegalStateException().isThrownBy(() -> put(reader, table, 1));
        assertThat(put(first, table, 1)).isEqualTo(8);
    }

    /** A hint names a leaf by its address, which after the change belongs to other keys or to nobody. */
    private void checkPrefetchThen(MemoryTable table, Runnable change) {
        List<RowKey> keys = IntStream.range(0, 200).mapToObj(i -> key(50 * i)).toList();
        keys.forEach(key -> first.willNeed(table, key));
        first.prefetch();
        change.run();
        assertThat(keys).allMatch(key -> first.get(table, key, false, sink) == 8);
        assertThat(keys).allMatch(key -> second.remove(table, key, sink) == BUSY);
    }

    private MemoryTable create(Kind kind) {
        return new CheckedTable(store, 5, kind).table;
    }

    private int put(TableAccess access, MemoryTable table, int number) {
        sink.truncate(0);
        return access.put(table, key(number), VALUE, 0, 8, sink);
    }

    private static RowKey key(int number) {
        return new RowKey(KeyShape.ONE_GROUP.key(number));
    }
}

package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.CheckedTable.Kind;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryStoreTest {
    private static final long SEED = 11;
    private static final long MIB = 1 << 20;
    private static final byte[] EMPTY = new byte[0];

    private final MemoryStore store = new MemoryStore(SEED);
    private final ByteSink sink = new ByteSink();

    static void settle(MemoryStore store) {
        for (int steps = 0; store.maintain(); steps++) {
            assertThat(steps).as("steps of maintenance").isLessThan(1_000_000);
        }
    }

    @AfterEach
    void close() {
        store.close();
    }

    /** No size ever comes back, so no hole is ever reused: without compaction this would take 650 MiB. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void reservedBytesFollowUsedBytesWhileSizesDrift(boolean maintained) {
        MemoryTable table = store.createHashed();
        Random random = new Random(SEED);
        for (int step = 0; step < 600_000; step++) {
            put(table, KeyShape.noise(random.nextInt(30_000), 12), 2200 - step / 300);
            if (maintained && step % 32 == 0) {
                store.maintain();
            }
            if (step % 1000 == 0) {
                long used = store.usedBytes();
                assertThat(store.reservedBytes())
                        .isLessThan(used + (maintained ? used / 8 + 9 * MIB : used / 4 + 14 * MIB));
            }
        }
    }

    /** About 120 MiB are used throughout, and only the writer compacts. */
    @Test
    void aCeilingLeavesLessRoomForWaste() {
        long ceiling = 130 * MIB;
        store.setCeiling(ceiling);
        MemoryTable table = store.createHashed();
        Random random = new Random(SEED);
        for (int step = 0; step < 200_000; step++) {
            int key = step < 40_000 ? step : random.nextInt(40_000);
            put(table, KeyShape.noise(key, 12), step < 40_000 ? 3000 : 3000 + (key % 2 * 2 - 1) * (step / 80));
            assertThat(store.reservedBytes()).isLessThan(ceiling + 14 * MIB);
        }
    }

    /** A follower cannot refuse a write, so each must pay for its room, however large it is. */
    @Test
    void aTableThatIsDroppedAndFilledWithOtherSizesStaysUnderTheCeiling() {
        long ceiling = 104 * MIB;
        store.setCeiling(ceiling);
        for (int rowBytes : new int[] {3000, 900_000, 3000, 900_000}) {
            MemoryTable table = store.createHashed();
            for (int row = 0; row < 96 * MIB / rowBytes; row++) {
                put(table, KeyShape.noise(row, 12), rowBytes);
                assertThat(store.reservedBytes()).isLessThan(ceiling + 14 * MIB);
            }
            store.drop(table);
        }
    }

    @Test
    void steadyChurnReusesHolesAndNeedsNoCompaction() {
        MemoryTable table = store.createOrdered();
        Random random = new Random(SEED);
        for (int step = 0; step < 1_000_000; step++) {
            put(table, KeyShape.noise(random.nextInt(50_000), 12), random.nextInt(600));
            assertThat(store.maintain()).isFalse();
        }
        assertThat(store.reservedBytes()).isLessThan(store.usedBytes() + 4 * MIB);
    }

    @Test
    void aDroppedTableGivesItsSpaceBackAndLeavesItsNeighbourWhole() {
        CheckedTable kept = new CheckedTable(store, SEED, Kind.HASHED_BY_GROUP);
        MemoryTable dropped = store.createOrdered();
        for (int i = 0; i < 20_000; i++) {
            byte[] key = KeyShape.SMALL_GROUPS.key(i);
            kept.put(key, KeyShape.noise(i, i % 1000 == 0 ? 100_000 : 10));
            put(dropped, key, i % 1000 == 0 ? 100_000 : 3000);
        }
        store.drop(dropped);
        CheckedTable successor = new CheckedTable(store, SEED, Kind.ORDERED);
        successor.put(EMPTY, EMPTY);
        assertThat(store.reservedBytes()).isGreaterThan(60 * MIB);
        settle(store);

        assertThat(store.reservedBytes()).isLessThanOrEqualTo(10 * MIB);
        kept.checkAll();
        successor.checkAll();
        assertThatIllegalStateException().isThrownBy(() -> dropped.get(EMPTY, 0, 0, sink));
        assertThatIllegalArgumentException().isThrownBy(() -> store.drop(dropped));
    }

    @Test
    void releasesInStepsAndThenRefusesUse() {
        MemoryTable table = store.createOrdered();
        for (int i = 0; i < 80; i++) {
            put(table, KeyShape.noise(i, 8), 2 << 20);
        }
        assertThat(store.releaseSome()).isTrue();
        assertThat(store.maintain()).isFalse();
        assertThat(store.releaseSome()).isFalse();
        assertThat(store.reservedBytes()).isZero();
        assertThatIllegalStateException().isThrownBy(() -> put(table, EMPTY, 0));
        assertThatIllegalStateException().isThrownBy(store::createOrdered);
    }

    @Test
    void takesTheLargestRowAndRefusesALargerOne() {
        CheckedTable checked = new CheckedTable(store, SEED, Kind.ORDERED);
        checked.put(KeyShape.noise(1, Block.MAX_KEY_LENGTH), KeyShape.noise(2, Block.MAX_VALUE_LENGTH));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> put(checked.table, new byte[Block.MAX_KEY_LENGTH + 1], 0))
                .withMessageContaining("key");
        assertThatIllegalArgumentException()
                .isThrownBy(() -> put(checked.table, EMPTY, Block.MAX_VALUE_LENGTH + 1))
                .withMessageContaining("value");
        checked.checkAll();
    }

    @Test
    void aVisitorMayReadItsTableAndChangeOthersButNotItsOwn() {
        CheckedTable scanned = new CheckedTable(store, SEED, Kind.ORDERED);
        MemoryTable other = store.createHashed();
        for (int i = 0; i < 300; i++) {
            scanned.put(KeyShape.noise(i, 8), KeyShape.noise(i, 8));
            put(other, KeyShape.noise(i, 8), 100_000);
        }
        List<byte[]> keys = List.copyOf(scanned.model.keySet());
        var expected = keys.iterator();
        scanned.table.scan(EMPTY, null, null, (row, keyLength, valueLength) -> {
            byte[] key = expected.next();
            scanned.checkAll();
            put(other, key, 5000);
            assertThat(store.maintain()).isFalse();
            assertThatIllegalStateException().isThrownBy(() -> scanned.table.remove(row, 0, keyLength, sink));
            assertThat(row).startsWith(key);
            return true;
        });
        assertThat(expected).isExhausted();
        assertThat(store.maintain()).isTrue();
    }

    private void put(MemoryTable table, byte[] key, int valueLength) {
        sink.truncate(0);
        table.put(key, 0, key.length, new byte[valueLength], 0, valueLength, sink);
    }
}

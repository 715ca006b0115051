package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Limits;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseRowIndexTest {
    private static final int WITH_RESERVE = Limits.LEASES + Limits.LEASES / 4;

    private final MemoryStore store = new MemoryStore(1);
    private final MemoryTable host = store.createOrdered();
    private final MemoryTable table = store.createHashed();
    private final Map<Integer, Long> leaseByKey = new ConcurrentHashMap<>();

    @BeforeEach
    void start() {
        store.keepLeaseRows(host);
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void listsExactlyTheRowsOfEachLeaseAfterThreadsAndCompactionHaveMovedThem() {
        MemoryTable ballast = store.createHashed();
        for (int i = 0; i < 30_000; i++) {
            ballast.put(keyOf(i), new byte[1000], 0, 1000, new ByteSink());
            put(store.access(), i, 1000 + i % 50, i % 1000 == 0 ? 20_000 : 990);
        }
        Executor threads = task -> Thread.ofPlatform().start(task);
        CompletableFuture.allOf(IntStream.range(0, 3)
                        .mapToObj(thread -> CompletableFuture.runAsync(() -> churn(thread), threads))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        long reserved = store.reservedBytes();
        store.drop(ballast);
        while (store.maintain()) {
            put(store.access(), 0, 1000, 10);
        }
        assertThat(store.reservedBytes()).isLessThan(reserved);

        for (long lease = 1000; lease < 1050; lease++) {
            assertEmptiedExactly(lease);
        }
    }

    /** A lock manager has such a map for each worker, and none is paid for from a pool. */
    @Test
    void theMostLeasesTakeLittleOfTheHeapHoweverManyThreadsUseThem() {
        MemoryMXBean heap = ManagementFactory.getMemoryMXBean();
        heap.gc();
        long before = heap.getHeapMemoryUsage().getUsed();
        for (int thread = 0; thread < 8; thread++) {
            TableAccess access = store.newAccess(TableAccess.Mode.LATCHING);
            for (int lease = 1; lease <= WITH_RESERVE; lease++) {
                byte[] value = new ByteSink().writeVarLong(lease).toByteArray();
                access.put(table, keyOf(thread * WITH_RESERVE + lease), value, 0, value.length, new ByteSink());
                access.releaseLatches();
            }
        }

        heap.gc();
        assertThat(heap.getHeapMemoryUsage().getUsed() - before).isLessThan(10 << 20);
    }

    @Test
    void threadsThatShareTheListsOfManyLeasesLoseNoRow() {
        int leases = 30_000;
        int writers = 4;
        Executor threads = task -> Thread.ofPlatform().start(task);
        IntStream.range(0, writers)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> {
                            TableAccess access = store.newAccess(TableAccess.Mode.LATCHING);
                            for (int row = 0; row < 3 * leases; row++) {
                                put(access, writers * row + thread, 1 + row % leases, 10);
                            }
                        },
                        threads))
                .toList()
                .forEach(CompletableFuture::join);

        for (long lease = 1; lease <= leases; lease++) {
            Set<ByteBuffer> keys = new HashSet<>();
            assertThat(store.visitRowsOf(lease, (_, key, _) -> {
                        keys.add(ByteBuffer.wrap(key));
                        return true;
                    }))
                    .isTrue();
            assertThat(keys).hasSize(3 * writers);
        }
    }

    @Test
    void aLeaseWhoseFewRowsKeepChangingStaysListedAndSmall() {
        put(store.access(), 0, 7, 10);
        long before = store.usedBytes();
        for (int key = 1; key < 100_000; key++) {
            put(store.access(), key, 7, 10 + key % 100);
            remove(store.access(), key - 1);
        }

        assertThat(store.usedBytes()).isLessThan(before + 1000);
        assertEmptiedExactly(7);
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "released", "grown", "dropped"})
    void theListsOfIdleLeasesShrinkWithTheirRows(String fate) {
        MemoryTable other = store.createHashed();
        int leases = 100;
        int rows = 2000;
        for (int lease = 1; lease <= leases; lease++) {
            put(store.access(), lease, lease, 0);
            for (int row = 0; row < rows; row++) {
                other.put(keyOf(lease * rows + row), new byte[] {(byte) lease}, 0, 1, new ByteSink());
            }
        }
        assertThat(host.usedBytes()).isGreaterThan((long) leases * rows * Long.BYTES);

        byte[] unleased = new byte[fate.equals("grown") ? 100 : 1];
        for (int key = rows; key < (leases + 1) * rows && !fate.equals("dropped"); key++) {
            if (fate.equals("deleted")) {
                store.access().remove(other, keyOf(key), new ByteSink());
            } else {
                other.put(keyOf(key), unleased, 0, unleased.length, new ByteSink());
            }
        }
        if (fate.equals("dropped")) {
            store.drop(other);
        }
        while (store.needsMaintenance()) {
            var _ = store.maintain();
        }

        assertThat(host.usedBytes()).isLessThan(leases * 200L);
        for (int lease = 1; lease <= leases; lease++) {
            assertEmptiedExactly(lease);
        }
    }

    @Test
    void soDoThoseOfALeaseThatIsUnlistedInTheThreadWhichDeletes() {
        TableAccess lister = store.newAccess(TableAccess.Mode.LATCHING);
        TableAccess deleter = store.newAccess(TableAccess.Mode.LATCHING);
        for (int lease = 1; lease <= 100; lease++) {
            for (int key = 0; key < 6000; key++) {
                put(key < 2000 ? lister : deleter, key, lease, 0);
            }
            IntStream.range(0, 6000).forEach(key -> remove(deleter, key));
            while (store.needsMaintenance()) {
                var _ = store.maintain();
            }
        }

        assertThat(host.usedBytes()).isLessThan(200_000);
    }

    @Test
    void onlyALeaseWithALargeShareOfTheRowsIsUnlisted() {
        for (int key = 0; key < 1_500_000; key++) {
            table.put(keyOf(key), new byte[] {1}, 0, 1, new ByteSink());
        }
        for (int key = 0; key < 5000; key++) {
            put(store.access(), key, 2, 0);
        }

        assertThat(store.visitRowsOf(1, (_, _, _) -> true))
                .as("one step lists all")
                .isFalse();
        assertEmptiedExactly(2);
    }

    /** A walk takes about sixty steps here. The leases differ in size, and end one after another. */
    @Test
    void unlistedLeasesThatEndTogetherShareAWalk() {
        int leases = 40;
        for (int key = 0; key < 240_000; key++) {
            put(store.access(), key, key < 220_000 ? 1 + key % leases : leases, 0);
        }
        for (int key = 240_000; key < 2_000_000; key++) {
            table.put(keyOf(key), new byte[] {0}, 0, 1, new ByteSink());
        }

        Queue<Long> ending = new ArrayDeque<>();
        long steps = 0;
        while (++steps <= leases || !ending.isEmpty()) {
            long lease = steps <= leases ? steps : ending.remove();
            if (!deleteSome(lease, 500)) {
                ending.add(lease);
            }
        }

        assertThat(leaseByKey).isEmpty();
        assertThat(steps).isLessThan(1000);
    }

    @Test
    void anUnlistedLeaseLosesEveryRowThoughRowsMoveAndDeletesFail() {
        SplittableRandom random = new SplittableRandom(1);
        for (int key = 0; key < 100_000; key++) {
            put(store.access(), key, 1 + key % 2, 200);
        }

        Set<Integer> found = new HashSet<>();
        boolean complete;
        do {
            found.clear();
            complete = store.visitRowsOf(1, (_, key, _) -> {
                found.add(new ByteSource(key).readInt());
                return found.size() < 100;
            });
            if (random.nextInt(10) > 0) {
                found.forEach(key -> remove(store.access(), key));
            }
            for (int left = 20; left > 0; left--) {
                int key = random.nextInt(100_000);
                Long lease = leaseByKey.get(key);
                if (lease != null) {
                    put(store.access(), key, lease, random.nextInt(300));
                }
            }
            var _ = store.maintain();
        } while (!complete || !found.isEmpty());

        assertThat(leaseByKey.values()).hasSize(50_000).containsOnly(2L);
    }

    @Test
    void aForgottenLeaseGivesItsRoomBack() {
        long before = store.usedBytes();
        try (TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
            for (int i = 0; i < 100; i++) {
                put(access, 1, 7, 10);
                remove(access, 1);
            }
            access.forgetLease(7);
        }
        assertThat(store.usedBytes()).isGreaterThan(before);

        assertThat(store.needsMaintenance()).isTrue();
        assertThat(store.maintain()).isFalse();
        assertThat(store.usedBytes()).isEqualTo(before);
    }

    private void churn(int thread) {
        SplittableRandom random = new SplittableRandom(thread);
        try (TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
            for (int i = 0; i < 100_000; i++) {
                int key = random.nextInt(8000) * 3 + thread;
                if (random.nextInt(4) == 0) {
                    remove(access, key);
                } else {
                    put(access, key, random.nextInt(10) == 0 ? 0 : 1000 + random.nextInt(50), random.nextInt(20));
                }
            }
        }
    }

    /** Deletes what is listed, a few rows at a time, until nothing is. */
    private void assertEmptiedExactly(long lease) {
        assertThat(store.visitRowsOf(lease, (_, _, _) -> true))
                .as("one step lists all")
                .isTrue();
        for (boolean emptied = false; !emptied; ) {
            emptied = deleteSome(lease, 100);
        }
        assertThat(leaseByKey.containsValue(lease)).as("a row is left").isFalse();
    }

    /** Returns whether a complete listing found nothing. */
    private boolean deleteSome(long lease, int most) {
        Set<Integer> found = new HashSet<>();
        boolean complete = store.visitRowsOf(lease, (_, key, _) -> {
            found.add(new ByteSource(key).readInt());
            return found.size() < most;
        });
        for (int key : found) {
            assertThat(leaseByKey).containsEntry(key, lease);
            remove(store.access(), key);
        }
        return complete && found.isEmpty();
    }

    private void put(TableAccess access, int key, long lease, int bytes) {
        byte[] value =
                new ByteSink().writeVarLong(lease).writeRaw(new byte[bytes]).toByteArray();
        untilDone(access, () -> access.put(table, keyOf(key), value, 0, value.length, new ByteSink()));
        leaseByKey.put(key, lease);
    }

    private void remove(TableAccess access, int key) {
        untilDone(access, () -> access.remove(table, keyOf(key), new ByteSink()));
        leaseByKey.remove(key);
    }

    private static void untilDone(TableAccess access, IntSupplier write) {
        while (write.getAsInt() == TableAccess.BUSY) {
            Thread.onSpinWait();
        }
        access.releaseLatches();
    }

    private static RowKey keyOf(int key) {
        return new RowKey(new ByteSink(Integer.BYTES).writeInt(key).array());
    }
}

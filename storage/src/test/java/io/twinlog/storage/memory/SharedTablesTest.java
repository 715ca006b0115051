package io.twinlog.storage.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.storage.memory.CheckedTable.Kind;
import io.twinlog.storage.memory.RandomWorker.Batch;
import io.twinlog.storage.memory.RandomWorker.Load;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Workers share a table, and their log is then replayed in order on a model, which must give every answer that they
 * got. {@code -Dtables.seeds=N} runs more seeds of each case.
 */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedTablesTest {
    private static final int WORKERS = 4;
    private static final int STEPS = 5000;

    static Stream<Arguments> cases() {
        return IntStream.range(0, Integer.getInteger("tables.seeds", 1))
                .boxed()
                .flatMap(seed -> Stream.of(
                        Arguments.of(Kind.ORDERED, KeyShape.SINGLE_ROW_GROUPS, seed),
                        Arguments.of(Kind.ORDERED, KeyShape.LONG_PREFIX, seed),
                        Arguments.of(Kind.HASHED_BY_KEY, KeyShape.SINGLE_ROW_GROUPS, seed),
                        Arguments.of(Kind.HASHED_BY_GROUP, KeyShape.SMALL_GROUPS, seed),
                        Arguments.of(Kind.HASHED_BY_GROUP, KeyShape.MEDIUM_GROUPS, seed),
                        Arguments.of(Kind.HASHED_BY_GROUP, KeyShape.ONE_GROUP, seed)));
    }

    /** One thread runs the workers in turns, as the simulator does, so a failure repeats exactly. */
    @ParameterizedTest
    @MethodSource("cases")
    void theLogIsASerialOrderWhenWorkersTakeTurns(Kind kind, KeyShape shape, int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        run(kind, shape, seed, (workers, load) -> {
            for (int step = 0; step < WORKERS * STEPS; step++) {
                workers.get(random.nextInt(WORKERS)).step(load);
            }
            workers.forEach(RandomWorker::endBatch);
        });
    }

    @ParameterizedTest
    @MethodSource("cases")
    void theLogIsASerialOrderOnRealThreads(Kind kind, KeyShape shape, int seed) {
        run(
                kind,
                shape,
                seed,
                (workers, load) -> workers.stream()
                        .map(worker -> CompletableFuture.runAsync(
                                () -> work(worker, load),
                                task -> Thread.ofPlatform().daemon().start(task)))
                        .toList()
                        .forEach(CompletableFuture::join));
    }

    @SuppressWarnings("ThreadPriorityCheck") // The holder of a latch may be waiting for this core.
    private static void work(RandomWorker worker, Load load) {
        for (int step = 0; step < STEPS; step++) {
            if (!worker.step(load)) {
                Thread.yield();
            }
        }
        worker.endBatch();
    }

    private static void run(Kind kind, KeyShape shape, int seed, BiConsumer<List<RandomWorker>, Load> round) {
        try (MemoryStore store = new MemoryStore(seed)) {
            CheckedTable checked = new CheckedTable(store, seed, kind);
            long emptyBytes = store.usedBytes();
            AtomicLong logEnd = new AtomicLong();
            List<RandomWorker> workers = IntStream.range(0, WORKERS)
                    .mapToObj(i -> new RandomWorker(store, checked, logEnd, 100L * seed + i))
                    .toList();
            for (Load load : loads(shape)) {
                round.accept(workers, load);
                replay(workers);
                checked.checkAll();
                // Compaction is left half done, so that workers also run while a chunk is being emptied.
                IntStream.range(0, 30).forEach(_ -> store.maintain());
            }
            assertThat(workers).anyMatch(worker -> worker.refusals > 0);
            workers.forEach(RandomWorker::close);
            new ArrayList<>(checked.model.keySet()).forEach(checked::remove);
            assertThat(store.usedBytes()).as("with a few empty leaves").isBetween(emptyBytes, emptyBytes + 100_000);
            store.drop(checked.table);
            MemoryStoreTest.settle(store);
            assertThat(store.usedBytes()).isZero();
        }
    }

    private static List<Load> loads(KeyShape shape) {
        AtomicInteger tail = new AtomicInteger(20_000);
        AtomicInteger head = new AtomicInteger(20_000);
        AtomicInteger swept = new AtomicInteger();
        return List.of(
                new Load(shape, random -> random.nextInt(8), 60, 300),
                new Load(shape, random -> random.nextInt(70), 95, 20),
                new Load(shape, random -> random.nextInt(70), 10, 20),
                new Load(shape, random -> random.nextInt(12_000), 95, 1200),
                new Load(shape, random -> random.nextInt(12_000), 70, 30),
                new Load(shape, random -> tail.getAndIncrement() / 2 + 10_000 + random.nextInt(8), 100, 50),
                new Load(shape, random -> head.getAndIncrement() / 4 + 15_000 + random.nextInt(8), 0, 50),
                new Load(shape, random -> (swept.getAndIncrement() + random.nextInt(200)) % 30_000, 0, 50),
                new Load(shape, random -> random.nextInt(12_000), 0, 50),
                new Load(shape, random -> random.nextInt(1000), 50, 100));
    }

    private static void replay(List<RandomWorker> workers) {
        workers.stream()
                .flatMap(worker -> worker.log.stream())
                .sorted(Comparator.comparingLong(Batch::place))
                .forEach(batch -> batch.replay().forEach(Runnable::run));
        workers.forEach(worker -> worker.log.clear());
    }
}

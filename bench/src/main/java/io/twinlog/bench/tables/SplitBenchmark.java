package io.twinlog.bench.tables;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongHashMap;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A prototype: the wave's reads and writes on one sequencer, against the same split by key over several threads. */
@Command(name = "split", description = "Compares one sequencer with execution split by key.")
public final class SplitBenchmark implements Callable<Integer> {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int CALLS_PER_TURN = 32_768;
    private static final int WARM_TURNS = 8;
    private static final int TURNS = 15;

    @Option(names = "--threads", split = ",", description = "0 is the plain sequencer.")
    private List<Integer> threadCounts = List.of(0, 1, 2, 4, 8);

    @Option(names = "--batches", split = ",")
    private List<Integer> batchSizes = List.of(64, 512);

    @Option(names = "--devices")
    private int devices = 2_000_000;

    @Option(names = "--program-steps", description = "Arithmetic that stands for interpreting a program.")
    private int programSteps;

    @Option(names = "--verify", description = "Replay each batch on one store, in its serial order, and compare.")
    private boolean verify;

    private final SplittableRandom random = new SplittableRandom(1);

    private record Engine(int threads, Shards shards, List<Shards> models) {}

    private record Turn(double wallNanos, double cpuNanos) {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SplitBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException {
        int clientIds = (int) (devices * 85L / 55);
        List<Engine> engines = threadCounts.parallelStream()
                .map(threads -> new Engine(
                        threads,
                        loaded(Math.max(1, threads), clientIds),
                        verify ? List.of(loaded(1, clientIds)) : List.of()))
                .toList();
        for (int ids : new int[] {clientIds, 1}) {
            for (int batchSize : batchSizes) {
                compare(engines, ids, batchSize, true);
                compare(engines, ids, batchSize, false);
            }
        }
        return 0;
    }

    private Shards loaded(int count, int clientIds) {
        Shards shards = new Shards(count, programSteps);
        SplittableRandom keys = new SplittableRandom(2);
        List<SplitCall> calls = Stream.generate(SplitCall::new).limit(512).toList();
        while (shards.rowCount() < 2L * devices) {
            calls.forEach(call -> call.draw(keys, clientIds, true));
            shards.runInOrder(calls);
            shards.endBatch();
        }
        return shards;
    }

    /** The engines take turns, so that they meet the same neighbours. */
    private void compare(List<Engine> engines, int ids, int batchSize, boolean spin) throws InterruptedException {
        Turn[][] turns = new Turn[engines.size()][TURNS];
        for (int turn = -WARM_TURNS; turn < TURNS; turn++) {
            for (int e = 0; e < engines.size(); e++) {
                turns[e][Math.max(0, turn)] = turn(engines.get(e), ids, batchSize, spin);
            }
        }
        System.out.printf("%-8s batch %-5d %-6s", ids == 1 ? "one key" : "uniform", batchSize, spin ? "spin" : "park");
        for (int e = 0; e < engines.size(); e++) {
            double[] wall =
                    Stream.of(turns[e]).mapToDouble(Turn::wallNanos).sorted().toArray();
            double[] cpu =
                    Stream.of(turns[e]).mapToDouble(Turn::cpuNanos).sorted().toArray();
            System.out.printf(
                    " | K=%d %.2f M/s %.2f us", engines.get(e).threads, 1e3 / wall[TURNS / 2], cpu[TURNS / 2] / 1e3);
        }
        System.out.println();
    }

    private Turn turn(Engine engine, int ids, int batchSize, boolean spin) throws InterruptedException {
        List<SplitBatch> batches = new ArrayList<>();
        for (int made = 0; made < CALLS_PER_TURN; made += batchSize) {
            List<SplitCall> calls =
                    Stream.generate(SplitCall::new).limit(batchSize).toList();
            calls.forEach(call -> call.draw(random, ids, false));
            batches.add(new SplitBatch(engine.shards, calls));
        }
        int count = Math.max(1, engine.threads);
        Phaser phaser = new Phaser(count);
        Runnable barrier = spin ? spinningBarrier(count) : phaser::arriveAndAwaitAdvance;
        AtomicLong cpu = new AtomicLong();
        AtomicLong wall = new AtomicLong();
        List<Thread> threads = IntStream.range(0, count)
                .mapToObj(thread -> Thread.ofPlatform().start(() -> {
                    Long2LongHashMap reserved = new Long2LongHashMap(0);
                    barrier.run();
                    long cpuBefore = THREADS.getCurrentThreadCpuTime();
                    long before = System.nanoTime();
                    for (SplitBatch batch : batches) {
                        if (engine.threads == 0) {
                            engine.shards.runInOrder(batch.calls);
                            engine.shards.endBatch();
                        } else {
                            batch.run(thread, reserved, barrier);
                        }
                    }
                    wall.accumulateAndGet(System.nanoTime() - before, Math::max);
                    cpu.addAndGet(THREADS.getCurrentThreadCpuTime() - cpuBefore);
                }))
                .toList();
        for (Thread thread : threads) {
            thread.join();
        }
        engine.models.forEach(model -> replay(batches, engine.shards, model));
        return new Turn((double) wall.get() / CALLS_PER_TURN, (double) cpu.get() / CALLS_PER_TURN);
    }

    private static Runnable spinningBarrier(int parties) {
        AtomicLong arrivals = new AtomicLong();
        return () -> {
            long everyone = (arrivals.getAndIncrement() / parties + 1) * parties;
            while (arrivals.get() < everyone) {
                Thread.onSpinWait();
            }
        };
    }

    private static void replay(List<SplitBatch> batches, Shards split, Shards model) {
        for (SplitBatch batch : batches) {
            for (SplitCall call : batch.calls.stream()
                    .sorted(Comparator.comparing(one -> one.conflicted))
                    .toList()) {
                boolean found = call.found;
                byte[] owner = call.owner.clone();
                model.runInOrder(List.of(call));
                if (found != call.found || !Arrays.equals(owner, call.owner)) {
                    throw new IllegalStateException("a call found another owner than in the serial order");
                }
            }
            model.endBatch();
        }
        if (split.rowCount() != model.rowCount()) {
            throw new IllegalStateException("the shards hold other rows than the serial order leaves");
        }
    }
}

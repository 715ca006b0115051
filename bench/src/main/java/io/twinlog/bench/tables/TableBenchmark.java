package io.twinlog.bench.tables;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.protocol.ByteSink;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the speed, footprint and pauses of one layout. Each layout gets a process, and so a compiler, of its own. */
@Command(name = "tables", description = "Measures the memory tables alone.")
public final class TableBenchmark implements Callable<Integer> {
    private static final int ROUNDS = 5;
    private static final long ROUND_NANOS = 500_000_000;
    private static final int PAGE_BYTES = 256 * 1024;
    private static final int PR_SET_THP_DISABLE = 41;
    private static final double MB = 1e6;

    @Option(names = "--hashed", description = "Use hashed tables instead of ordered ones.")
    private boolean hashed;

    @Option(names = "--small-pages", description = "Turn huge pages off for this process (Linux).")
    private boolean smallPages;

    @Option(names = "--devices", description = "Live connections. Default: ${DEFAULT-VALUE}.")
    private int devices = 2_000_000;

    @Option(names = "--keys", description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private WaveTables.Keys keys = WaveTables.Keys.RANDOM;

    @Option(
            names = "--workers",
            split = ",",
            description = "Measure only the prefetched wave, with each of these numbers of latching threads. "
                    + "0 is the sole owner, which takes no latches.")
    private List<Integer> workerCounts = List.of();

    @Option(names = "--other-work-ns", description = "With --workers, time that each call spends outside the tables.")
    private int otherWorkNanos;

    @Option(names = "--help", usageHelp = true, description = "Show this help.")
    boolean help;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new TableBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        if (smallPages) {
            disableHugePages();
        }
        try (MemoryStore store = new MemoryStore(1)) {
            if (!workerCounts.isEmpty()) {
                measureWorkers(store);
                return 0;
            }
            measureWave(store);
        }
        try (MemoryStore store = new MemoryStore(1)) {
            measureDrift(store);
        }
        return 0;
    }

    private void measureWorkers(MemoryStore store) {
        WaveTables wave = new WaveTables(store, hashed, keys, devices);
        WaveWorker owner = new WaveWorker(wave, store.access(), 1);
        while (wave.clients.rowCount() < devices) {
            owner.connectOne();
        }
        for (int workers : workerCounts) {
            if (workers == 0) {
                report("sole owner", rate(() -> owner.runBatch(true, otherWorkNanos)));
            } else {
                WorkerRounds rounds = new WorkerRounds(store, wave, otherWorkNanos);
                String rate = medianRate(() -> rounds.run(workers, ROUND_NANOS));
                report(workers + " latching", "%s, %.3f retries a call".formatted(rate, rounds.retriesPerCall()));
            }
        }
    }

    private void measureWave(MemoryStore store) {
        WaveTables wave = new WaveTables(store, hashed, keys, devices);
        WaveWorker owner = new WaveWorker(wave, store.access(), 1);
        long cacheBytes = store.usedBytes();
        report("growth", pausesOf(() -> {
            owner.connectOne();
            return wave.clients.rowCount() < devices;
        }));
        long rows = wave.clients.rowCount() + wave.connections.rowCount() + wave.subscriptions.rowCount();
        long payload = copy(wave.clients) + copy(wave.connections) + copy(wave.subscriptions);
        long used = store.usedBytes() - cacheBytes;
        report(
                "footprint",
                "%,d rows in %.0f MB, %.1f B a row beyond key and value"
                        .formatted(rows, used / MB, (double) (used - payload) / rows));
        report("get", rate(() -> owner.readBatch(false)));
        report("get, prefetched", rate(() -> owner.readBatch(true)));
        report("wave", rate(() -> owner.runBatch(false, 0)));
        report("wave, prefetched", rate(() -> owner.runBatch(true, 0)));
        report("after churn", space(store));
        report("scan of clients", scanRate(wave.clients));
        report("scan of connections", scanRate(wave.connections));
        store.drop(wave.connections);
        report("maintain after drop", pausesOf(store::maintain) + "; " + space(store));
        report("release", pausesOf(store::releaseSome));
    }

    /** Values shrink from 600 bytes to 100 and grow again, so that most holes are of no use. */
    private void measureDrift(MemoryStore store) {
        MemoryTable table = hashed ? store.createHashed() : store.createOrdered();
        SplittableRandom random = new SplittableRandom(1);
        ByteBuffer key = ByteBuffer.allocate(Long.BYTES);
        byte[] value = new byte[640];
        ByteSink old = new ByteSink();
        Pauses steps = new Pauses();
        int keys = devices / 4;
        long writes = 16L * keys;
        double worstRatio = 0;
        long start = System.nanoTime();
        for (long write = 0; write < writes; write++) {
            int length = 100 + (int) (1000 * Math.abs(write - writes / 2) / writes) + random.nextInt(40);
            old.truncate(0);
            table.put(key.putLong(0, random.nextInt(keys)).array(), 0, Long.BYTES, value, 0, length, old);
            if (write % WaveWorker.BATCH == 0 && write > keys) {
                steps.begin();
                store.maintain();
                steps.end();
                worstRatio = Math.max(worstRatio, (double) store.reservedBytes() / store.usedBytes());
            }
        }
        report(
                "drift",
                "%.2f million writes/s, reserved at worst %.2f times used"
                        .formatted(writes * 1e3 / (System.nanoTime() - start), worstRatio));
        report("maintain in drift", steps.summary());
    }

    private static String rate(Runnable batch) {
        return medianRate(() -> {
            long start = System.nanoTime();
            long done = 0;
            while (System.nanoTime() - start < ROUND_NANOS) {
                batch.run();
                done += WaveWorker.BATCH;
            }
            return done;
        });
    }

    /** The median of several rounds, after one that warms the compiler. */
    private static String medianRate(LongSupplier oneRound) {
        double[] rates = new double[1 + ROUNDS];
        for (int round = 0; round < rates.length; round++) {
            long start = System.nanoTime();
            long done = oneRound.getAsLong();
            rates[round] = done * 1e3 / (System.nanoTime() - start);
        }
        Arrays.sort(rates, 1, rates.length);
        return "%.2f million/s (%.2f to %.2f)".formatted(rates[1 + ROUNDS / 2], rates[1], rates[ROUNDS]);
    }

    private static String scanRate(MemoryTable table) {
        long start = System.nanoTime();
        long bytes = copy(table);
        double seconds = (System.nanoTime() - start) / 1e9;
        return "%.0f MB/s, %.1f million rows/s".formatted(bytes / MB / seconds, table.rowCount() / 1e6 / seconds);
    }

    /** Reads the table in pages, as a copy to another node does, and returns its bytes. */
    private static long copy(MemoryTable table) {
        ByteSink page = new ByteSink();
        int[] lastKeyRange = new int[2];
        byte[] after = null;
        for (long bytes = 0; ; bytes += page.size()) {
            page.truncate(0);
            boolean ended = table.scan(new byte[0], null, after, (row, keyLength, valueLength) -> {
                lastKeyRange[0] = page.reserve(keyLength + valueLength);
                lastKeyRange[1] = lastKeyRange[0] + keyLength;
                System.arraycopy(row, 0, page.array(), lastKeyRange[0], keyLength + valueLength);
                return page.size() < PAGE_BYTES;
            });
            if (ended) {
                return bytes + page.size();
            }
            after = Arrays.copyOfRange(page.array(), lastKeyRange[0], lastKeyRange[1]);
        }
    }

    private static String pausesOf(BooleanSupplier step) {
        Pauses pauses = new Pauses();
        for (boolean more = true; more; ) {
            pauses.begin();
            more = step.getAsBoolean();
            pauses.end();
        }
        return pauses.summary();
    }

    private static String space(MemoryStore store) {
        return "%.0f MB used, %.0f MB reserved".formatted(store.usedBytes() / MB, store.reservedBytes() / MB);
    }

    private static void report(String name, String result) {
        System.out.printf("%-22s%s%n", name, result);
    }

    private static void disableHugePages() {
        Linker linker = Linker.nativeLinker();
        var prctl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("prctl"),
                FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
                Linker.Option.firstVariadicArg(1));
        int status;
        try {
            status = (int) prctl.invokeExact(PR_SET_THP_DISABLE, 1L, 0L, 0L, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call prctl", e);
        }
        if (status != 0) {
            throw new IllegalStateException("the kernel refused to turn huge pages off");
        }
    }
}

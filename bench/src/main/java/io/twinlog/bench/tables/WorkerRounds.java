package io.twinlog.bench.tables;

import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.TableAccess;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Runs the wave on latching workers, a round at a time. Between rounds the store is maintained, as at a gate. */
final class WorkerRounds {
    private record Count(long calls, long retries) {}

    private final MemoryStore store;
    private final WaveTables tables;
    private final int otherWorkNanos;
    private long seeds = 1;
    private long calls;
    private long retries;

    WorkerRounds(MemoryStore store, WaveTables tables, int otherWorkNanos) {
        this.store = store;
        this.tables = tables;
        this.otherWorkNanos = otherWorkNanos;
    }

    /** Returns the number of calls that were made. */
    long run(int workers, long nanos) {
        long before = calls;
        long end = System.nanoTime() + nanos;
        try (ExecutorService threads = Executors.newFixedThreadPool(workers)) {
            var counts = IntStream.range(0, workers)
                    .mapToLong(_ -> ++seeds)
                    .mapToObj(seed -> CompletableFuture.supplyAsync(() -> work(seed, end), threads))
                    .toList();
            for (CompletableFuture<Count> count : counts) {
                calls += count.join().calls();
                retries += count.join().retries();
            }
        }
        if (tables.clients.rowCount() != tables.connections.rowCount()) {
            throw new IllegalStateException("there are not as many connections as clients");
        }
        store.maintain();
        return calls - before;
    }

    double retriesPerCall() {
        return (double) retries / calls;
    }

    private Count work(long seed, long end) {
        try (TableAccess access = store.newAccess(TableAccess.Mode.LATCHING)) {
            WaveWorker worker = new WaveWorker(tables, access, seed);
            while (System.nanoTime() < end) {
                worker.runBatch(true, otherWorkNanos);
            }
            return new Count(worker.calls, worker.retries);
        }
    }
}

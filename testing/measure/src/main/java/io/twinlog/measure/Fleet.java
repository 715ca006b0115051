package io.twinlog.measure;

import static io.twinlog.client.TableBuilder.memoryTable;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Lease;
import io.twinlog.client.Twinlog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Thousands of clients each hold a lease and make a call now and then, and the lock manager is killed. */
final class Fleet {
    private static final int CLIENTS = 5_000;
    private static final int CONNECTING_AT_ONCE = 50;
    private static final Duration LEASE = Duration.ofSeconds(10);
    private static final long NANOS_BETWEEN_CALLS = 1_000_000;

    private Fleet() {}

    static Figures killLockManager(Trial trial) {
        Consumer<String> wrong = trial.wave().wrongAnswers()::add;
        List<Twinlog> clients = new ArrayList<>();
        List<CompletableFuture<Lease>> leases = new ArrayList<>();
        try {
            while (clients.size() < CLIENTS) {
                clients.add(trial.client().connect());
                leases.add(clients.getLast().leases().holdAsync(LEASE, _ -> {}));
                leases.get(Math.max(0, leases.size() - CONNECTING_AT_ONCE)).join();
            }
            Counters counters = new Counters(clients.getFirst(), memoryTable("fleet"), clients, wrong);
            return trial.during(Duration.ofSeconds(1), () -> {
                call(trial, counters);
                counters.nanos.reset();
                trial.cluster.kill(trial.cluster.awaitLockManager());
                call(trial, counters);
                trial.await("the fleet's answers", counters::isIdle);
                counters.check();
                trial.note(
                        "slowestCallMs", counters.nanos.getIntervalHistogram().getMaxValue() / 1e6);
                trial.note("leasesEnded", (double) leases.stream()
                        .filter(lease -> lease.join().state() == Lease.State.ENDED)
                        .count());
            });
        } finally {
            clients.forEach(Twinlog::close);
        }
    }

    private static void call(Trial trial, Counters counters) {
        long start = System.nanoTime();
        for (long call = 0; call * NANOS_BETWEEN_CALLS < trial.run.length().toNanos(); call++) {
            counters.increment((int) (call % CLIENTS), start + call * NANOS_BETWEEN_CALLS);
        }
    }
}

package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.Tokens;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Hundreds of credentials make a few calls each, while one more sends each kind of {@link Flood} in turn. */
final class Tenants {
    private static final int TENANTS = 300;
    private static final int FLOODING_CLIENTS = 32;
    private static final long NANOS_BETWEEN_CALLS = 500_000;
    private static final int CALLS_PER_DISK_CALL = 20;
    private static final Duration MARGIN = Duration.ofSeconds(2);

    private final Trial trial;

    /** One for each tenant, and then those that flood. */
    private final List<Twinlog> clients = new ArrayList<>();

    private final Counters inMemory;
    private final Counters onDisk;

    private Tenants(Trial trial, Twinlog root) {
        this.trial = trial;
        root.tables().create(Credential.TABLE);
        List<String> tokens =
                Stream.generate(Tokens::generate).limit(TENANTS + 1).toList();
        Steps credentials = new Steps();
        for (int tenant = 0; tenant <= TENANTS; tenant++) {
            String hash = Tokens.hash(tokens.get(tenant));
            credentials.put(
                    Credential.TABLE.name(),
                    with("name", "tenant" + tenant).and("hash", hash).and("rights", "write:*"));
        }
        root.run(credentials);
        inMemory = new Counters(root, memoryTable("tenant_memory"), clients, this::wrong);
        onDisk = new Counters(root, diskTable("tenant_disk"), clients, this::wrong);
        Flood.createTables(root);
        Waiting.sleep(MARGIN);
        for (int client = 0; client < TENANTS + FLOODING_CLIENTS; client++) {
            clients.add(
                    trial.client().token(tokens.get(Math.min(client, TENANTS))).connect());
            clients.getLast().tables().schema();
        }
    }

    static Figures measure(Trial trial) {
        trial.wave();
        try (Twinlog root = trial.client().connect()) {
            Tenants tenants = new Tenants(trial, root);
            try {
                return trial.during(MARGIN, tenants::floodInTurn);
            } finally {
                tenants.clients.forEach(Twinlog::close);
            }
        }
    }

    private void wrong(String finding) {
        trial.workload().wrongAnswers().add(finding);
    }

    private void floodInTurn() {
        double worst = timeCalls("Calm");
        for (Flood.Kind kind : Flood.Kind.values()) {
            long start = System.nanoTime();
            Flood flood = new Flood(kind, clients.subList(TENANTS, clients.size()), this::wrong);
            worst = Math.max(worst, timeCalls(kind.label));
            trial.note("floodOf" + kind.label + "PerSecond", flood.answered.sum() * 1e9 / (System.nanoTime() - start));
            flood.stop();
            trial.await("the flood's end", flood::isOver);
        }
        inMemory.check();
        onDisk.check();
        trial.note("worstP99Ms", worst);
    }

    /** Warms up for half as long as it measures. Returns the higher of the two tables' p99, in milliseconds. */
    private double timeCalls(String label) {
        callFor(trial.run.length().dividedBy(2));
        callFor(trial.run.length());
        double memoryMs = inMemory.nanos.getIntervalHistogram().getValueAtPercentile(99) / 1e6;
        double diskMs = onDisk.nanos.getIntervalHistogram().getValueAtPercentile(99) / 1e6;
        trial.progress.accept("%s: p99 %.1f ms in memory, %.1f ms on disk".formatted(label, memoryMs, diskMs));
        trial.note("memoryP99Ms" + label, memoryMs);
        trial.note("diskP99Ms" + label, diskMs);
        return Math.max(memoryMs, diskMs);
    }

    /** The first tenants are far busier than the last. */
    private void callFor(Duration length) {
        inMemory.nanos.reset();
        onDisk.nanos.reset();
        long start = System.nanoTime();
        for (long call = 0; call * NANOS_BETWEEN_CALLS < length.toNanos(); call++) {
            long due = start + call * NANOS_BETWEEN_CALLS;
            int tenant = (int) (TENANTS * Math.pow(ThreadLocalRandom.current().nextDouble(), 3));
            (call % CALLS_PER_DISK_CALL == 0 ? onDisk : inMemory).increment(tenant, due);
        }
        trial.await("the tenants' answers", () -> inMemory.isIdle() && onDisk.isIdle());
    }
}

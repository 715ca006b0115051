package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static java.util.stream.Collectors.toMap;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Recoveries;
import io.twinlog.bench.trial.Trial;
import io.twinlog.bench.wave.Wave;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A third of the nodes, the lock manager among them, and a third of the brokers fall silent under thousands of watches. */
final class ZoneLoss implements AutoCloseable {
    private static final int CLIENTS = 30;
    private static final int WATCHED_IDS = 3_000;
    private static final int WHOLE_WATCHES = 2;

    private final Trial trial;
    private final Wave wave;
    private final String table;
    private final List<Twinlog> clients;
    private final List<OwnerWatch> watches = new ArrayList<>();

    private ZoneLoss(Trial trial) {
        this.trial = trial;
        wave = trial.wave();
        table = trial.waveTable("clients");
        clients = trial.connect(CLIENTS);
    }

    static Figures measure(Trial trial) {
        try (ZoneLoss loss = new ZoneLoss(trial)) {
            return loss.run();
        }
    }

    private Figures run() {
        List<String> ids = clients.getFirst()
                .reads()
                .list(Scan.of(table))
                .limit(WATCHED_IDS)
                .map(row -> row.getString("id"))
                .toList();
        Map<String, String> owners = ownersOf(ids);
        owners.forEach((id, owner) -> watch(List.of(Value.of(id)), Map.of(id, owner)));
        IntStream.range(0, WHOLE_WATCHES).forEach(_ -> watch(List.of(), owners));

        Figures figures = trial.during(Duration.ofSeconds(2), this::loseAZone);
        trial.await("the watches to agree with the table", () -> {
            Map<String, String> last = ownersOf(ids);
            return watches.stream().allMatch(watch -> watch.agreesWith(last));
        });
        trial.note("watchGaps", watches.stream().mapToInt(OwnerWatch::gaps).sum());
        return figures;
    }

    private void watch(List<Value> prefix, Map<String, String> owners) {
        watches.add(new OwnerWatch(owners, wave.wrongAnswers()));
        var _ = clients.get(watches.size() % CLIENTS).watch(table, prefix, null, watches.getLast());
    }

    private Map<String, String> ownersOf(List<String> ids) {
        return ids.stream()
                .collect(toMap(
                        id -> id,
                        id -> OwnerWatch.ownerIn(
                                clients.getFirst().get(table, with("id", id)).orElse(null))));
    }

    private void loseAZone() {
        List<NodeSpec> nodes = Recoveries.managerFirst(trial);
        // Zones take the seats in turn.
        String[] silent = IntStream.range(0, nodes.size() / 3)
                .mapToObj(i -> nodes.get(3 * i).name())
                .toArray(String[]::new);
        trial.progress.accept("kill -STOP " + String.join(", ", silent));
        long start = System.nanoTime();
        trial.cluster.pause(silent);
        IntStream.range(0, trial.options.brokers / 3).forEach(wave::killBroker);
        trial.noteMillis("backInMs", start, trial.await("every device", wave::everyDeviceIsIn));
        Version back = clients.getFirst().reads().scan(Scan.of(table).limit(1)).version();
        trial.noteMillis(
                "seenMs",
                start,
                trial.await("the watches", () -> watches.stream().allMatch(watch -> watch.hasReached(back))));
        trial.cluster.resume(silent);
        trial.await("the silent nodes", () -> List.of(silent).stream().allMatch(trial.cluster::isReady));
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
    }
}

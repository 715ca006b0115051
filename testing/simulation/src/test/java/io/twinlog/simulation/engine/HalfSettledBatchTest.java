package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.world.PeerPort;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The publishes of one batch can lie in two entries of the memory log, of which a reset may keep only the first. */
class HalfSettledBatchTest extends EngineScenario {
    private static final int ROUNDS = 12;
    private static final int BURST = 60;

    @Test
    void eachCommitIsKeptOnceUnderTheVersionThatItsWriterGets() {
        cluster.setDisks(MILLISECOND, 1 << 20);
        Version start = run(steps -> steps.put(DISK, row("first", 0))).version();
        List<CompletableFuture<Result>> calls = new ArrayList<>();
        Twinlog patient = db.withTimeout(Duration.ofMinutes(5));
        for (int round = 0; round < ROUNDS; round++) {
            PeerPort port = manager().life().peers();
            port.beforeSend(Lane.MEMORY_LOG, round, () -> port.setBlocked(Lane.MEMORY_LOG, true));
            for (int call = 0; call < BURST; call++) {
                String id = numbered(calls.size());
                calls.add(patient.runAsync(steps(
                        steps -> steps.put(DISK, row(id, 1).and("data", new byte[5000])))));
            }
            cluster.runFor(150 * MILLISECOND);
            reset();
            await(allOf(calls));
        }
        List<WatchEvent.Change> heard = new ArrayList<>();
        await(db.watchAsync(DISK, List.of(), start, event -> {
            assertThat(event).isNotInstanceOf(WatchEvent.Gap.class);
            if (event instanceof WatchEvent.Changes batch) {
                heard.addAll(batch.changes());
            }
        }));
        cluster.runFor(5 * SECOND);

        assertThat(heard.stream().map(change -> change.row().getString("id") + " at " + change.version()))
                .containsExactlyInAnyOrderElementsOf(many(
                        calls.size(),
                        call -> numbered(call) + " at " + calls.get(call).join().version()));
        assertThat(heard.stream().map(WatchEvent.Change::version)).isSorted().doesNotHaveDuplicates();
        assertThat(cluster.verify().flawless()).isTrue();
        assertThat(cluster.world().trace().marks())
                .contains(Coverage.HALF_SETTLED_BATCH_LOADED, Coverage.HALF_SETTLED_BATCH_RESET);
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Twinlog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk row is changed five times a second, while writes of other rows keep a long line for a slow disk log. */
class BusyRowTest extends EngineScenario {
    private static final String BRIEF = "brief";
    private static final int CHANGES = 40;

    private final Prepared put =
            steps(steps -> steps.put(DISK, with("id", arg(0))).quiet()).prepare();
    private final List<String> errors = new ArrayList<>();
    private boolean writing = true;
    private int written;

    @ParameterizedTest
    @CsvSource({"1,false,30", "1,true,0", "1,true,30", "1,true,60", "30,false,30", "30,true,0", "30,true,30"})
    void itDoesNotStarveBehindItsClientsOtherWrites(int clientCount, boolean interactive, int atOnce) {
        create(counters(diskTable(BRIEF)));
        run(steps -> steps.put(BRIEF, id("first")).ttl(Duration.ofSeconds(1)));
        List<Twinlog> clients = many(clientCount, _ -> cluster.connect().withTimeout(Duration.ofSeconds(10)));
        cluster.nodes().forEach(node -> node.logDisk().setSlowness(40 * MILLISECOND));
        for (int caller = 0; caller < 1500; caller++) {
            keepWriting(clients.get(caller % clientCount));
        }
        cluster.runFor(SECOND);

        await(allOf(many(atOnce + CHANGES, number -> {
            cluster.runFor(number < atOnce ? 0 : 200 * MILLISECOND);
            // The sweeps of these rows share the disk log, which then holds fewer of the clients' commits.
            var _ = db.runAsync(
                    steps(steps -> steps.put(BRIEF, id("brief" + number)).ttl(Duration.ofSeconds(1))));
            return notingErrors(change(clients.get(number % clientCount), interactive));
        })));
        writing = false;

        assertThat(errors).isEmpty();
        assertThat(count(DISK, "busy")).isEqualTo(atOnce + CHANGES);
    }

    private static CompletableFuture<?> change(Twinlog client, boolean interactive) {
        return interactive
                ? client.transactAsync(tx -> tx.getAsync(DISK, id("busy"))
                        .thenApply(
                                found -> found.map(row -> row.getLong("count")).orElse(0L))
                        .thenApply(count -> tx.put(DISK, row("busy", count + 1))))
                : increment(client, "busy", DISK);
    }

    private void keepWriting(Twinlog client) {
        if (writing) {
            var _ = notingErrors(client.runAsync(put, Arguments.of(numbered(written++))))
                    .thenRun(() -> keepWriting(client));
        }
    }

    private CompletableFuture<?> notingErrors(CompletableFuture<?> call) {
        return call.handle((_, error) -> error != null && errors.add(error.toString()));
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The versions of the writes to a disk row rise in the order of the writes, whichever answers a reset overtakes. */
class FencingTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(strings = {DISK, MEMORY + " " + DISK})
    void aWriteWhoseAnswerWasLostDoesNotOutrankALaterOne(String tables) {
        Twinlog other = cluster.connect();
        await(increment(other, "a", DISK));
        SimulatedNode manager = manager();
        long published = manager.node().engine().memory().tail().publishedDiskIndex();

        stallReplies(FOR_EVER);
        CompletableFuture<Result> earlier =
                increment(db.withTimeout(Duration.ofMinutes(5)), "a", tables.split(" ", -1));
        cluster.world()
                .runUntil(() -> manager.node().engine().memory().tail().publishedDiskIndex() > published, SECOND);
        process().task().pause();
        Result later = await(increment(other, "a", DISK));
        reset();
        process().openSockets().forEach(socket -> socket.sever(0));
        process().task().resume();

        assertThat(await(earlier).version()).isLessThan(later.version());
        assertThat(count(DISK, "a")).isEqualTo(3);
    }
}

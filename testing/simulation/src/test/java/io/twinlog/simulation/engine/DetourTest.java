package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Lease;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Host;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that reaches every node but the lock manager. */
class DetourTest extends EngineScenario {
    private Host client() {
        return process().task().host();
    }

    private CompletableFuture<Result> incrementWithinASecond(Twinlog through) {
        return increment(through.withTimeout(Duration.ofSeconds(1)), "a", MEMORY);
    }

    @ParameterizedTest
    @ValueSource(strings = {"silent", "no replies", "rejected"})
    void itCommitsEachCallOnceAndKeepsItsLease(String cut) {
        SimulatedNode manager = manager();
        List<Lease.State> news = new ArrayList<>();
        await(db.leases().holdAsync(Duration.ofSeconds(2), news::add));
        switch (cut) {
            case "silent" -> cluster.network().cut(client(), manager.host());
            case "no replies" -> cluster.network().cutOneWay(manager.host(), client());
            default -> cluster.network().reject(client(), manager.host(), true);
        }
        for (int round = 0; round < 20; round++) {
            await(incrementWithinASecond(db));
            cluster.runFor(500 * MILLISECOND);
        }
        cluster.network().heal();
        cluster.runFor(10 * SECOND);

        assertThat(count(MEMORY, "a")).isEqualTo(20);
        assertThat(news).isEmpty();
        assertThat(manager()).isSameAs(manager);
    }

    @Test
    void aClientThatNeverReachedItGetsThere() {
        Twinlog newcomer = cluster.connect();
        cluster.network()
                .cut(cluster.clients().getLast().task().host(), manager().host());
        await(incrementWithinASecond(newcomer));
    }

    @Test
    void itTurnsToAnotherNodeWhenTheFirstFreezes() {
        SimulatedNode manager = manager();
        cluster.network().cut(client(), manager.host());
        await(incrementWithinASecond(db));
        for (SimulatedNode helper : cluster.nodesExcept(List.of(manager))) {
            helper.pause();
            await(incrementWithinASecond(db));
            helper.resume();
            cluster.runFor(SECOND);
        }
        assertThat(count(MEMORY, "a")).isEqualTo(3);
    }

    /** Its answers come ever later, as behind a queue that fills. A detour would wait in that queue too, and add to it. */
    @Test
    void aLockManagerThatAnswersLateIsSparedTheHandshakesOfDetours() {
        SimulatedNode manager = manager();
        for (int round = 0; round < 20; round++) {
            stallReplies(Math.min(100 * round, 900) * MILLISECOND, manager);
            await(increment(db, "a", MEMORY));
        }
        assertThat(process().detours()).as("its detours").isZero();

        cluster.runFor(3 * SECOND);
        cluster.network().cut(client(), manager.host());
        await(incrementWithinASecond(db));
        assertThat(count(MEMORY, "a")).isEqualTo(21);
    }

    private void stallReplies(long nanos, SimulatedNode from) {
        process().openSockets().stream()
                .filter(socket -> socket.peerName().equals(from.name()))
                .forEach(socket -> socket.otherEnd().stall(nanos));
    }

    @Test
    void itGoesBackToTheDirectWay() {
        SimulatedNode manager = manager();
        cluster.network().cut(client(), manager.host());
        await(incrementWithinASecond(db));
        cluster.runFor(10 * SECOND);
        cluster.network().heal();
        cluster.runFor(20 * SECOND);

        assertThat(process().openSockets())
                .extracting(socket -> socket.peerName())
                .hasSize(3)
                .containsOnlyOnce(manager.name());
        assertThat(status(manager).connections())
                .as("the others are standbys, and no detours")
                .isEqualTo(1);
        await(incrementWithinASecond(db));
    }
}

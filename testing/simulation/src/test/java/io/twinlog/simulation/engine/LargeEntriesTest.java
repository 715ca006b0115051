package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.leader.EngineSettings;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Uplink;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeEntriesTest extends EngineScenario {
    private static final int MEGABYTE = 1 << 20;

    /** The tables leave the window less than a megabyte. */
    @Override
    EngineSettings settings() {
        return EngineSettings.sharing(16 * MEGABYTE, 14 * MEGABYTE, 0);
    }

    @Test
    void aCopyEndsThoughEntriesLargerThanTheWindowKeepComing() {
        restartUnderLargeEntries(follower(), MEGABYTE, 40, 100 * MILLISECOND);
        assertThat(cluster.verify().flawless()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aCopyEndsThoughTheyComeFasterThanItsLinkCarriesThem(int perMegabyte) {
        restartUnderLargeEntries(follower(), MEGABYTE / perMegabyte, 100 * perMegabyte, 0);
        cluster.runFor(2000 * MILLISECOND);
        assertThat(cluster.verify().flawless()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void aReplicasCopyEndsIfItsLinkCarriesThem(int perMegabyte) {
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        restartUnderLargeEntries(replica, MEGABYTE / perMegabyte, 100 * perMegabyte, 100 * MILLISECOND / perMegabyte);
    }

    @Test
    void ifTheyComeFasterItHoldsUpNoCommitAndIsReadyOnceTheySlowDown() {
        SimulatedNode replica = cluster.addReplica();
        replica.start();

        restartAndCommit(replica, MEGABYTE, 100, 0);

        assertThat(replica.ready()).isFalse();
        assertThat(replica.node().cluster().status().waitingFor()).contains("copying");
        cluster.awaitReady(List.of(replica));
        assertThat(cluster.verify().flawless()).isTrue();
    }

    private void restartUnderLargeEntries(SimulatedNode joiner, int bytes, int rounds, long pause) {
        restartAndCommit(joiner, bytes, rounds, pause);
        assertThat(joiner.ready())
                .as(
                        "ready while the large entries still come, but: %s",
                        joiner.node().cluster().status().waitingFor())
                .isTrue();
    }

    private void restartAndCommit(SimulatedNode joiner, int bytes, int rounds, long pause) {
        load(
                10_000,
                (steps, number) -> steps.put(MEMORY, id(numbered(number)).and("data", new byte[1000]))
                        .quiet());

        joiner.kill();
        joiner.host().downlink().set(Uplink.Condition.narrow(40 * MEGABYTE));
        joiner.start();

        for (int round = 0; round < rounds && !joiner.ready(); round++) {
            run(steps ->
                    steps.put(MEMORY, id("large").and("data", new byte[bytes])).quiet());
            cluster.runFor(pause);
        }
    }
}

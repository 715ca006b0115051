package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.cluster.ClusterSettings.Sizes;
import io.twinlog.simulation.world.Network.Weather;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Links so slow that more is logged in a round trip than one reply holds, though followers still keep up. */
class DistantPullTest {
    private static final Sizes SIZES = new Sizes(16_384, 128, 1024, 1 << 20, 1 << 20, 1 << 20);
    private static final Weather DISTANT = new Weather(100 * MILLISECOND, 0, 0, 0);
    private static final String COPY = "Copying the memory tables";

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aReplicaKeepsUpWithWhatAFollowerCan(long seed) {
        ToyCluster all = running(seed);
        ToyNode replica = all.addReplica("r1");
        all.awaitReady(List.of(replica));
        int copies = all.logged(COPY);

        all.network.setWeather(DISTANT);
        for (int second = 0; second < 60; second++) {
            all.world.runFor(SECOND);
            assertThat(applied(all.leader()) - applied(replica))
                    .as("entries behind, of 50 a second")
                    .isLessThan(50);
        }
        assertThat(all.logged(COPY)).isEqualTo(copies);
    }

    private static ToyCluster running(long seed) {
        ToyCluster all = new ToyCluster(seed, 3);
        for (ToyNode node : all.nodes) {
            node.settings = node.settings.with(SIZES);
            node.start();
        }
        all.awaitReady(all.nodes);
        all.world.runFor(5 * SECOND);
        return all;
    }

    private static long applied(ToyNode node) {
        return node.cluster.status().memory().appliedIndex();
    }
}

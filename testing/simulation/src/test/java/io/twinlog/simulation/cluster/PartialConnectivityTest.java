package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.world.Dice;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Progress while faults last: a well-connected majority must commit, whatever the rest can and cannot hear. */
class PartialConnectivityTest {
    @Test
    void aConnectedMajorityCommits() {
        for (int seed = 0; seed < Integer.getInteger("seeds", 40); seed++) {
            ToyCluster all = ToyCluster.running(seed, List.of(3, 5, 9).get(seed % 3));
            Dice dice = all.world.dice();
            for (int round = 0; round < 4; round++) {
                all.network.heal();
                all.world.runFor(dice.between(0, SECOND));
                List<ToyNode> core = dice.some(all.nodes, all.nodes.size() / 2 + 1);
                cutAround(all, core, dice.nextDouble());
                all.world.runFor(8 * SECOND);
                long before = all.ledger.memoryEntries;
                all.world.runFor(2 * SECOND);
                assertThat(all.ledger.memoryEntries - before)
                        .as("commits of 100 with seed %d in round %d: %s", seed, round, all.nodes)
                        .isGreaterThan(90);
            }
        }
    }

    private static void cutAround(ToyCluster all, List<ToyNode> core, double share) {
        for (ToyNode from : all.nodes) {
            for (ToyNode to : all.nodes) {
                if (!(core.contains(from) && core.contains(to))
                        && all.world.dice().chance(share)) {
                    all.network.cutOneWay(from.host, to.host);
                }
            }
        }
    }
}

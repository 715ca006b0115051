package io.twinlog.simulation.faults;

import io.twinlog.node.NodeSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import java.util.List;

/** In some runs, nodes begin as one of the last two releases, and are upgraded among the faults. */
public final class Upgrades {
    private final SimulatedCluster cluster;
    private final Dice dice;
    private final Operator operator;
    private final List<SimulatedNode> old;

    /** Before any node starts. */
    public Upgrades(SimulatedCluster cluster, Dice dice, Operator operator) {
        this.cluster = cluster;
        this.dice = dice;
        this.operator = operator;
        this.old = List.copyOf(dice.some(cluster.nodes(), dice.pick(0, 0, 0, 0, 0, 0, 0, 1, 2, 99)));
        int level = dice.pick(FeatureLevel.LOWEST_LIVE, FeatureLevel.RELEASE_0_8);
        old.forEach(node -> install(level, node));
    }

    /** Upgrades most of the old nodes within this time. */
    public void spreadOver(long duration) {
        for (SimulatedNode node : old) {
            // A replica that is cut off when the level rises is turned away, so none is left for later.
            if (node.isReplica() || dice.chance(0.8)) {
                cluster.world().after(dice.nextLong(duration), () -> upgrade(node));
            }
        }
    }

    /** Upgrades the rest of a healed cluster in turn, and waits for the level. */
    public void finish() {
        for (SimulatedNode node : old) {
            upgrade(node);
            cluster.awaitReady(operator.inService());
        }
        cluster.await(
                "the feature level has risen",
                () -> operator.inService().stream()
                        .allMatch(node -> node.node().cluster().featureLevel() == FeatureLevel.HIGHEST));
    }

    private void upgrade(SimulatedNode node) {
        if (node.settings().cluster().highestLevel() < FeatureLevel.HIGHEST) {
            cluster.world().trace().mark(SeedCoverage.NODE_UPGRADED);
            cluster.world().trace().note("* {} is upgraded", node);
            install(FeatureLevel.HIGHEST, node);
            if (node.running()) {
                node.kill();
                operator.start(node);
            }
        }
    }

    private static void install(int level, SimulatedNode node) {
        node.setSettings(new NodeSettings(
                node.settings().cluster().withHighestLevel(level),
                node.settings().engine()));
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.NodeSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import org.junit.jupiter.api.Test;

/** What clients meet while the feature level rises under them. */
class RisingLevelTest extends EngineScenario {
    /** Only this node holds the level back, so the lock manager and its connections outlast the rise. */
    private SimulatedNode old;

    private void startAt(int level) {
        cluster.close();
        cluster = SimulatedCluster.start(
                1, 3, settings -> new NodeSettings(settings.withHighestLevel(level), settings()));
        db = cluster.connect();
        create(counters(memoryTable(MEMORY)));
        cluster.nodes().subList(1, 3).forEach(this::upgrade);
        old = cluster.nodes().getFirst();
        if (manager().equals(old)) {
            failOver();
        }
    }

    private void upgrade(SimulatedNode node) {
        node.setSettings(
                new NodeSettings(node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), settings()));
        node.kill();
        node.start();
        cluster.awaitReady(cluster.nodes());
    }

    private void letTheLevelRise() {
        upgrade(old);
        cluster.await("the level rises", () -> manager().node().cluster().featureLevel() == FeatureLevel.HIGHEST);
        cluster.runFor(SECOND);
    }

    @Test
    void theNewestVersionIsNamedOnlyOnceEveryNodeSpeaksIt() {
        startAt(FeatureLevel.LOWEST_LIVE);
        RawSession client = new RawSession(cluster, manager());
        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(Wire.LOWEST_VERSION);

        letTheLevelRise();

        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(Wire.HIGHEST_VERSION);
    }

    @Test
    void newTablesKnowTheLevelBeforeAnyWorkerGetsToThem() {
        var engine = follower().node().engine();
        // As after a copy that arrives late in a pass.
        engine.memory().setFeatureLevel(0);
        engine.letWorkersIn();

        assertThat(engine.memory().hasReached(FeatureLevel.HIGHEST)).isTrue();
    }
}

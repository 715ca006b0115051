package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.core.node.NodeSettings;
import io.twinlog.core.port.Access;
import io.twinlog.core.port.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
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
    void aClientOfVersion2IsServedOnlyUntilTablesCanChange() {
        startAt(FeatureLevel.RELEASE_0_3);
        RawSession client = new RawSession(cluster, manager(), 2, Access.OPEN);
        cluster.runFor(SECOND);
        assertThat(client.all(Reply.Rejected.class)).isEmpty();

        letTheLevelRise();

        assertThat(client.all(Reply.Rejected.class)).singleElement().asString().contains("upgrade the client");
    }

    @Test
    void version4IsNamedOnlyOnceEveryNodeSpeaksIt() {
        startAt(FeatureLevel.RELEASE_0_4);
        RawSession client = new RawSession(cluster, manager());
        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(3);

        letTheLevelRise();

        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(4);
    }

    @Test
    void aPreparedWriteThatHadToWaitForTheLevelThenWorks() {
        startAt(FeatureLevel.RELEASE_0_3);
        Prepared expiring = steps(steps -> steps.put(MEMORY, id("a")).ttl(Duration.ofHours(1)))
                .prepare();
        assertFails(db.runAsync(expiring, Arguments.none()), ErrorCode.UNAVAILABLE, "level");

        letTheLevelRise();

        await(db.runAsync(expiring, Arguments.none()));
        assertThat(ids(Scan.of(MEMORY))).containsExactly("a");
    }
}

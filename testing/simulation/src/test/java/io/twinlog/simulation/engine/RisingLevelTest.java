package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void aMirrorFollowsItsTableThroughTheRise() {
        startAt(FeatureLevel.LOWEST_LIVE);
        create(counters(diskTable(DISK)));
        await(increment(db, "a", DISK));
        Mirror mirror = await(db.mirrorAsync(DISK, List.of()));

        letTheLevelRise();
        await(increment(db, "a", DISK));
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("count", "total")));
        cluster.runFor(2 * SECOND);

        assertThat(mirror.get("a").orElseThrow().getLong("total")).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPreparedProgramThatWasRefusedForTheLevelRunsOnceThatHasRisen(boolean writes) {
        startAt(FeatureLevel.LOWEST_LIVE);
        Prepared newest = steps(steps -> {
                    steps.scan(Scan.of(MEMORY).columns("id"));
                    if (writes) {
                        steps.put(MEMORY, row("a", 1));
                    }
                })
                .prepare();
        Twinlog early = cluster.connect();
        assertFails(early.runAsync(newest, Arguments.none()), ErrorCode.INCOMPATIBLE);
        letTheLevelRise();

        assertThat(await(early.runAsync(newest, Arguments.none())).steps()).hasSize(writes ? 2 : 1);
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

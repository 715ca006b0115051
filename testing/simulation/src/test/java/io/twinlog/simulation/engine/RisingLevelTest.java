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
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.registry.Standing;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.StoredState;
import java.util.ArrayList;
import java.util.List;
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
        startAt(FeatureLevel.RELEASE_0_5);
        RawSession client = new RawSession(cluster, manager());
        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(4);

        letTheLevelRise();

        assertThat(client.all(Reply.Welcome.class).getLast().version()).isEqualTo(Wire.HIGHEST_VERSION);
    }

    @Test
    void registriesFromBeforeAndAfterTheRiseDisplaceEachOtherAndTwoNewOnesNeedNoNotice() {
        startAt(FeatureLevel.RELEASE_0_5);
        Registry before = registry("before");
        letTheLevelRise();
        Registry east = registry("east");
        Registry west = registry("west");

        assertThat(noticesAfterATakeover(east, west)).isZero();
        assertThat(noticesAfterATakeover(east, east)).isZero();
        assertThat(noticesAfterATakeover(before, east)).isOne();
        assertThat(noticesAfterATakeover(west, before)).isEqualTo(2);
    }

    @Test
    void aRegistryFromBeforeTheRiseHearsOfTheLossOfAConnectionThatItResumedFromANewOne() {
        startAt(FeatureLevel.RELEASE_0_5);
        Registry successor = registry("east");
        letTheLevelRise();
        Standing standing = await(registry("east").admitAsync("pump", Arguments.none(), _ -> {}))
                .registration()
                .standing();
        List<Loss> losses = new ArrayList<>();

        assertThat(successor.resumeAsync(standing, Arguments.none(), losses::add))
                .isCompletedExceptionally();
        cluster.runFor(SECOND / 10);
        await(successor.resumeAsync(standing, Arguments.none(), losses::add));
        cluster.runFor(SECOND / 10);
        await(registry("west").admitAsync("pump", Arguments.none(), _ -> {}));
        cluster.runFor(SECOND / 10);

        assertThat(losses).containsExactly(Loss.DISPLACED);
    }

    private Registry registry(String broker) {
        return await(Registry.of(cluster.connect(), broker).openAsync());
    }

    private int noticesAfterATakeover(Registry loser, Registry winner) {
        List<Loss> losses = new ArrayList<>();
        await(loser.admitAsync("pump", Arguments.none(), losses::add));
        Registration latest =
                await(winner.admitAsync("pump", Arguments.none(), _ -> {})).registration();
        cluster.runFor(SECOND / 10);
        assertThat(losses).containsExactly(Loss.DISPLACED);
        assertThat(latest.isLive()).isTrue();
        latest.release();
        await(latest.gone().toCompletableFuture());
        return await(db.reads().scanAsync(Scan.of("registry_takeovers"))).rows().size();
    }

    @Test
    void identitiesAreStoredOnlyOnceTheLevelHasRisenAndAMirrorFollowsItsTableThroughout() {
        startAt(FeatureLevel.RELEASE_0_5);
        create(counters(diskTable(DISK)));
        await(increment(db, "a", DISK));
        Mirror mirror = await(db.mirrorAsync(DISK, List.of()));
        assertThat(storedIdentities()).isEqualTo(Identities.NONE);

        letTheLevelRise();
        await(db.tables().changeAsync(DISK, TableChange.NONE.rename("count", "total")));

        assertThat(storedIdentities().tables()).hasSize(2);
        assertThat(mirror.get("a").orElseThrow().getLong("total")).isOne();
    }

    private Identities storedIdentities() {
        cluster.runFor(2 * SECOND);
        StoredState state = new StoredState();
        manager()
                .tableDisk()
                .rows()
                .subMap(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ROWS})
                .forEach((key, value) -> state.add(new StoredRow(key, value)));
        return state.schema().identities();
    }

    @Test
    void aPreparedProgramThatWasRefusedForTheLevelRunsOnceThatHasRisen() {
        startAt(FeatureLevel.RELEASE_0_5);
        Prepared newest =
                steps(steps -> steps.scan(Scan.of(MEMORY).descending())).prepare();
        Twinlog early = cluster.connect();
        assertFails(early.runAsync(newest, Arguments.none()), ErrorCode.INCOMPATIBLE);
        letTheLevelRise();

        assertThat(await(early.runAsync(newest, Arguments.none())).steps()).hasSize(1);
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

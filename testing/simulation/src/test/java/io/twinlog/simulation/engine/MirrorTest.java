package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Mirror;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.simulation.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mirror is current, or says that it is not. */
class MirrorTest extends EngineScenario {
    private Twinlog router;
    private SimulatedClient routerProcess;
    private Mirror mirror;

    @BeforeEach
    void openMirror() {
        await(increment(db, "old", MEMORY));
        router = cluster.connect();
        routerProcess = cluster.clients().getLast();
        mirror = await(router.mirrorAsync(MEMORY, List.of()));
    }

    @Test
    void itFollowsWithoutABreakWhetherOrNotTheTableChanges() {
        for (int turn = 0; turn < 400; turn++) {
            assertThat(mirror.isFollowing()).isTrue();
            assertThat(mirror.age()).isLessThan(Duration.ofSeconds(1));
            if (turn > 200) {
                await(increment(db, "a", turn < 300 ? DISK : MEMORY));
            }
            cluster.runFor(50 * MILLISECOND);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itFillsAgainFromANewTableOfTheSameName(boolean whileCutOff) {
        if (whileCutOff) {
            cutRouterOff();
        }
        await(db.tables().dropAsync(MEMORY));
        create(diskTable(MEMORY).key("id", STRING).key("part", INT64));
        run(steps -> steps.put(MEMORY, with("id", "new").and("part", 1)));
        cluster.runFor(3 * SECOND);
        cluster.heal();
        cluster.await("the mirror follows", mirror::isFollowing);

        assertThat(mirror.rows()).map(row -> row.getString("id")).containsExactly("new");
    }

    @Test
    void aDroppedTablesRowsGoAtOnce() {
        await(db.tables().dropAsync(MEMORY));
        cluster.runFor(50 * MILLISECOND);
        assertThat(mirror.get("old")).isEmpty();
        assertThat(mirror.isFollowing()).isFalse();

        cluster.runFor(11 * SECOND);
        assertThatThrownBy(() -> mirror.get("old")).hasMessageContaining("dropped");

        create(counters(memoryTable(MEMORY)));
        await(increment(db, "new", MEMORY));
        cluster.await("the mirror follows", mirror::isFollowing);
        assertThat(mirror.get("new")).isPresent();
    }

    @Test
    void whenCutOffItStopsFollowingAndThenRefusesLookUps() {
        cutRouterOff();
        await(increment(db, "new", MEMORY));
        cluster.runFor(2 * SECOND);
        assertThat(mirror.isFollowing()).isFalse();
        assertThat(mirror.get("old")).isPresent();

        cluster.runFor(8 * SECOND);
        assertThatThrownBy(() -> mirror.get("old")).isInstanceOf(TwinlogException.Refused.class);

        cluster.heal();
        cluster.await("the mirror follows", mirror::isFollowing);
        assertThat(mirror.get("new")).isPresent();
    }

    @Test
    void afterAPauseOfItsProcessItFollowsOnlyOnceItHasCaughtUp() {
        routerProcess.task().pause();
        await(increment(db, "new", MEMORY));
        cluster.runFor(5 * SECOND);
        routerProcess.task().resume();

        assertThat(cluster.world().runUntil(mirror::isFollowing, 5 * SECOND)).isTrue();
        assertThat(mirror.get("new")).isPresent();
    }

    @Test
    void lookUpsFailOnceItsClientIsClosed() {
        router.close();
        cluster.runFor(MILLISECOND);

        assertThatThrownBy(() -> mirror.get("old")).hasMessageContaining("closed");
    }

    private void cutRouterOff() {
        cluster.nodes()
                .forEach(node -> cluster.network().cut(routerProcess.task().host(), node.host()));
    }
}

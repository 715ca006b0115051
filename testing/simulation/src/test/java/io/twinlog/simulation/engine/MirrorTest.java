package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.DOUBLE;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.twinlog.client.Mirror;
import io.twinlog.client.Row;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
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
    void aPassOverItsRowsShowsNoPartOfATransactionThatArrivesMeanwhile(boolean byPrefix) {
        create(diskTable("parts").key("id", STRING).key("part", INT64).column("count", INT64));
        run(steps -> IntStream.range(0, 4)
                .forEach(part -> steps.put("parts", row("a", 1).and("part", part))));
        Mirror parts = await(router.mirrorAsync("parts", List.of()));
        Iterator<Row> pass = (byPrefix ? parts.withPrefix(List.of(Value.of("a"))) : parts.rows()).iterator();
        List<Row> seen = new ArrayList<>(List.of(pass.next()));

        Version moved = run(steps -> {
                    steps.put("parts", row("a", 2).and("part", 0));
                    steps.delete("parts", id("a").and("part", 2));
                    steps.put("parts", row("a", 2).and("part", 3));
                    steps.put("parts", row("a", 2).and("part", 4));
                })
                .version();
        cluster.await("the mirror has it", () -> parts.version().compareTo(moved) >= 0);
        pass.forEachRemaining(seen::add);

        assertThat(seen).map(row -> row.getLong("count")).containsExactly(1L, 1L, 1L, 1L);
        assertThat(parts.rows()).map(row -> row.getLong("part")).containsExactlyInAnyOrder(0L, 1L, 3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPassShowsItsFirstMomentWhateverChangesBetweenItsRows(boolean isOrdered) {
        TableBuilder table = memoryTable("parts").key("id", STRING);
        create((isOrdered ? table.key("part", INT64) : table.column("part", INT64)).column("count", INT64));
        Mirror parts = await(router.mirrorAsync("parts", List.of()));
        Random random = new Random(1);
        Map<String, Long> rows = new HashMap<>();
        Runnable change = () -> {
            Version version = run(steps -> random.ints(8, 0, 60).forEach(number -> {
                        String id = "k" + number;
                        if (random.nextInt(3) == 0) {
                            rows.remove(id);
                            steps.delete("parts", isOrdered ? id(id).and("part", 0) : id(id));
                        } else {
                            rows.put(id, random.nextLong());
                            steps.put("parts", row(id, rows.get(id)).and("part", 0));
                        }
                    }))
                    .version();
            cluster.await("the mirror has it", () -> parts.version().compareTo(version) >= 0);
        };

        for (int pass = 0; pass < 6; pass++) {
            change.run();
            Map<String, Long> atStart = Map.copyOf(rows);
            List<Map.Entry<String, Long>> seen = new ArrayList<>();
            for (Row row : parts.rows()) {
                seen.add(Map.entry(row.getString("id"), row.getLong("count")));
                change.run();
            }
            assertThat(seen).containsExactlyInAnyOrderElementsOf(atStart.entrySet());
        }
    }

    @Test
    void aPassThatStopsEarlyCopiesNoFurtherRows() {
        int rows = 5_000;
        create(memoryTable("parts").key("id", STRING).key("part", INT64).column("count", INT64));
        run(steps -> IntStream.range(0, rows)
                .forEach(part ->
                        steps.put("parts", row("a", 1).and("part", part)).quiet()));
        Mirror parts = await(router.mirrorAsync("parts", List.of()));
        Runnable looks = () -> {
            assertThat(parts.withPrefix(List.of(Value.of("a"))).isEmpty()).isFalse();
            assertThat(parts.rows().stream().findAny()).isPresent();
        };
        looks.run();

        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();
        looks.run();
        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4L * rows);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itListsItsPrefixAgainAfterColumnsOfTheKeyWereRenamed(boolean traded) {
        create(diskTable("routes").key("tenant", STRING).key("device", STRING));
        run(steps -> steps.put("routes", with("tenant", "t").and("device", "d")));
        List<Value> key = List.of(Value.of("t"), Value.of("d"));
        Mirror routes = await(router.mirrorAsync("routes", key.subList(0, 1)));
        TableChange change = TableChange.NONE.rename("tenant", traded ? "device" : "customer");
        await(db.tables().changeAsync("routes", traded ? change.rename("device", "tenant") : change));

        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.await("the mirror has listed again", () -> {
            assertThat(routes.get(key)).isPresent();
            return routes.isFollowing() && routes.version().epoch() == 2;
        });
    }

    @Test
    void itTakesAKeyAsTheClusterDoes() {
        create(diskTable("readings").key("level", DOUBLE).key("name", STRING));
        run(steps -> steps.put("readings", with("level", 1).and("name", "?")));
        Mirror readings = await(router.mirrorAsync("readings", List.of()));

        assertThat(readings.get(List.of(Value.of(1), Value.of("?")))).isPresent();
        assertThat(readings.withPrefix(List.of(Value.of(1)))).hasSize(1);
        assertThatThrownBy(() -> readings.get(List.of(Value.of(1.0), Value.of("\uD800"))))
                .hasMessageContaining("surrogate");
        assertThatThrownBy(() -> readings.get(List.of(Value.of(1.0), Value.of(1))))
                .hasMessageContaining("wrong_type");
        assertThatThrownBy(() -> readings.get(List.of(Value.of(1.0)))).hasMessageContaining("needs column name");
    }

    @Test
    void aKeptCollectionFollowsThroughAReset() {
        List<Collection<Row>> kept = List.of(mirror.rows(), mirror.withPrefix(List.of(Value.of("new"))));
        reset();
        Version written = await(increment(db, "new", MEMORY)).version();
        cluster.await("it has the write", () -> mirror.version().compareTo(written) >= 0);

        assertThat(kept)
                .allSatisfy(rows ->
                        assertThat(rows).extracting(row -> row.getString("id")).containsExactly("new"));
    }
}

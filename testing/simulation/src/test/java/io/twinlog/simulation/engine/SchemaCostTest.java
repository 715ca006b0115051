package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.TableBuilder;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A change of a large schema costs the logs, the nodes and the clients no more than the table that changes. */
class SchemaCostTest extends EngineScenario {
    private static TableBuilder wide(String name) {
        TableBuilder table = memoryTable(name).key("id", STRING);
        IntStream.range(0, 200).forEach(column -> table.column("column" + column, STRING));
        return table;
    }

    private static Schema schemaOn(SimulatedNode node) {
        return node.node().engine().memory().schema();
    }

    @BeforeEach
    void createWideTables() {
        cluster.await("the level rises", () -> manager().node().cluster().featureLevel() == FeatureLevel.HIGHEST);
        IntStream.range(0, 50).forEach(number -> create(wide("wide" + number)));
    }

    private void createAndDrop(int times) {
        for (int i = 0; i < times; i++) {
            create(wide("passing"));
            await(db.tables().dropAsync("passing"));
        }
        cluster.runFor(100 * MILLISECOND);
    }

    @Test
    void theMemoryLogTakesOnlyTheChange() {
        long before = manager().node().cluster().status().windowBytes();
        createAndDrop(10);

        assertThat(manager().node().cluster().status().windowBytes() - before)
                .isLessThan(schemaOn(manager()).definitionBytes() / 2);
    }

    @Test
    void bothLogsAndAClientShareOneCopyOfATable() {
        createAndDrop(1);
        Table table = schemaOn(follower()).table("wide7");

        assertThat(follower().node().disk().schema().table("wide7")).isSameAs(table);
        assertThat(await(db.tables().schemaAsync()).table("wide7")).isSameAs(table);
    }

    @Test
    void aClientGetsTheWholeSchemaOnceAndThenEdits() {
        RawSession current = new RawSession(cluster, follower());
        createAndDrop(3);

        assertThat(current.all(Reply.SchemaChanged.class)).hasSize(1);
        Schema followed = current.all(Reply.SchemaChanged.class).getFirst().schema();
        for (Reply.SchemaEdited edited : current.all(Reply.SchemaEdited.class)) {
            assertThat(edited.edit().tables()).hasSizeLessThan(2);
            followed = edited.edit().applyTo(followed);
        }
        assertThat(followed).isEqualTo(schemaOn(manager()).withoutRowData());
    }

    @Test
    void connectionsThatDoNotReadCostNextToNothingAndCatchUpLater() {
        SimulatedNode node = follower();
        List<RawSession> deaf = many(20, _ -> new RawSession(cluster, node));
        cluster.runFor(100 * MILLISECOND);
        deaf.forEach(session -> session.setDeaf(true));
        createAndDrop(150);

        assertThat(status(node).callerBytes()).isLessThan(schemaOn(node).definitionBytes());
        deaf.getFirst().setDeaf(false);
        cluster.runFor(100 * MILLISECOND);
        assertThat(deaf.getFirst().all(Reply.SchemaChanged.class).getLast().schema())
                .isEqualTo(schemaOn(node).withoutRowData());
    }

    @Test
    void aClientForgetsTablesDroppedLongAgoButItsRowsStayReadable() {
        run(steps -> steps.put("wide0", id("a")));
        Row row = await(db.reads().getAsync("wide0", id("a"))).orElseThrow();
        int dropped = schemaOn(manager()).table("wide0").id();
        await(db.tables().dropAsync("wide0"));
        createAndDrop(200);

        assertThat(row.getString("id")).isEqualTo("a");
        Result later = run(steps -> steps.get(MEMORY, id("a")));
        assertThatIllegalStateException().isThrownBy(() -> later.table(dropped));
    }

    @Test
    void editsSurviveARestartOfEveryNode() {
        await(db.tables().dropAsync("wide3"));
        Schema before = schemaOn(manager());
        cluster.runFor(SECOND);
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.awaitReady(cluster.nodes());

        assertThat(await(db.tables().schemaAsync()))
                .isEqualTo(before.withoutRowData().in(schemaOn(manager()).history()));
        assertThat(schemaOn(manager()).in(before.history())).isEqualTo(before);
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Access;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.Wire;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A prepared program keeps its plan, and a batch builds its keys early. Programs that are sent once read the rows back. */
class PreparedProgramsTest extends EngineScenario {
    private static final String PAIRS = "pairs";
    private static final Columns ARGUMENTS_AS_ROW =
            with("group", arg(0)).and("id", arg(1)).and("count", arg(2));

    @ParameterizedTest
    @ValueSource(strings = {"hashed ordered stored", "stored hashed ordered", "ordered stored hashed"})
    void oneKeyServesEveryKindOfTableThoughEachHashesItDifferently(String order) {
        List<String> tables = List.of(order.split(" "));
        create(groupFirst(memoryTable("hashed").unordered()));
        create(groupFirst(memoryTable("ordered")));
        create(groupFirst(diskTable("stored")));
        Columns key = with("group", arg(0)).and("id", arg(1));
        Prepared add = steps(steps -> tables.forEach(table -> steps.add(table, key, "count", arg(2))))
                .prepare();

        for (int call = 0; call < 5; call++) {
            await(db.runAsync(add, Arguments.of("g", "a").add(1)));
        }

        tables.forEach(table -> assertThat(countOf(table, "a")).as(table).contains(5L));
    }

    @Test
    void aCallBuiltForADroppedTableIsBuiltAgainForTheNextOfThatName() {
        Prepared put = steps(steps -> steps.put(PAIRS, ARGUMENTS_AS_ROW)).prepare();
        Twinlog other = cluster.connect();
        List<TableBuilder> successors = List.of(
                groupFirst(memoryTable(PAIRS).unordered()),
                idFirst(memoryTable(PAIRS).unordered()),
                groupFirst(diskTable(PAIRS)),
                idFirst(memoryTable(PAIRS)));

        for (TableBuilder table : successors) {
            create(table);
            await(db.runAsync(put, Arguments.of("g", "a").add(1)));
            await(other.runAsync(put, Arguments.of("g", "b").add(2)));

            assertThat(countOf(PAIRS, "a")).contains(1L);
            assertThat(countOf(PAIRS, "b")).contains(2L);
            await(db.tables().dropAsync(PAIRS));
        }
    }

    @Test
    void aRowThatCannotBeBuiltFailsItsOwnCallAlone() {
        create(groupFirst(memoryTable(PAIRS).unordered()));
        Prepared put = steps(steps -> steps.put(PAIRS, ARGUMENTS_AS_ROW)).prepare();
        await(db.runAsync(put, Arguments.of("g", "a").add(1)));

        var wrong = db.runAsync(put, Arguments.of("g", "b", "two"));
        var missing = db.runAsync(put, Arguments.of("g", "c"));
        await(db.runAsync(put, Arguments.of("g", "d").add(4)));

        assertFails(wrong, ErrorCode.WRONG_TYPE, "count");
        assertFails(missing, ErrorCode.BAD_REQUEST, "argument 2");
        assertThat(ids(Scan.of(PAIRS))).containsExactlyInAnyOrder("a", "d");
        assertThat(countOf(PAIRS, "d")).contains(4L);
    }

    private static TableBuilder groupFirst(TableBuilder table) {
        return table.key("group", STRING).key("id", STRING).column("count", INT64);
    }

    private static TableBuilder idFirst(TableBuilder table) {
        return table.key("id", STRING).key("group", STRING).column("count", INT64);
    }

    private Optional<Long> countOf(String table, String id) {
        return await(db.reads().getAsync(table, id(id).and("group", "g"))).map(row -> row.getLong("count"));
    }

    @Test
    void aBadPreparedProgramFailsTheCallsThatUseIt() {
        RawSession client = new RawSession(cluster, manager()).attach(77);
        byte[] invalidText = {1, 6, 1, Values.STRING, 1, (byte) 0xFF};
        client.sendBytes(new ByteSink()
                .writeInt(9)
                .writeByte(3)
                .writeByte(5)
                .writeBytes(invalidText)
                .toByteArray());
        client.send(new Request.Prepare(
                6, steps(steps -> steps.put(MEMORY, id("a"))).toProgram()));

        assertThat((Reply.Failed) client.ask(client.call(1000, new Command.ProgramRef(5, null))))
                .returns(ErrorCode.BAD_REQUEST, Reply.Failed::code)
                .matches(refusal -> refusal.message().contains("UTF-8"));
        assertThat(client.ask(client.call(1000, new Command.ProgramRef(6, null))))
                .isInstanceOf(Reply.Done.class);
    }

    @Test
    void aPreparedProgramIsJudgedAsItWasLastPrepared() {
        RawSession client = new RawSession(cluster, manager(), Wire.HIGHEST_VERSION, new ReadOnly()).attach(77);
        Program get = steps(steps -> steps.get(MEMORY, id("a"))).toProgram();
        Program put = steps(steps -> steps.put(MEMORY, id("a"))).toProgram();
        Command.ProgramRef five = new Command.ProgramRef(5, null);

        client.send(new Request.Prepare(5, get));
        assertThat(client.ask(client.call(1000, five))).isInstanceOf(Reply.Done.class);
        client.send(new Request.Prepare(5, put));
        assertThat((Reply.Failed) client.ask(client.call(1000, five))).returns(ErrorCode.FORBIDDEN, Reply.Failed::code);
        client.send(new Request.Prepare(5, get));
        assertThat(client.ask(client.call(1000, five))).isInstanceOf(Reply.Done.class);
    }

    @Test
    void manyClientsThatPrepareOneLongProgramShareIt() {
        Steps puts = steps(steps ->
                many(1000, number -> steps.put(MEMORY, id(numbered(number))).quiet()));
        Prepared program = puts.prepare();
        List<Twinlog> clients = many(100, _ -> connectWithoutRetries());

        clients.forEach(client -> await(client.runAsync(program, Arguments.none())));
        clients.forEach(client -> await(increment(client, "a", MEMORY)));

        assertThat(count(MEMORY, "a")).isEqualTo(100);
        assertThat(status(manager()).callerBytes()).isLessThan(200_000);
    }

    private static final class ReadOnly implements Access {
        @Override
        public String principal() {
            return "reader";
        }

        @Override
        public boolean isAdmin() {
            return false;
        }

        @Override
        public boolean mayRead(String table) {
            return true;
        }

        @Override
        public void check(Program program) {
            if (program.mayWrite()) {
                throw ErrorCode.FORBIDDEN.failure("it may only read");
            }
        }

        @Override
        public void check(Command command) {}

        @Override
        public void close() {}
    }
}

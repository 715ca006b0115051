package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.DOUBLE;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LanguageTest extends EngineScenario {
    private static final List<String> TABLES = List.of("ordered", RandomPrograms.HASHED, "disk");

    private Model model = new Model();
    private final Set<ErrorCode> failuresSeen = new HashSet<>();

    /** The cache holds a few rows, so that most disk reads are fetched. */
    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(64 << 20, 300, 1 << 20);
    }

    @ParameterizedTest
    @CsvSource({"1, ordered", "2, hashed", "3, disk", "4, ordered hashed disk", "5, ordered hashed disk"})
    void randomProgramsAnswerAsPlainMapsDo(long seed, String tables) {
        create(RandomPrograms.shape(memoryTable("ordered")));
        create(RandomPrograms.shape(memoryTable(RandomPrograms.HASHED).unordered()));
        create(RandomPrograms.shape(diskTable("disk")));
        for (String table : TABLES) {
            RandomPrograms.INDEXES.forEach(index -> await(db.tables().createIndexAsync(table, index)));
        }
        RandomPrograms programs = new RandomPrograms(seed, List.of(tables.split(" ")));

        for (int round = 1; round <= 2000; round++) {
            if (programs.oneIn(3)) {
                runInteractive(programs);
            } else {
                runOneShot(programs);
            }
            if (round % 500 == 0) {
                failOver();
                TABLES.forEach(this::assertTableMatches);
            }
        }

        assertNothingIsLocked();
        assertThat(failuresSeen)
                .contains(
                        ErrorCode.ROW_EXISTS,
                        ErrorCode.CONDITION_FAILED,
                        ErrorCode.UNIQUE_VIOLATION,
                        ErrorCode.ABORTED);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK, "unordered"})
    void aListingShowsOnceEachRowThatIsThereThroughout(String table) {
        create(counters(memoryTable("unordered").unordered()));
        load(600, (steps, number) -> steps.put(table, id(numbered(2 * number))));
        Scan scan = Scan.of(table).limit(7);

        Page page = await(db.reads().scanAsync(scan));
        List<Row> seen = new ArrayList<>(page.rows());
        for (int added = 0; page.more(); added++) {
            Columns last = page.rows().getLast().key();
            Columns extra = id(numbered(added * 74 % 1200 + 1));
            run(steps -> {
                steps.delete(table, last);
                steps.put(table, extra);
            });
            page = await(db.reads().scanAsync(page.next(scan)));
            seen.addAll(page.rows());
        }

        assertThat(seen.stream().map(row -> row.getString("id")))
                .doesNotHaveDuplicates()
                .containsAll(many(600, number -> numbered(2 * number)));
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aPageOfLargeRowsEndsEarlyAndSaysThereIsMore(String table) {
        load(7, (steps, number) -> steps.put(table, id(numbered(number)).and("data", new byte[1 << 20])));

        assertThat(await(db.reads().scanAsync(Scan.of(table))).rows()).hasSize(2);
        assertThat(ids(Scan.of(table))).isEqualTo(many(7, EngineScenario::numbered));
    }

    @Test
    void numbersAreKeysInTheirOwnOrder() {
        create(diskTable("numbers").key("at", DOUBLE).key("flag", BOOL));
        double[] keys = {2.5, -0.0, -1e300, 0.0, -2.5};
        load(
                keys.length,
                (steps, number) -> steps.put("numbers", with("at", keys[number]).and("flag", true)));
        run(steps -> steps.put("numbers", with("at", 1L).and("flag", false)));

        assertThat(list(Scan.of("numbers")).stream().map(row -> row.getDouble("at")))
                .containsExactly(-1e300, -2.5, 0.0, 1.0, 2.5);
    }

    @Test
    void aPreparedProgramFollowsItsTableThroughADropAndACreate() {
        Prepared put = steps(steps -> steps.put(MEMORY, with("id", arg(0)).and("count", 5)))
                .prepare();
        await(db.runAsync(put, Arguments.of("a")));

        await(db.tables().dropAsync(MEMORY));
        assertFails(db.runAsync(put, Arguments.of("b")), ErrorCode.NO_SUCH_TABLE, MEMORY);
        create(diskTable(MEMORY).column("count", INT64).key("id", STRING));
        await(db.runAsync(put, Arguments.of("c")));

        assertThat(ids(Scan.of(MEMORY))).containsExactly("c");
        assertThat(count(MEMORY, "c")).isEqualTo(5);
    }

    @Test
    void aCallThatWasBuiltForTheOldTableIsNotWrittenToTheNew() {
        Prepared put = steps(steps -> steps.put(MEMORY, with("id", arg(0)).and("count", arg(1))))
                .prepare();
        await(db.runAsync(put, Arguments.of("a").add(1)));
        await(db.runAsync(put, Arguments.of("b").add(2)));

        await(db.tables().dropAsync(MEMORY));
        create(memoryTable(MEMORY)
                .key("count", INT64)
                .column("other", STRING)
                .column("id", STRING)
                .unordered());
        await(db.runAsync(put, Arguments.of("c").add(3)));

        assertThat(await(db.reads().getAsync(MEMORY, with("count", 3)))
                        .orElseThrow()
                        .getString("id"))
                .isEqualTo("c");
        assertThat(list(Scan.of(MEMORY))).hasSize(1);
    }

    @Test
    void aBadValueFailsAPreparedProgramOnlyIfItsStepRuns() {
        Prepared putIfThere = steps(steps -> steps.when(
                        steps.get(MEMORY, with("id", arg(0))).found(),
                        () -> steps.put(MEMORY, with("id", arg(0)).and("count", arg(1)))))
                .prepare();
        run(steps -> steps.put(MEMORY, row("there", 1)));
        await(db.runAsync(putIfThere, Arguments.of("there").add(2)));

        await(db.runAsync(putIfThere, Arguments.of("absent", "no number")));
        assertFails(db.runAsync(putIfThere, Arguments.of("there", "no number")), ErrorCode.WRONG_TYPE, "count");
        assertThat(count(MEMORY, "there")).isEqualTo(2);
    }

    private void runOneShot(RandomPrograms programs) {
        RandomPrograms.Call call = programs.next();
        if (programs.oneIn(4)) {
            Prepared program = Prepared.of(call.program());
            runOneShot(call, program, Arguments.of(call.arguments()));
            // From its second call on, keys and rows are built ahead, as far as the size of the arguments allows.
            runOneShot(call, program, Arguments.of(call.arguments()).add(new byte[programs.oneIn(3) ? 10 : 500]));
        } else {
            runOneShot(call, Prepared.once(call.program()), Arguments.of(call.arguments()));
        }
    }

    private void runOneShot(RandomPrograms.Call call, Prepared program, Arguments arguments) {
        Model after = model.copy();
        if (matches(
                after,
                call,
                program.mayWrite()
                        ? db.runAsync(program, arguments)
                        : db.reads().runAsync(program, arguments))) {
            model = after;
        }
    }

    private void runInteractive(RandomPrograms programs) {
        OpenTransaction open = begin();
        Model after = model.copy();
        boolean going;
        do {
            RandomPrograms.Call call = programs.next();
            going = matches(
                    after, call, open.tx().runAsync(Prepared.once(call.program()), Arguments.of(call.arguments())));
        } while (going && !programs.oneIn(3));
        if (going && !programs.oneIn(6)) {
            await(open.commit());
            model = after;
        } else {
            assertThatThrownBy(() -> await(open.abort(new IllegalStateException("given up"))))
                    .isInstanceOf(RuntimeException.class);
        }
    }

    /** Checks the answer against the model's, and returns whether the program succeeded. */
    private boolean matches(Model changed, RandomPrograms.Call call, CompletableFuture<Result> answer) {
        List<Model.Answer> expected;
        try {
            expected = changed.run(call.program(), call.arguments());
        } catch (Failure failure) {
            failuresSeen.add(failure.code());
            assertFails(answer, failure.code());
            return false;
        }
        Result result = await(answer);
        assertThat(result.steps().stream()
                        .map(step -> decode(result, step, call.program()))
                        .toList())
                .as(call::toString)
                .isEqualTo(expected);
        return true;
    }

    private static Model.Answer decode(Result result, StepResult step, Program program) {
        return switch (step) {
            case StepResult.Tally tally -> new Model.Answer(step.step(), List.of(), tally.count(), false);
            case StepResult.Count count -> new Model.Answer(step.step(), List.of(), count.count(), false);
            case StepResult.OneRow one ->
                new Model.Answer(
                        step.step(),
                        maps(Stream.ofNullable(one.row()).map(row -> result.toRow(one.tableId(), row))),
                        0,
                        false);
            case StepResult.Rows page -> {
                Step.Scan scan = (Step.Scan) program.allSteps().get(step.step());
                List<Map<String, Value>> rows =
                        maps(page.rows().stream().map(row -> result.toRow(page.tableId(), row)));
                yield new Model.Answer(
                        step.step(), scan.limit() == Limits.SCAN_ROWS ? inKeyOrder(rows) : rows, 0, page.more());
            }
        };
    }

    private void assertTableMatches(String table) {
        assertThat(inKeyOrder(maps(list(Scan.of(table).limit(4)).stream())))
                .isEqualTo(model.rows(table, RandomPrograms.KEY));
        for (IndexDefinition index : RandomPrograms.INDEXES) {
            assertThat(maps(list(Scan.of(table).index(index.name()).limit(3)).stream()))
                    .isEqualTo(model.rows(table, RandomPrograms.order(index.name())));
        }
    }

    /** For the whole of a hashed table, which comes in an order of its own. */
    private static List<Map<String, Value>> inKeyOrder(List<Map<String, Value>> rows) {
        return rows.stream().sorted(Model.byColumns(RandomPrograms.KEY)).toList();
    }

    private static List<Map<String, Value>> maps(Stream<Row> rows) {
        return rows.map(row -> RandomPrograms.COLUMNS.stream().collect(Collectors.toMap(column -> column, row::value)))
                .toList();
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.DOUBLE;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Corners of one run of a program. */
class RunsTest extends EngineScenario {
    private static final Expression NULL = value(Value.NULL);

    private static Prepared follow(String first, String second) {
        return steps(steps -> steps.get(
                        second, with("id", steps.get(first, with("id", arg(0))).column("next"))))
                .prepare();
    }

    @Test
    void twoProgramsOfOneTransactionEachFollowAReference() {
        TableBuilder wide = memoryTable("wide").key("id", STRING);
        for (int i = 0; i < 8; i++) {
            wide.column("c" + i, STRING);
        }
        create(wide.column("next", STRING));
        create(memoryTable("narrow").key("id", STRING).column("next", STRING));
        create(memoryTable("texts").key("id", STRING).column("text", STRING));
        run(steps -> {
            steps.put("wide", id("x").and("next", "y"));
            steps.put("narrow", id("x").and("next", "y"));
            steps.put("texts", id("y").and("text", "a line of plain text. ".repeat(60)));
        });
        Prepared first = follow("wide", "texts");
        Prepared second = follow("narrow", "texts");

        for (int round = 0; round < 3; round++) {
            await(allOf(many(
                    32,
                    number -> db.transactAsync(tx -> tx.runAsync(first, Arguments.of("x"))
                            .thenCompose(_ -> tx.runAsync(second, Arguments.of("x")))
                            .thenApply(_ -> tx.add(MEMORY, id(numbered(number)), "count", 1))))));
        }

        assertThat(list(Scan.of(MEMORY))).hasSize(32).allMatch(row -> row.getLong("count") == 3);
    }

    private boolean holds(Condition condition) {
        run(steps ->
                steps.when(condition, () -> steps.put(MEMORY, row("held", 1)), () -> steps.delete(MEMORY, id("held"))));
        return count(MEMORY, "held") == 1;
    }

    @Test
    void twoNullsJoinToAnEmptyValueOfEitherType() {
        create(memoryTable("both").key("id", STRING).column("text", STRING).column("data", BYTES));
        Expression empty = concat(NULL, NULL);
        Expression oneByte = value(Value.of(new byte[] {7}));

        run(steps -> steps.put("both", with("id", empty).and("text", empty).and("data", empty)));

        Row row = list(Scan.of("both")).getFirst();
        assertThat(row.getString("id")).isEmpty();
        assertThat(row.getString("text")).isEmpty();
        assertThat(row.getBytes("data")).isEmpty();
        assertThat(holds(equal(empty, NULL))).isFalse();
        assertThat(holds(equal(empty, value("")))).isTrue();
        assertThat(holds(equal(value(Value.of(new byte[0])), empty))).isTrue();
        assertThat(holds(equal(concat(empty, oneByte), oneByte))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "9007199254740993, GT, 9007199254740992",
        "9007199254740992, EQ, 9007199254740992",
        "9007199254740995, LT, 9007199254740996",
        "-9007199254740993, LT, -9007199254740992",
        "9223372036854775807, LT, 9223372036854775808",
        "0, EQ, -0.0"
    })
    void anInt64IsComparedWithADoubleExactly(long whole, Condition.Relation relation, double fraction) {
        assertThat(holds(compare(value(whole), relation, value(fraction)))).isTrue();
        assertThat(holds(equal(value(fraction), value(whole)))).isEqualTo(relation == Condition.Relation.EQ);
    }

    @Test
    void anExpectedInt64IsComparedWithADoubleExactly() {
        create(memoryTable("amounts").key("id", STRING).column("amount", DOUBLE));
        run(steps -> steps.put("amounts", id("a").and("amount", 0x1p53)));

        run(steps -> steps.get("amounts", id("a")).expect(with("amount", 1L << 53)));

        assertFails(
                db.runAsync(steps(steps -> steps.get("amounts", id("a")).expect(with("amount", (1L << 53) + 1)))),
                ErrorCode.CONDITION_FAILED);
    }

    @Test
    void aCallThatWritesNoDiskRowReadsPastALockWhateverItsProgramDidBefore() {
        Prepared admit = steps(steps -> {
                    steps.get(MEMORY, id("settings"));
                    steps.get(DISK, with("id", arg(0)));
                    steps.put(MEMORY, id("connection"));
                    steps.when(equal(arg(0), value("audited")), () -> steps.put(DISK, id("audit")));
                })
                .prepare();
        await(db.runAsync(admit, Arguments.of("audited")));
        OpenTransaction holder = begin();
        await(holder.tx().getForUpdateAsync(MEMORY, id("settings")));
        cluster.runFor(2 * MILLISECOND);

        CompletableFuture<Result> plain = db.runAsync(admit, Arguments.of("plain"));
        cluster.runFor(200 * MILLISECOND);

        assertThat(plain).isCompleted();
        await(holder.commit());
        assertNothingIsLocked();
    }

    @Test
    void aRunStepsOverOnlySoManyRowsThatWereJustDeleted() {
        load(5000, (steps, number) -> steps.put(DISK, id(numbered(number))).quiet());
        Twinlog once = connectWithoutRetries();
        Steps scans = steps(steps ->
                many(1000, _ -> steps.scan(Scan.of(DISK).limit(1)).quiet()));
        run(steps -> steps.deletePrefix(DISK, Columns.NONE));

        assertFails(once.runAsync(scans), ErrorCode.OVERLOADED, "just deleted");

        await(db.runAsync(scans));
    }
}

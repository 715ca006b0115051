package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each error names its cause, and undoes the writes that came before it. */
class BadRequestTest extends EngineScenario {
    private static final byte[] MEBIBYTE = new byte[1 << 20];

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void wrongNamesAndTypes(String table) {
        create(memoryTable("pairs").key("a", STRING).key("b", INT64).unordered());

        assertRefused(table, steps -> steps.get("nowhere", id("a")), ErrorCode.NO_SUCH_TABLE, "nowhere");
        assertRefused(
                table, steps -> steps.put(table, id("a").and("colour", 1)), ErrorCode.NO_SUCH_COLUMN, "colour", table);
        assertRefused(table, steps -> steps.scan(Scan.of(table).index("by_age")), ErrorCode.NO_SUCH_INDEX, "by_age");
        assertRefused(
                table,
                steps -> steps.put(table, id("a").and("count", "x")),
                ErrorCode.WRONG_TYPE,
                "count",
                "int64",
                "string");
        assertRefused(table, steps -> steps.get(table, with("id", Value.NULL)), ErrorCode.WRONG_TYPE, "id", "null");
        assertRefused(table, steps -> steps.put(table, with("count", 1)), ErrorCode.BAD_REQUEST, "needs column id");
        assertRefused(
                table,
                steps -> steps.delete(table, row("a", 1)),
                ErrorCode.BAD_REQUEST,
                "count",
                "not part of the key");
        assertRefused(table, steps -> steps.get(table, with("id", arg(3))), ErrorCode.BAD_REQUEST, "argument 3");
        assertRefused(
                table,
                steps -> steps.get(table, with("id", new Expression.ColumnOf(9, "id"))),
                ErrorCode.BAD_REQUEST,
                "step 9");
        assertRefused(table, steps -> steps.scan(Scan.of(table).limit(0)), ErrorCode.BAD_REQUEST, "limit");
        assertRefused(
                table, steps -> steps.scan(Scan.of("pairs").prefix(with("b", 1))), ErrorCode.BAD_REQUEST, "leading");
        assertRefused(
                table, steps -> steps.scan(Scan.of("pairs").from(with("a", "x"))), ErrorCode.BAD_REQUEST, "ordered");
        assertRefused(table, steps -> steps.put(DISK, id("a")).lease(value("x")), ErrorCode.BAD_REQUEST, "lease");
        assertRefused(table, steps -> steps.put(MEMORY, id("a")).lease(value(7)), ErrorCode.WRONG_TYPE, "lease");
        assertRefused(
                table,
                steps -> steps.put(MEMORY, id("a")).lease(value(Value.of(new byte[0]))),
                ErrorCode.BAD_REQUEST,
                "malformed");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void conditionsAndArithmetic(String table) {
        run(steps -> steps.put(table, row("full", Long.MAX_VALUE)));

        assertRefused(table, steps -> steps.insert(table, id("full")), ErrorCode.ROW_EXISTS, "\"full\"", table);
        assertRefused(
                table,
                steps -> steps.get(table, id("none")).expect(Columns.NONE),
                ErrorCode.CONDITION_FAILED,
                "does not exist");
        assertRefused(
                table,
                steps -> steps.delete(table, id("full")).expect(with("count", 1)),
                ErrorCode.CONDITION_FAILED,
                "count");
        assertRefused(table, steps -> steps.abort("my own reason"), ErrorCode.ABORTED, "my own reason");
        assertRefused(table, steps -> steps.add(table, id("full"), "count", value(1)), ErrorCode.BAD_REQUEST, "int64");
        assertRefused(table, steps -> steps.add(table, id("full"), "count", value("x")), ErrorCode.WRONG_TYPE, "add");
        assertRefused(table, steps -> steps.abort(concat(value("x"), value(1))), ErrorCode.WRONG_TYPE, "join");
        assertRefused(
                table, steps -> steps.when(equal(value("x"), value(1)), () -> {}), ErrorCode.WRONG_TYPE, "compare");
        assertFails(increment(db.inEpoch(7), "full", table), ErrorCode.WRONG_EPOCH, "7");
        assertThat(count(table, "full")).isEqualTo(Long.MAX_VALUE);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void sizesOfKeysAndRows(String table) {
        String nuls = "\0".repeat(Limits.KEY_BYTES / 2 - 2);
        run(steps -> steps.put(table, row(nuls, 1).and("data", MEBIBYTE)));
        assertThat(count(table, nuls)).isOne();

        assertRefused(table, steps -> steps.get(table, id(nuls + "\0")), ErrorCode.TOO_LARGE, "bytes in a key", "8192");
        assertRefused(
                table,
                steps -> steps.put(table, id("a").and("data", new byte[Limits.ROW_BYTES])),
                ErrorCode.TOO_LARGE,
                "bytes in a row");
        assertRefused(table, steps -> steps.abort("x".repeat(Limits.REASON_LENGTH + 1)), ErrorCode.TOO_LARGE, "reason");
    }

    @Test
    void aKeyIsRefusedAtItsFirstOversizeColumn() {
        TableBuilder wide = memoryTable("wide");
        Columns key = Columns.NONE;
        for (int column = 0; column < Limits.KEY_COLUMNS; column++) {
            wide.key("c" + column, BYTES);
            key = key.and("c" + column, arg(0));
        }
        create(wide);
        Steps get = new Steps();
        get.get("wide", key);

        // Built whole, the key would be sixteen times the argument, and twice that with its NULs escaped.
        assertFails(
                db.runAsync(get.prepare(), Arguments.none().add(MEBIBYTE)),
                ErrorCode.TOO_LARGE,
                "10485",
                "bytes in a key");
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void amountsReadAndWritten(String table) {
        create(counters(table.equals(DISK) ? diskTable("many") : memoryTable("many")));
        load(Limits.WRITES + 1, (steps, number) -> steps.put("many", id(numbered(number))));
        run(steps -> steps.put(table, id("large").and("data", MEBIBYTE)));

        assertRefused(
                table,
                steps -> steps.deletePrefix("many", Columns.NONE),
                ErrorCode.TOO_LARGE,
                "rows and index entries written");
        assertRefused(
                table,
                times(11, steps -> steps.scan(Scan.of("many").limit(10_000)).quiet()),
                ErrorCode.TOO_LARGE,
                "rows read");
        assertRefused(
                table, times(33, steps -> steps.get(table, id("large")).quiet()), ErrorCode.TOO_LARGE, "bytes read");
        assertRefused(
                table, times(17, steps -> steps.get(table, id("large"))), ErrorCode.TOO_LARGE, "bytes of results");
        assertRefused(
                table,
                times(9, steps -> steps.update(table, row("large", 1)).quiet()),
                ErrorCode.TOO_LARGE,
                "bytes of old and new rows");
        assertThat(list(Scan.of("many").limit(10_000))).hasSize(Limits.WRITES + 1);
    }

    @Test
    void valuesComputedAndCompared() {
        run(steps -> steps.put(MEMORY, id("large").and("data", new byte[500_000])));
        Expression data = new Expression.ColumnOf(1, "data");
        Consumer<Steps> get = steps -> steps.get(MEMORY, id("large")).quiet();

        assertRefused(
                MEMORY,
                get.andThen(times(80, steps -> steps.when(equal(concat(data, data), value(Value.NULL)), () -> {}))),
                ErrorCode.TOO_LARGE,
                "values");
        assertRefused(
                MEMORY,
                get.andThen(times(1000, steps -> steps.when(equal(data, data), () -> {}))),
                ErrorCode.TOO_LARGE,
                "compared");
        assertRefused(
                MEMORY,
                get.andThen(steps -> steps.abort(concat(data, concat(data, data)))),
                ErrorCode.TOO_LARGE,
                "joined value");
    }

    @ParameterizedTest
    @ValueSource(strings = {DISK, "unordered"})
    void aTransactionsOwnRowsCountAsReadToo(String table) {
        create(counters(memoryTable("unordered").unordered()));
        Consumer<Steps> puts = steps ->
                many(2000, number -> steps.put(table, id(numbered(number))).quiet());
        int limit = table.equals(DISK) ? 2000 : 1;

        assertRefused(
                DISK,
                puts.andThen(times(
                        2000, steps -> steps.scan(Scan.of(table).limit(limit)).quiet())),
                ErrorCode.TOO_LARGE,
                "rows read");
    }

    @Test
    void locksOfOneTransaction() {
        Prepared gets = steps(steps -> many(
                        1000,
                        number -> steps.get(MEMORY, with("id", concat(arg(0), value(numbered(number)))))
                                .quiet()))
                .prepare();

        OpenTransaction shortKeys = begin();
        many(100, part -> await(shortKeys.tx().runAsync(gets, Arguments.of("p" + part))));
        assertFails(shortKeys.tx().getAsync(MEMORY, id("last")), ErrorCode.TOO_LARGE, "locks in a transaction");

        OpenTransaction longKeys = begin();
        assertFails(
                allOf(many(10, part -> longKeys.tx().runAsync(gets, Arguments.of(part + "x".repeat(8000))))),
                ErrorCode.TOO_LARGE,
                "bytes of locks");

        assertRefused(
                DISK,
                steps -> many(
                        1001,
                        number -> steps.scan(
                                Scan.of(MEMORY).from(id(numbered(number))).to(id(numbered(number + 1))))),
                ErrorCode.TOO_LARGE,
                "ranges locked");
    }

    @Test
    void definitions() {
        assertFails(define(memoryTable(MEMORY).key("other", STRING)), ErrorCode.ALREADY_DEFINED, MEMORY);
        assertFails(define(memoryTable("a b").key("id", STRING)), ErrorCode.BAD_REQUEST, "a b");
        assertFails(define(memoryTable("t").column("id", STRING)), ErrorCode.BAD_REQUEST, "key");
        assertFails(
                define(memoryTable("t").key("id", STRING).column("id", BOOL)), ErrorCode.BAD_REQUEST, "two columns");
        assertFails(define(diskTable("t").key("id", STRING).unordered()), ErrorCode.BAD_REQUEST, "ordered");
        assertFails(define(diskTable("t".repeat(129)).key("id", STRING)), ErrorCode.TOO_LARGE, "name");
        assertFails(db.tables().dropAsync("t"), ErrorCode.NO_SUCH_TABLE, "\"t\"");
        assertFails(db.tables().dropIndexAsync(DISK, "i"), ErrorCode.NO_SUCH_INDEX, "\"i\"");
        assertFails(
                db.tables().createIndexAsync(DISK, new IndexDefinition("i", List.of("age"), false)),
                ErrorCode.NO_SUCH_COLUMN,
                "age");
        assertFails(db.leases().grantAsync(Duration.ofMillis(199)), ErrorCode.BAD_REQUEST, "ttlMs", "200");
        many(
                Limits.INDEXES_PER_TABLE,
                number -> await(
                        db.tables().startIndexAsync(DISK, new IndexDefinition("i" + number, List.of("count"), false))));
        assertFails(
                db.tables().startIndexAsync(DISK, new IndexDefinition("more", List.of("count"), false)),
                ErrorCode.TOO_LARGE,
                "indexes");

        assertThat(await(db.tables().schemaAsync()).tables())
                .extracting(Table::name)
                .containsExactly(MEMORY, DISK);
    }

    private CompletableFuture<Version> define(TableBuilder table) {
        return db.tables().createAsync(table.build());
    }

    private static Consumer<Steps> times(int count, Consumer<Steps> writer) {
        return steps -> IntStream.range(0, count).forEach(_ -> writer.accept(steps));
    }

    /** The bad steps follow a good write, which is step 0. */
    private void assertRefused(String table, Consumer<Steps> bad, ErrorCode code, String... words) {
        Steps steps = new Steps();
        steps.put(table, row("witness", 1));
        bad.accept(steps);
        assertFails(db.runAsync(steps), code, words);
        assertThat(count(table, "witness")).isZero();
        assertNothingIsLocked();
    }
}

package io.twinlog.server.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProgramReaderTest {
    private static Failure failureOf(String steps) {
        return catchThrowableOfType(Failure.class, () -> Samples.read(steps));
    }

    private static String put(String row) {
        return "[{\"op\": \"put\", \"table\": \"t\", \"row\": " + row + "}]";
    }

    @Test
    void valuesTakeTheTypesOfTheirColumns() {
        var parsed = Samples.read(put("""
                {"id": "\\u0000\\ud83d\\ude00", "raw": "AAE=", "n": -9223372036854775808, "x": 3, "on": null}"""));
        assertThat(parsed.arguments())
                .containsExactly(
                        Value.of("\0😀"),
                        Value.of(new byte[] {0, 1}),
                        Value.of(Long.MIN_VALUE),
                        Value.of(3.0),
                        Value.NULL);
    }

    @Test
    void transactionsThatDifferOnlyInValuesAreOneProgram() {
        assertThat(Samples.read(put("{\"id\": \"a\", \"n\": 1}")).program())
                .isEqualTo(Samples.read(put("{\"id\": \"b\", \"n\": 2}")).program());
    }

    @Test
    void aLiteralInAComparisonTakesTheTypeOfTheOtherSide() {
        assertThat(Samples.read(Samples.EVERY_STEP).arguments().get(2)).isEqualTo(Value.of(new byte[] {0, 1}));
    }

    @Test
    void addReadsItsOwnRowWhateverBranchesComeBefore() {
        List<Step> steps = Samples.read(Samples.EVERY_STEP).program().allSteps();
        Step.Row add = (Step.Row) steps.get(9);
        assertThat(add.operation()).isEqualTo(Step.RowOperation.UPSERT);
        assertThat(((Expression.Sum) add.values().get("n")).left()).isEqualTo(new Expression.ColumnOf(9, "n"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"id": 5}                    | WRONG_TYPE     | steps[0].row.id: expected a string, found 5
            {"id": {"a": 1}}             | WRONG_TYPE     | steps[0].row.id: expected a string, found an object
            {"n": 1.5}                   | WRONG_TYPE     | steps[0].row.n: expected an int64
            {"n": "1"}                   | WRONG_TYPE     | steps[0].row.n: expected an int64
            {"n": 9223372036854775808}   | WRONG_TYPE     | steps[0].row.n: expected an int64, from
            {"x": 1e999}                 | WRONG_TYPE     | steps[0].row.x: expected a number in the range
            {"on": 1}                    | WRONG_TYPE     | steps[0].row.on: expected a bool
            {"raw": "a b"}               | WRONG_TYPE     | steps[0].row.raw: expected bytes
            {"id": "\\ud83d"}            | BAD_REQUEST    | steps[0].row.id: the string holds half
            {"id": "\\ude00\\ud83d"}     | BAD_REQUEST    | steps[0].row.id: the string holds half
            {"id": "a", "id": "b"}       | BAD_REQUEST    | Duplicate
            {"nope": 1}                  | NO_SUCH_COLUMN | steps[0].row.nope: table t has no column
            {"id": {"ref": "old.id"}}    | BAD_REQUEST    | steps[0].row.id.ref: no earlier step is named "old"
            {"n": {"sum": [1]}}          | BAD_REQUEST    | steps[0].row.n.sum: expected two values
            {}, "leas": "1.1"            | BAD_REQUEST    | steps[0]: unknown field "leas"
            {}, "lease": "x"             | BAD_REQUEST    | steps[0].lease: "x" is not
            {}, "expect": null           | BAD_REQUEST    | steps[0].expect: expected an object, found null
            {"id": "a",}                 | BAD_REQUEST    | bad JSON at column
            """)
    void badRowsAreNamed(String row, ErrorCode code, String message) {
        Failure failure = failureOf(put(row));
        assertThat(failure).hasMessageContaining(message);
        assertThat(failure.code()).isEqualTo(code);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"op": "GET"}                                                     | steps[0].op: expected one of get,
            {"op": "get", "table": "u", "key": {}}                            | steps[0].table: there is no table "u"
            {"op": "get", "table": "t"}                                       | steps[0]: the field "key" is missing
            {"op": "delete", "table": "t", "key": {"id": "a", "n": 1}}        | steps[0].key.n: not in the key
            {"op": "update", "table": "t", "key": {}, "set": {"id": "b"}}     | steps[0].set.id: a column of the key
            {"op": "scan", "table": "t", "limit": 0}                          | steps[0].limit: expected an integer
            {"op": "if", "condition": {}}                                     | steps[0].condition: expected exactly
            {"op": "if", "condition": {"any": []}, "else": [7]}               | steps[0].else[0]: expected an object
            """)
    void badStepsAreNamed(String step, String message) {
        assertThat(failureOf("[" + step + "]")).hasMessageStartingWith(message);
    }

    @Test
    void sizesAreBounded() {
        String get = "{\"op\": \"get\", \"table\": \"t\", \"key\": {\"id\": \"a\"}}";
        assertThat(Samples.read(Collections.nCopies(Limits.STEPS, get).toString())
                        .program()
                        .steps())
                .hasSize(Limits.STEPS);
        assertThat(List.of(
                        Collections.nCopies(Limits.STEPS + 1, get).toString(),
                        "[".repeat(100_000),
                        Collections.nCopies(Json.TOKENS, "[]").toString()))
                .allSatisfy(steps -> assertThat(failureOf(steps).code()).isEqualTo(ErrorCode.TOO_LARGE));
    }

    @Test
    void onlyOneValueInValidUtf8IsTaken() {
        byte[] overlongNul = {'"', (byte) 0xC0, (byte) 0x80, '"'};
        assertThat(catchThrowableOfType(Failure.class, () -> Json.parse(overlongNul)))
                .hasMessageContaining("UTF-8");
        assertThat(catchThrowableOfType(Failure.class, () -> Json.parse("{} {}")))
                .hasMessageContaining("more follows");
        assertThat(catchThrowableOfType(Failure.class, () -> Json.parse(" "))).hasMessageContaining("found nothing");
    }

    @Test
    void theNullsThatGeneratedClientsSendMeanNothing() {
        String plain = """
                [{"op": "get", "table": "t", "key": {"id": "a"}, "name": "a" %s},
                 {"op": "if", "condition": {"found": "a" %s} %s}]""";
        String nulls = ", \"lease\": null, \"then\": null, \"else\": null, \"reason\": null";

        assertThat(Samples.read(plain.formatted(nulls, ", \"all\": null, \"eq\": null", nulls)))
                .usingRecursiveComparison()
                .ignoringFields("literals.place")
                .isEqualTo(Samples.read(plain.formatted("", "", "")));
    }
}

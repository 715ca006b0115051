package io.twinlog.server.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Scan;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultWriterTest {
    @Test
    void resultsHaveTheShapeOfTheSteps() {
        byte[] others = Values.encode(
                List.of(Value.of(new byte[] {0, 1}), Value.of(Long.MAX_VALUE), Value.of(Double.NaN), Value.NULL));
        StoredRow row = new StoredRow(
                Keys.encode(List.of(Value.of("a"))),
                new ByteSink().writeVarLong(7).writeRaw(others).toByteArray());
        List<StepResult> results = List.of(
                new StepResult.OneRow(0, 8, row),
                new StepResult.OneRow(2, 8, null),
                new StepResult.Count(3, 4),
                new StepResult.Rows(10, 8, List.of(row), true));

        String written = Json.text(ResultWriter.transaction(
                Samples.read(Samples.EVERY_STEP).program(),
                new Version(3, 9),
                results,
                _ -> Samples.TABLE,
                _ -> Samples.TABLE,
                (_, index) -> Scan.Origin.of(Samples.TABLE, -2, index, 3)));

        assertThat(Json.parse(written).node())
                .isEqualTo(Json.parse("""
                {"epoch": 3, "version": "3.9", "results": [
                  {"row": ROW, "lease": "3.7"},
                  {"then": [{"row": null}, {"deleted": 4}], "else": [null]},
                  null, null, null, null, null,
                  {"rows": [ROW], "more": true, "next": {"id": "a", "$of": "8@3/ORDER/fffffffffffffffe"}}]}""".replace(
                                        "ORDER",
                                        ""
                                                + Scan.Origin.of(Samples.TABLE, 0, null, 3)
                                                        .order())
                                .replace("ROW", """
                {"raw": "AAE=", "id": "a", "n": 9223372036854775807, "x": "NaN", "on": null}"""))
                        .node());
    }
}

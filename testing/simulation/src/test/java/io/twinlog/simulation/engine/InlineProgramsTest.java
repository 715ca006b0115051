package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Programs that are sent whole share a plan if they differ only in their literals. No caller may be able to tell. */
class InlineProgramsTest extends EngineScenario {
    @Test
    void aLiteralOfTheWrongTypeFailsEvenOnABranchThatIsNotTaken() {
        await(db.runAsync(putIfThere("absent", Value.of(1))));

        assertFails(db.runAsync(putIfThere("absent", Value.of("one"))), ErrorCode.WRONG_TYPE, "count");
    }

    @Test
    void aLiteralNeverStandsInForAnArgumentThatWasNotGiven() {
        Prepared put = Prepared.once(steps(steps -> steps.put(MEMORY, id("a").and("count", arg(1))))
                .toProgram());
        await(db.runAsync(put, Arguments.none().add(0).add(7)));

        assertFails(db.runAsync(put, Arguments.none().add(0)), ErrorCode.BAD_REQUEST, "argument 1");
        assertThat(count(MEMORY, "a")).isEqualTo(7);
    }

    @Test
    void aPlanEndsWithItsTableEvenForACallThatWaits() {
        run(steps -> steps.put(MEMORY, row("a", 1)));
        hangFlushes(600 * MILLISECOND);
        var dropped = db.tables().dropAsync(MEMORY);
        assertWaits(dropped);
        CompletableFuture<Result> waiting = db.runAsync(steps(steps -> steps.put(MEMORY, row("b", 2))));
        assertWaits(waiting);

        await(dropped);

        assertFails(waiting, ErrorCode.NO_SUCH_TABLE, MEMORY);
        create(memoryTable(MEMORY).key("count", INT64).column("id", STRING).unordered());
        run(steps -> steps.put(MEMORY, row("c", 3)));
        assertThat(await(db.reads().getAsync(MEMORY, with("count", 3)))).isPresent();
        assertThat(list(Scan.of(MEMORY))).hasSize(1);
    }

    @Test
    void thereMayBeMoreShapesThanPlans() {
        load(300, (steps, number) -> steps.put(MEMORY, id(numbered(number))));

        for (int number = 0; number < 1_000; number++) {
            int limit = 1 + number % 300;
            assertThat(await(db.reads().scanAsync(Scan.of(MEMORY).limit(limit))).rows())
                    .hasSize(limit);
        }
    }

    private static Steps putIfThere(String id, Value count) {
        return steps(steps ->
                steps.when(steps.get(MEMORY, id(id)).found(), () -> steps.put(MEMORY, id(id).and("count", count))));
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls that are sent together run from their frame. One that needs more must neither be lost nor disturb its neighbours. */
class PlainCallsTest extends EngineScenario {
    private static final int CALLS = 3_000;

    /** A node samples every call for {@code top} until it has had many, and a sampled call is not plain. */
    private static final int EARLIER_CALLS = 10_000;

    private enum Turn {
        COMMITS,
        ABORTS,
        MISSES,
        IS_LARGE,
        WRITES_DISK,
        HAS_A_WRONG_TYPE
    }

    /** Its arguments are a turn, an id and data. */
    private final Prepared program = steps(steps -> {
                steps.add(MEMORY, id("total"), "count", value(1)).quiet();
                steps.when(equal(arg(0), value(Turn.ABORTS.name())), () -> steps.abort("it was asked to"));
                steps.when(equal(arg(0), value(Turn.MISSES.name())), () -> steps.get(DISK, with("id", arg(1))));
                steps.when(equal(arg(0), value(Turn.WRITES_DISK.name())), () -> steps.put(DISK, with("id", arg(1))));
                steps.put(MEMORY, with("id", arg(1)).and("count", 1).and("data", arg(2)));
                steps.get(MEMORY, with("id", arg(1)));
            })
            .prepare();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachRunsOnceWhateverItsNeighboursMeet(boolean failsOver) {
        await(allOf(many(
                EARLIER_CALLS,
                _ -> db.runAsync(program, Arguments.of("", "earlier").add(new byte[0])))));
        SplittableRandom random = new SplittableRandom(7);
        List<Turn> turns = many(
                CALLS,
                _ -> random.nextInt(40) > 0 ? Turn.COMMITS : Turn.values()[random.nextInt(Turn.values().length)]);
        List<CompletableFuture<Result>> calls = new ArrayList<>();
        for (int number = 0; number < CALLS; number++) {
            calls.add(db.runAsync(program, argumentsOf(turns.get(number), number)));
        }
        if (failsOver) {
            await(calls.get(CALLS / 3).handle((_, _) -> true));
            failOver();
        }

        List<String> committed = new ArrayList<>(List.of("total", "earlier"));
        for (int number = 0; number < CALLS; number++) {
            switch (turns.get(number)) {
                case ABORTS -> assertFails(calls.get(number), ErrorCode.ABORTED, "asked");
                case HAS_A_WRONG_TYPE -> assertFails(calls.get(number), ErrorCode.WRONG_TYPE, "data");
                default -> {
                    await(calls.get(number));
                    committed.add(numbered(number));
                }
            }
        }
        assertThat(ids(Scan.of(MEMORY))).containsExactlyInAnyOrderElementsOf(committed);
        assertThat(count(MEMORY, "total")).isEqualTo(EARLIER_CALLS + committed.size() - 2);
    }

    private static Arguments argumentsOf(Turn turn, int number) {
        Arguments arguments = Arguments.of(turn.name(), numbered(number));
        return turn == Turn.HAS_A_WRONG_TYPE
                ? arguments.add(true)
                : arguments.add(new byte[turn == Turn.IS_LARGE ? 50_000 : 20]);
    }
}

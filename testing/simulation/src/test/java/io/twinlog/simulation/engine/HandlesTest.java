package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a caller holds on to means what it meant when it was made, or is refused. */
class HandlesTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHandleFromBeforeAReadIsRefusedAndNothingIsApplied(boolean underLocks) {
        run(steps -> {
            steps.put(DISK, row("inbox", 1));
            steps.put(DISK, row("status", 2));
        });
        var moved = db.transactAsync(tx -> {
            if (underLocks) {
                tx.takeLocks();
            }
            RowStep taken = tx.delete(DISK, id("inbox"));
            return tx.getAsync(MEMORY, id("settings")).thenApply(_ -> {
                tx.put(DISK, row("status", 3));
                return tx.put(DISK, id("archive").and("count", taken.column("count")));
            });
        });

        assertFails(moved, ErrorCode.BAD_REQUEST, "handle");
        assertThat(ids(Scan.of(DISK))).containsExactly("inbox", "status");
        assertThat(count(DISK, "status")).isEqualTo(2);
    }

    @Test
    void aHandleServesTheWritesThatTravelWithIt() {
        run(steps -> steps.put(DISK, row("inbox", 7)));
        await(db.transactAsync(tx -> tx.getAsync(MEMORY, id("settings")).thenApply(_ -> {
            RowStep taken = tx.delete(DISK, id("inbox"));
            return tx.put(DISK, id("archive").and("count", taken.column("count")));
        })));
        assertThat(count(DISK, "archive")).isEqualTo(7);
    }

    @Test
    void aHandleOfOtherStepsIsRefusedWhereverItIsUsed() {
        RowStep foreign = new Steps().get(MEMORY, id("a"));
        RangeStep foreignScan = new Steps().scan(Scan.of(MEMORY));
        Expression value = Terms.sum(value(1), foreign.column("count"));
        List<Consumer<Steps>> uses = List.of(
                steps -> steps.put(MEMORY, id("c").and("count", value)),
                steps -> steps.get(MEMORY, id("c")).expect(with("count", value)),
                steps -> steps.put(MEMORY, id("c")).lease(foreign.column("data")),
                steps -> steps.count(Scan.of(MEMORY).from(with("id", foreign.column("id")))),
                steps -> steps.deletePrefix(MEMORY, with("id", foreign.column("id"))),
                steps -> steps.when(Terms.any(foreign.missing()), () -> {}),
                steps -> steps.when(foreignScan.found(), () -> {}),
                steps -> steps.when(Terms.all(), () -> steps.abort(value)));
        for (Consumer<Steps> use : uses) {
            Steps steps = steps(first -> first.get(MEMORY, id("b")));
            use.accept(steps);
            assertThatThrownBy(steps::prepare).hasMessageContaining("handle");
        }
    }

    @Test
    void aResultRefusesTheHandleOfAnotherProgram() {
        run(steps -> steps.put(MEMORY, row("b", 2)));
        Steps other = new Steps();
        RowStep ofA = other.get(MEMORY, id("a"));
        RangeStep ofDisk = other.scan(Scan.of(DISK));
        await(db.runAsync(other));
        Result result = run(steps -> {
            steps.get(MEMORY, id("b"));
            steps.scan(Scan.of(MEMORY));
        });

        assertThatThrownBy(() -> result.row(ofA)).hasMessageContaining("another program");
        assertThatThrownBy(() -> result.page(ofDisk)).hasMessageContaining("another program");
    }

    @Test
    void aValueKeepsTheBytesThatItWasGiven() {
        byte[] reused = new byte[1];
        run(steps -> {
            for (reused[0] = 1; reused[0] <= 2; reused[0]++) {
                steps.put(MEMORY, id("of " + reused[0]).and("data", Value.of(reused)));
                steps.put(MEMORY, id("new " + reused[0]).and("data", new Value.Bytes(reused)));
            }
        });
        assertThat(list(Scan.of(MEMORY)))
                .map(row -> (int) row.getBytes("data")[0])
                .containsExactly(1, 2, 1, 2);
    }
}

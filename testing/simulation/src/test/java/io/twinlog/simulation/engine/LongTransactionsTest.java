package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LongTransactionsTest extends EngineScenario {
    private static final int TRANSACTIONS = 500;

    @Test
    void manyTransactionsThatAreLongAndDoNotConflictSeldomRunTwice() {
        Prepared reads = steps(steps -> many(
                        300, number -> steps.get(MEMORY, id(numbered(number))).quiet()))
                .prepare();
        int[] runs = {0};

        await(allOf(many(
                TRANSACTIONS,
                number -> db.transactAsync(tx -> {
                            runs[0]++;
                            return tx.runAsync(reads, Arguments.none())
                                    .thenCompose(_ -> tx.getAsync(MEMORY, id("last")))
                                    .thenApply(_ -> tx.put(MEMORY, id("own" + number)));
                        })
                        .handle((_, error) -> error == null))));

        assertThat(runs[0]).as("runs of the functions").isLessThan(TRANSACTIONS * 11 / 10);
    }

    /** The client cannot foresee how long these are, so it learns from the first refusals. None may fail. */
    @ParameterizedTest
    @CsvSource({"false, 1000", "true, 300"})
    void thoseThatGrowUnderLocksRunTwiceAtMost(boolean locksAtOnce, int rows) {
        Prepared reads = steps(steps -> many(
                        100,
                        number -> steps.get(MEMORY, with("id", concat(arg(0), value(numbered(number)))))
                                .quiet()))
                .prepare();
        int[] runs = {0};

        await(allOf(many(
                TRANSACTIONS,
                number -> db.transactAsync(tx -> {
                    runs[0]++;
                    if (locksAtOnce) {
                        tx.takeLocks();
                    }
                    return allOf(many(rows / 100, part -> tx.runAsync(reads, Arguments.of("part" + part))))
                            .thenApply(_ -> tx.put(MEMORY, id("own" + number)));
                }))));

        assertThat(runs[0]).as("runs of the functions").isLessThan(TRANSACTIONS * (locksAtOnce ? 20 : 12) / 10);
    }
}

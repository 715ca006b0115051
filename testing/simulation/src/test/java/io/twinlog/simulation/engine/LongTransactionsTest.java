package io.twinlog.simulation.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import org.junit.jupiter.api.Test;

class LongTransactionsTest extends EngineScenario {
    private static final int TRANSACTIONS = 500;

    @Test
    @KnownBug(journal = "n18-transactions-of-300-reads-collapse", failsWith = "runs of the functions")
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
}

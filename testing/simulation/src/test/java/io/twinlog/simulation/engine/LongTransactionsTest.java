package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.compare;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.equal;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.DOUBLE;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.simulation.SimulatedNode;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import io.twinlog.bugs.KnownBug;

class LongTransactionsTest extends EngineScenario {
    private static final int TRANSACTIONS = 500;

    @Test
    @KnownBug(journal = "n18-transactions-of-300-reads-collapse", failsWith = "runs of the functions")
    void manyTransactionsThatAreLongAndDoNotConflictSeldomRunTwice() {
        Prepared reads = steps(steps -> many(300, number -> steps.get(MEMORY, id(numbered(number))).quiet())).prepare();
        int[] runs = {0};

        await(allOf(many(TRANSACTIONS, number -> db.transactAsync(tx -> {
                    runs[0]++;
                    return tx.runAsync(reads, Arguments.none())
                            .thenCompose(_ -> tx.getAsync(MEMORY, id("last")))
                            .thenApply(_ -> tx.put(MEMORY, id("own" + number)));
                })
                .handle((_, error) -> error == null))));

        assertThat(runs[0]).as("runs of the functions").isLessThan(TRANSACTIONS * 11 / 10);
    }
}

package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class KeyedDeadlineTest extends ScriptedTest {
    @BeforeEach
    void addTheTablesOfRecords() {
        cluster.schema = new Schema(
                1,
                12,
                List.of(
                        MEMORY,
                        new Table(10, KeyedRequests.IN_MEMORY, List.of()),
                        new Table(11, KeyedRequests.ON_DISK, List.of())));
    }

    @Test
    void aLookUpThatBeginsJustBeforeTheDeadlineEndsWithIt() {
        CompletableFuture<Result> call = cluster.connect()
                .withTimeout(Duration.ofSeconds(4))
                .keyed("key", new byte[0])
                .runAsync(WRITE, Arguments.none());
        ScriptedCluster.Received run = cluster.nextCall();
        cluster.pass(3800);
        run.fail(ErrorCode.CONDITION_FAILED);
        cluster.pass(300);

        assertThat(call).isDone();
        assertThat(failure(call).code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME);
    }

    @Test
    void aLookUpThatIsRefusedIsMadeAgainWhileThereIsTime() {
        CompletableFuture<Result> call = cluster.connect(
                        Twinlog.options(ScriptedCluster.A).retryRefusals(false))
                .withTimeout(Duration.ofSeconds(4))
                .keyed("key", new byte[0])
                .runAsync(WRITE, Arguments.none());
        cluster.nextCall().fail(ErrorCode.CONDITION_FAILED);
        for (int refusals = 0; refusals < 3; refusals++) {
            cluster.nextCall().fail(ErrorCode.OVERLOADED);
            cluster.pass(1);
            assertThat(call).isNotDone();
        }
        cluster.nextCall().fail(ErrorCode.NO_SUCH_TABLE);
        cluster.pass(1);

        assertThat(failure(call).code()).isEqualTo(ErrorCode.CONDITION_FAILED);
    }
}

package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.Ending;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends ScriptedTest {
    private int attempts;

    private CompletableFuture<Committed<Integer>> readThenWrite(String table, boolean locks) {
        return cluster.connect().transactAsync(tx -> {
            if (locks) {
                tx.takeLocks();
            }
            attempts++;
            return tx.getAsync(table, KEY).thenApply(row -> {
                tx.put(table, KEY);
                tx.add(table, KEY, "n", 1);
                return attempts;
            });
        });
    }

    private List<Step> steps(Received call) {
        return cluster.otherRequests.stream()
                .filter(Request.Prepare.class::isInstance)
                .map(Request.Prepare.class::cast)
                .filter(prepare -> prepare.id() == part(call).program().preparedId())
                .findFirst()
                .orElseThrow()
                .program()
                .steps();
    }

    private static Command.Part part(Received call) {
        return (Command.Part) call.command();
    }

    @Test
    void aReadThatANodeCannotServeGoesToTheLockManager() {
        var unused = cluster.connect()
                .transactAsync(tx -> tx.getAsync("memory", KEY).thenCompose(row -> tx.getAsync("disk", KEY)));
        cluster.nextCall().done(1);
        Received stale = cluster.nextCall();
        assertThat(((Command.Read) stale.command()).stale()).isTrue();

        stale.fail(ErrorCode.UNAVAILABLE);

        assertThat(cluster.nextCall().command()).isInstanceOf(Command.Run.class);
    }

    @Test
    void writesTravelWithTheCommit() {
        CompletableFuture<Committed<Integer>> outcome = readThenWrite("memory", true);
        cluster.nextCall().done(1);
        Received commit = cluster.nextCall();
        assertThat(part(commit).ending()).isEqualTo(Ending.COMMIT);
        assertThat(part(commit).first()).isFalse();
        assertThat(steps(commit)).hasSize(2);
        commit.done(8);
        assertThat(cluster.outcome(outcome)).isEqualTo(new Committed<>(1, new Version(1, 8)));
    }

    @Test
    void aConditionCannotBeAddedToAWriteThatHasLeft() {
        CompletableFuture<Committed<RowStep>> outcome = cluster.connect().transactAsync(tx -> {
            RowStep write = tx.put("memory", KEY);
            return tx.getAsync("memory", KEY).thenApply(row -> write.expect(KEY));
        });
        cluster.nextCall().done(1);
        cluster.nextCall().done(1);
        assertThatThrownBy(() -> cluster.outcome(outcome)).hasMessageContaining("already prepared or sent");
    }

    @Test
    void aRetryKeepsItsAgeAndTakesANewId() {
        CompletableFuture<Committed<Integer>> outcome = readThenWrite("memory", true);
        Received first = cluster.nextCall();
        cluster.pass(30);
        first.fail(ErrorCode.CONFLICT);
        Received second = cluster.nextCall();
        assertThat(part(second).first()).isTrue();
        assertThat(part(second).age()).isEqualTo(part(first).age());
        assertThat(part(second).transactionId()).isNotEqualTo(part(first).transactionId());
        second.done(1);
        cluster.nextCall().done(2);
        assertThat(cluster.outcome(outcome).value()).isEqualTo(2);
    }

    @Test
    void theFunctionsExceptionIsPassedOnOnlyOnceItsReadsAreConfirmed() {
        CompletableFuture<Committed<Integer>> outcome = cluster.connect().transactAsync(tx -> {
            tx.takeLocks();
            return tx.getAsync("memory", KEY).thenApply(row -> {
                tx.put("memory", KEY);
                throw new IllegalStateException("attempt " + ++attempts);
            });
        });
        cluster.nextCall().done(1);
        cluster.nextCall().fail(ErrorCode.CONFLICT);
        cluster.nextCall().done(1);
        Received rollBack = cluster.nextCall();
        assertThat(part(rollBack).ending()).isEqualTo(Ending.ROLL_BACK);
        assertThat(steps(rollBack)).isEmpty();
        assertThat(outcome).isNotDone();
        rollBack.done(1);
        assertThatThrownBy(() -> cluster.outcome(outcome)).hasMessage("attempt 2");
    }

    @Test
    void aFunctionThatSwallowsAnErrorStillDoesNotCommit() {
        CompletableFuture<Committed<Boolean>> outcome = cluster.connect().transactAsync(tx -> {
            tx.insert("memory", KEY);
            return tx.getAsync("memory", KEY).handle((row, error) -> true);
        });
        cluster.nextCall().fail(ErrorCode.ROW_EXISTS);
        assertThat(failure(outcome).code()).isEqualTo(ErrorCode.ROW_EXISTS);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void anErasedCommitIsRunAgainIfItWroteToDisk() {
        CompletableFuture<Committed<Integer>> outcome = readThenWrite("disk", true);
        cluster.nextCall().done(1);
        cluster.nextCall().fail(ErrorCode.ERASED);
        cluster.nextCall().done(1);
        cluster.nextCall().done(2);
        assertThat(cluster.outcome(outcome).value()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anErasedCommitToMemoryIsReported(boolean locks) {
        CompletableFuture<Committed<Integer>> outcome = readThenWrite("memory", locks);
        cluster.nextCall().done(1);
        cluster.nextCall().fail(ErrorCode.ERASED);
        assertThat(failure(outcome)).isInstanceOf(TwinlogException.Erased.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCommitWithNoAnswerIsAskedAboutAndNeverRunAgain(boolean locks) {
        CompletableFuture<Committed<Integer>> outcome = readThenWrite("disk", locks);
        cluster.nextCall().done(1);
        Received commit = cluster.nextCall();
        cluster.kill(ScriptedCluster.A);
        cluster.elect(ScriptedCluster.B);
        assertThat(cluster.nextCall().call().sequence()).isEqualTo(commit.call().sequence());
        assertThat(failure(outcome)).isInstanceOf(TwinlogException.UnknownOutcome.class);
        assertThat(attempts).isEqualTo(1);
    }
}

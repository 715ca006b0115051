package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.C;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FailoverTest extends ScriptedTest {
    @Test
    void oneAddressIsEnoughToFindTheLockManager() {
        cluster.elect(C);
        CompletableFuture<Result> result = write(cluster.connect());
        Received call = cluster.nextCall();
        call.done(12);
        assertThat(call.node()).isEqualTo(C);
        assertThat(call.call().firstSent()).isNull();
        assertThat(cluster.outcome(result).version()).isEqualTo(new Version(1, 12));
    }

    @Test
    void afterAKillAWriteIsAskedAboutAndAReadStartsOver() {
        Twinlog db = cluster.connect();
        CompletableFuture<Result> read = db.runAsync(READ, Arguments.none());
        CompletableFuture<Result> written = write(db);
        cluster.nextCall();
        Received first = cluster.nextCall();
        cluster.kill(A);
        cluster.pass(30);
        cluster.elect(B);
        long elected = cluster.millis();

        Received again = cluster.nextCall();
        Received readAgain = cluster.nextCall();
        assertThat(cluster.millis() - elected).isLessThan(3);
        assertThat(again.call().sequence()).isEqualTo(first.call().sequence());
        assertThat(again.call().firstSent()).isEqualTo(new Request.FirstSent(new Version(1, 5), 40));
        assertThat(readAgain.call().sequence()).isGreaterThan(first.call().sequence());
        assertThat(readAgain.call().firstSent()).isEqualTo(again.call().firstSent());
        again.done(3);
        readAgain.done(4);
        assertThat(cluster.outcome(written).version().position()).isEqualTo(3);
        assertThat(cluster.outcome(read).version().position()).isEqualTo(4);
    }

    @Test
    void aLateAnswerFromATableThatCameAndWentUnseenStillSaysThatItCommitted() {
        CompletableFuture<Result> written = write(cluster.connect());
        cluster.nextCall();
        cluster.kill(A);
        cluster.schema = new Schema(3, 11, List.of(MEMORY, DISK));
        cluster.elect(B);
        cluster.nextCall().done(3);

        Result result = cluster.outcome(written);
        assertThat(result.version()).isEqualTo(new Version(1, 3));
        assertThatThrownBy(() -> result.table(10))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("the call succeeded", "changed or dropped");
    }

    @Test
    void aFrozenLockManagerIsLeftAndItsLateRefusalIgnored() {
        Twinlog db = cluster.connect();
        cluster.frozen.add(A);
        CompletableFuture<Result> result = write(db);
        Received first = cluster.nextCall();
        cluster.pass(400);
        cluster.elect(C);
        long elected = cluster.millis();
        Received again = cluster.nextCall();
        assertThat(again.node()).isEqualTo(C);
        assertThat(cluster.millis() - elected).isLessThan(3);

        first.link().deliver(new Reply.Failed(first.call().sequence(), 1, ErrorCode.OVERLOADED, "late"));
        cluster.pass(500);
        assertThat(cluster.calls).isEmpty();
        again.done(9);
        assertThat(cluster.outcome(result).version().position()).isEqualTo(9);
    }

    @Test
    void aSlowLockManagerThatRecoversGetsNoSecondCopy() {
        Twinlog db = cluster.connect();
        cluster.frozen.add(A);
        CompletableFuture<Result> result = write(db);
        Received call = cluster.nextCall();
        cluster.pass(1000);
        cluster.frozen.clear();
        call.done(2);
        assertThat(cluster.outcome(result).version().position()).isEqualTo(2);
        cluster.pass(15_000);
        assertThat(cluster.calls).isEmpty();
        assertThat(cluster.links).extracting(link -> link.address).containsExactly(A, B, C);
    }

    @Test
    void aWriteIsKeptBackFromALockManagerThatIsAlreadySilent() {
        Twinlog db = cluster.connect().withTimeout(Duration.ofSeconds(1));
        cluster.frozen.add(A);
        cluster.pass(1500);
        assertThat(failure(write(db)).outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void atTheDeadlineOnlyASentWriteIsUnknown() {
        Twinlog db = cluster.connect().withTimeout(Duration.ofSeconds(1));
        CompletableFuture<Result> sent = write(db);
        CompletableFuture<Result> read = db.runAsync(READ, Arguments.none());
        assertThat(cluster.nextCall().call().timeoutMs()).isBetween(800, 999);
        cluster.kill(A);
        cluster.elect("");
        cluster.pass(10);
        CompletableFuture<Result> neverSent = write(db);

        assertThat(failure(sent)).isInstanceOf(TwinlogException.UnknownOutcome.class);
        assertThat(failure(sent).retryable()).isFalse();
        assertThat(failure(read).outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(failure(neverSent))
                .isInstanceOf(TwinlogException.Refused.class)
                .hasMessageContaining("an election is going on")
                .hasMessageContaining("a:1: Connection refused");
        assertThat(cluster.millis()).isBetween(1000L, 1100L);
    }

    @Test
    void anOverloadIsRetriedUnderANewNumberUnlessThatIsOff() {
        CompletableFuture<Result> result = write(cluster.connect());
        Received first = cluster.nextCall();
        first.fail(ErrorCode.OVERLOADED);
        Received second = cluster.nextCall();
        assertThat(second.call().sequence()).isGreaterThan(first.call().sequence());
        assertThat(second.call().firstSent()).isNull();
        second.fail(ErrorCode.ERASED);
        assertThat(failure(result)).isInstanceOf(TwinlogException.Erased.class);

        CompletableFuture<Result> once =
                write(cluster.connect(Twinlog.options(A).retryRefusals(false)));
        cluster.nextCall().fail(ErrorCode.OVERLOADED);
        assertThat(failure(once).code()).isEqualTo(ErrorCode.OVERLOADED);
    }

    @Test
    void aRefusedCallGoesAheadOfThoseThatWaitForTheWindow() {
        Twinlog db = cluster.connect();
        CompletableFuture<Result> oldest = write(db);
        Stream.generate(() -> write(db)).limit(20_000).forEach(later -> {});
        cluster.nextCall().fail(ErrorCode.OVERLOADED);
        Received second = cluster.nextCall();
        cluster.pass(10);
        cluster.calls.clear();

        second.done(1);
        cluster.nextCall().done(2);
        assertThat(cluster.outcome(oldest).version().position()).isEqualTo(2);
    }

    @Test
    void anotherClusterAtASeatsAddressGetsNoCall() {
        Twinlog db = cluster.connect();
        cluster.ofAnotherCluster.addAll(List.of(B, C));
        cluster.kill(A);
        cluster.elect(B);
        cluster.pass(1);
        assertThat(failure(write(db)))
                .isInstanceOf(TwinlogException.Refused.class)
                .hasMessageContaining("another cluster");
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aBadTokenFailsEveryKindOfCallQuickly() {
        cluster.token = "right";
        Twinlog db = cluster.connect(Twinlog.options(A).token("wrong"));
        List<CompletableFuture<?>> calls = List.of(
                write(db),
                db.staleReads().runAsync(READ, Arguments.none()),
                db.onNode(A).adminAsync("status", "{}"),
                db.watchAsync("memory", List.of(), null, event -> {}));
        assertThat(calls).allSatisfy(call -> assertThat(failure(call).code()).isEqualTo(ErrorCode.UNAUTHENTICATED));
        assertThat(cluster.millis()).isLessThan(100);
    }

    @Test
    void aConfirmationLeavesOutTheCallsStillOpen() {
        Twinlog db = cluster.connect();
        List<CompletableFuture<Result>> results =
                Stream.generate(() -> write(db)).limit(4).toList();
        List<Received> calls = Stream.generate(cluster::nextCall).limit(4).toList();
        calls.get(0).done(1);
        calls.get(2).done(2);
        cluster.pass(50);
        assertThat(results).extracting(CompletableFuture::isDone).containsExactly(true, false, true, false);
        Request.Confirm confirm = (Request.Confirm) cluster.otherRequests.get(cluster.otherRequests.size() - 1);
        assertThat(confirm.below()).isEqualTo(calls.get(3).call().sequence());
        assertThat(confirm.except()).containsExactly(calls.get(1).call().sequence());
    }

    @Test
    void aTrickleOfSmallOutcomesIsConfirmedTogether() {
        Twinlog db = cluster.connect();
        for (int position = 1; position <= 20; position++) {
            CompletableFuture<Result> result = write(db);
            cluster.nextCall().done(position);
            cluster.pass(30);
            assertThat(result).isCompleted();
        }
        cluster.pass(600);
        assertThat(cluster.otherRequests)
                .filteredOn(Request.Confirm.class::isInstance)
                .hasSizeBetween(2, 5)
                .last()
                .returns(21L, confirm -> ((Request.Confirm) confirm).below());
    }

    @Test
    void aShedCallMakesNoExceptionsOfThoseThatItOvertook() {
        Twinlog db = cluster.connect(Twinlog.options(A).retryRefusals(false));
        Stream.generate(() -> write(db)).limit(3).forEach(result -> {});
        List<Received> calls = Stream.generate(cluster::nextCall).limit(3).toList();
        calls.get(2).fail(ErrorCode.OVERLOADED);
        calls.get(0).done(1);
        cluster.pass(50);
        Request.Confirm confirm = (Request.Confirm) cluster.otherRequests.get(cluster.otherRequests.size() - 1);
        assertThat(confirm.below()).isEqualTo(calls.get(1).call().sequence());
        assertThat(confirm.except()).isEmpty();
    }

    @Test
    void programsArePreparedOnceUntilTheConnectionIsFullAndThenSentWhole() {
        Twinlog db = cluster.connect();
        for (int i = 0; i < 1100; i++) {
            Prepared program = Prepared.of(WRITE.program());
            db.run(program, Arguments.none(), (result, error) -> {});
            db.run(program, Arguments.none(), (result, error) -> {});
        }
        cluster.pass(1);
        int prepared = cluster.otherRequests.size();
        assertThat(prepared).isBetween(1000, Limits.PREPARED_PROGRAMS_PER_CONNECTION);
        assertThat(cluster.calls)
                .filteredOn(call -> ((Command.Run) call.command()).program().inline() != null)
                .hasSize(2 * (1100 - prepared));
    }

    @Test
    void aReadGoesToItsNodeAndFallsBackToTheLockManager() {
        Twinlog db = cluster.connect(Twinlog.options(A).readFrom(List.of(B, C)));
        CompletableFuture<Result> refused = db.reads().runAsync(READ, Arguments.none());
        Received local = cluster.nextCall();
        assertThat(local.node()).isEqualTo(B);
        local.fail(ErrorCode.UNAVAILABLE);
        Received forwarded = cluster.nextCall();
        assertThat(forwarded.node()).isEqualTo(A);
        assertThat(forwarded.command()).isInstanceOf(Command.Run.class);
        forwarded.done(6);
        assertThat(cluster.outcome(refused).version().position()).isEqualTo(6);

        CompletableFuture<Result> unanswered = db.reads().runAsync(READ, Arguments.none());
        assertThat(cluster.nextCall().node()).isEqualTo(C);
        cluster.frozen.add(C);
        cluster.nextCall().done(7);
        assertThat(cluster.outcome(unanswered).version().position()).isEqualTo(7);
        assertThat(cluster.millis()).isLessThan(300);
    }

    @Test
    void anIdleClientHearsOfAReset() {
        List<Long> epochs = new ArrayList<>();
        cluster.connect().onNewEpoch(epochs::add);
        cluster.pass(5000);
        cluster.reset();
        cluster.pass(1);
        assertThat(epochs).containsExactly(2L);
    }

    @Test
    void badRequestsNeverLeaveTheClient() {
        Twinlog db = cluster.connect();
        assertThat(failure(db.runAsync(WRITE, new Arguments().add(new byte[Limits.REQUEST_BYTES]))))
                .hasMessageContaining("bytes in a request; the limit is");
        assertThatThrownBy(() -> Arguments.of("" + (char) 0xDC00)).hasMessageContaining("surrogate");
        assertThatThrownBy(() -> db.reads().runAsync(WRITE, Arguments.none())).hasMessageContaining("writes");
        assertThatThrownBy(() -> db.run(WRITE, Arguments.none())).hasMessageContaining("must not wait");
        assertThatThrownBy(() -> Twinlog.connect("nowhere")).hasMessageContaining("HOST:PORT");
        cluster.pass(100);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void closingAnswersEveryCall() {
        Twinlog db = cluster.connect();
        CompletableFuture<Result> sent = write(db);
        cluster.nextCall();
        db.close();
        CompletableFuture<Result> late = write(db);
        assertThat(failure(sent).outcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(failure(late)).hasMessageContaining("closed");
        assertThat(cluster.links).isEmpty();
    }

    @Test
    void anAnswerThatWasLostOverAChangeOfTheSchemaIsNotConfirmedWhileItsNamesMayBeAskedFor() {
        CompletableFuture<Result> lost = write(cluster.connect());
        cluster.nextCall();
        cluster.schema = new Schema(2, 10, List.of(MEMORY));
        List.copyOf(cluster.links).forEach(link -> link.breakOff("reset"));
        cluster.nextCall().done(10);
        cluster.outcome(lost);

        cluster.pass(900);
        assertThat(cluster.otherRequests).noneMatch(Request.Confirm.class::isInstance);
        cluster.pass(600);
        assertThat(cluster.otherRequests).anyMatch(Request.Confirm.class::isInstance);
    }
}

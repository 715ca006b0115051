package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.B;
import static io.twinlog.client.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the client tells a node of a call's deadline, and which calls it never sends. */
class DeadlineTest extends ScriptedTest {
    private Twinlog connect(int timeoutMs) {
        return cluster.connect().withTimeout(Duration.ofMillis(timeoutMs));
    }

    /** Makes a write, and returns the microseconds after which the node would find it out of time. */
    private long allowedMicros(Twinlog db) {
        long madeAt = cluster.nanoTime();
        CompletableFuture<Result> result = write(db);
        Received call = cluster.nextCall();
        call.done(1);
        cluster.pass(400);
        assertThat(result).isDone();
        return (call.runBy() - madeAt) / 1000;
    }

    @Test
    void theNodeCountsFromWhenTheCallWasMadeAndLeavesATenthForTheAnswer() {
        Twinlog db = connect(300);
        // The node's clock jumps ahead between stamp and arrival, just as if the call had sat in the socket.
        cluster.nodeClockAhead += 200 * MS;
        assertThat(allowedMicros(db)).isBetween(68_000L, 70_000L);
        cluster.pass(2000);
        assertThat(allowedMicros(db)).isBetween(267_000L, 270_000L);
    }

    @Test
    void aShortTimeoutLosesNothingToRounding() {
        assertThat(allowedMicros(connect(1))).isBetween(700L, 900L);
    }

    @Test
    void aReadingThatWasSlowToArriveDoesNotReplaceABetterOne() {
        Twinlog db = connect(300);
        cluster.replyNanos = 80 * MS;
        cluster.pass(3000);
        assertThat(allowedMicros(db)).isBetween(265_000L, 270_000L);
    }

    @Test
    void aPoorFirstReadingIsSoonReplaced() {
        cluster.replyNanos = 90 * MS;
        Twinlog db = connect(300);
        cluster.replyNanos = MS / 10;
        cluster.pass(110);
        assertThat(allowedMicros(db)).isBetween(267_000L, 270_000L);
    }

    @Test
    void aNodeWhoseClockStoodStillIsReadAfresh() {
        Twinlog db = connect(300);
        cluster.nodeClockAhead -= 60_000 * MS;
        cluster.pass(2000);
        cluster.nodeClockAhead += 200 * MS;
        assertThat(allowedMicros(db)).isBetween(67_000L, 70_000L);
    }

    @Test
    void aCallThatWasRefusedAsLateLongBeforeItsDeadlineIsTriedAgain() {
        CompletableFuture<Result> result = write(connect(300));
        cluster.nextCall().fail(ErrorCode.TIMED_OUT);
        cluster.nextCall().done(4);
        assertThat(cluster.outcome(result).version().position()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({"50, TIMED_OUT", "510, UNAVAILABLE"})
    void aCallThatRunsOutOfTimeNamesWhatTookMostOfIt(int refusedMs, ErrorCode expected) {
        Twinlog db = connect(1000);
        long madeAt = cluster.nanoTime();
        CompletableFuture<Result> result = write(db);
        Received repeat = cluster.nextCall();
        while (cluster.nanoTime() - madeAt < refusedMs * MS) {
            repeat.fail(ErrorCode.UNAVAILABLE);
            repeat = cluster.nextCall();
        }
        cluster.pass(900 - (int) ((cluster.nanoTime() - madeAt) / MS));
        repeat.fail(ErrorCode.TIMED_OUT);

        assertThat(failure(result).code()).isEqualTo(expected);
    }

    @Test
    void theMarginIsThatOfTheWholeTimeoutHoweverLittleIsLeft() {
        Twinlog db = connect(1000);
        cluster.elect("");
        cluster.pass(1);
        long madeAt = cluster.nanoTime();
        CompletableFuture<Result> result = write(db);
        cluster.pass(850);
        cluster.elect(B);
        Received call = cluster.nextCall();
        assertThat(call.runBy() - madeAt).isBetween(897 * MS, 900 * MS);
        cluster.pass(50);
        call.fail(ErrorCode.TIMED_OUT);
        assertThat(failure(result).outcome()).isEqualTo(Outcome.NOT_APPLIED);
    }

    @Test
    void withinTheMarginANewCallIsDroppedAndAnOldOneOnlyAskedAbout() {
        Twinlog db = connect(1000);
        CompletableFuture<Result> sent = write(db);
        Received first = cluster.nextCall();
        cluster.elect("");
        cluster.pass(1);
        CompletableFuture<Result> unsent = write(db);
        cluster.pass(920);
        cluster.elect(B);

        Received again = cluster.nextCall();
        assertThat(again.call().sequence()).isEqualTo(first.call().sequence());
        assertThat(again.call().timeoutMs()).isZero();
        again.done(5);
        assertThat(cluster.outcome(sent).version().position()).isEqualTo(5);
        assertThat(failure(unsent).outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void callsWaitUnsentWhileTheLinkIsFull() {
        Twinlog db = connect(300);
        cluster.congested = true;
        CompletableFuture<Result> dead = write(db);
        cluster.pass(280);
        CompletableFuture<Result> alive = write(db);
        cluster.pass(1);
        assertThat(cluster.calls).isEmpty();

        cluster.congested = false;
        cluster.links.get(0).listener.onRoom();
        assertThat(cluster.calls).hasSize(1);
        cluster.nextCall().done(2);
        assertThat(failure(dead).outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(cluster.outcome(alive).version().position()).isEqualTo(2);
    }

    @Test
    void anOperatorsRequestThatDiedBeforeTheWelcomeIsNeverSent() {
        Twinlog db = connect(300);
        cluster.replyNanos = 500 * MS;
        assertThat(failure(db.onNode(B).adminAsync("hand-over", "{}")).outcome())
                .isEqualTo(Outcome.NOT_APPLIED);
        cluster.pass(1000);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aClientThatClosesSaysGoodbye() {
        cluster.connect().close();
        cluster.pass(1);
        assertThat(cluster.otherRequests).containsExactly(new Request.Goodbye());
    }
}

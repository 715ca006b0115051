package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client with a timeout of 300 ms, and a lock manager that runs ten calls a millisecond in the order of arrival, and grants credit for 60 ms. */
class WindowTest extends ScriptedTest {
    private static final int CAPACITY = 10;

    /** A refusal costs the lock manager a fifth of a run. */
    private static final int REFUSALS_PER_RUN = 5;

    private Twinlog db;
    private long commitMs = 5;
    private int answered;
    private int unknown;
    private int refusedByNode;
    private int functionsRun;
    private long credit = 60 * CAPACITY;

    @BeforeEach
    void connect() {
        db = cluster.connect().withTimeout(Duration.ofMillis(300));
    }

    private void grant(long calls) {
        cluster.links.forEach(link -> link.reply(new Reply.Credit(calls)));
    }

    private void call(int attempts) {
        db.run(WRITE, Arguments.none(), (result, error) -> {
            answered += error == null ? 1 : 0;
            unknown += error != null && error.outcome() == Outcome.UNKNOWN ? 1 : 0;
            if (error != null && attempts > 1) {
                call(attempts - 1);
            }
        });
    }

    /** Returns the calls answered in each millisecond, on average. */
    private double offer(int callsPerMs, int millis) {
        int before = answered;
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            for (int i = 0; i < callsPerMs; i++) {
                call(3);
            }
            serve();
            grant(credit);
            cluster.pass(1);
        }
        return (answered - before) / (double) millis;
    }

    private void serve() {
        for (int budget = CAPACITY * REFUSALS_PER_RUN; budget > 0 && !cluster.calls.isEmpty(); ) {
            Received call = cluster.calls.remove();
            credit++;
            if (cluster.nanoTime() >= call.runBy()) {
                call.fail(ErrorCode.TIMED_OUT);
                refusedByNode++;
                budget--;
            } else {
                cluster.schedule(commitMs * MS, () -> call.done(1));
                budget -= REFUSALS_PER_RUN;
            }
        }
    }

    @Test
    void atFiveTimesCapacityTheQueueStandsInTheClient() {
        offer(5 * CAPACITY, 1500);
        refusedByNode = 0;
        unknown = 0;
        assertThat(offer(5 * CAPACITY, 2000)).isGreaterThan(0.98 * CAPACITY);
        assertThat(refusedByNode).isZero();
        assertThat(unknown).isZero();
    }

    @Test
    void answersThatTakeLongerThanTheMarginStillComeInTime() {
        commitMs = 50;
        offer(5 * CAPACITY, 1500);
        assertThat(offer(5 * CAPACITY, 2000)).isGreaterThan(0.9 * CAPACITY);
    }

    @Test
    void theWindowOpensAgainWhenTheOverloadEnds() {
        offer(5 * CAPACITY, 1500);
        offer(1, 900);
        Stream.generate(() -> write(db)).limit(10).forEach(result -> {});
        cluster.pass(1);
        assertThat(cluster.calls).hasSizeBetween(10, 12);
    }

    @Test
    void commitsThatAreSlowWithoutAnyQueueDoNotKeepItShut() {
        offer(5, 500);
        commitMs = 200;
        offer(5, 8000);
        assertThat(offer(5, 2000)).isGreaterThan(4.9);
    }

    @Test
    void callsThatAreStuckDoNotHoldUpOthers() {
        offer(5 * CAPACITY, 1500);
        offer(0, 900);
        Twinlog patient = db.withTimeout(Duration.ofSeconds(10));
        Stream.generate(() -> write(patient)).limit(5000).forEach(stuck -> {});
        long before = credit;
        for (int elapsed = 0; elapsed < 300; elapsed++) {
            credit += cluster.calls.size();
            cluster.calls.clear();
            grant(credit);
            cluster.pass(1);
        }
        assertThat(credit - before).isEqualTo(5000);

        for (int round = 0; round < 3; round++) {
            CompletableFuture<Result> free = write(db);
            cluster.pass(1);
            List.copyOf(cluster.calls).forEach(call -> call.done(1));
            cluster.calls.clear();
            cluster.pass(1);
            assertThat(free).isCompleted();
        }
    }

    @Test
    void theLatestCreditCountsEvenIfItIsLower() {
        grant(100);
        grant(7);
        cluster.pass(1);
        Stream.generate(() -> write(db)).limit(20).forEach(result -> {});
        cluster.pass(100);
        assertThat(cluster.calls).hasSize(7);
        grant(12);
        cluster.pass(1);
        assertThat(cluster.calls).hasSize(12);
    }

    @Test
    void aBurstThatWaitsLongForCreditIsAnsweredWhole() {
        cluster.pass(10_000);
        db = db.withTimeout(Duration.ofSeconds(5));
        offer(1, 10);
        var burst = Stream.generate(() -> write(db)).limit(4000 * CAPACITY).toList();
        offer(0, 4100);
        assertThat(burst).allMatch(call -> call.isDone() && !call.isCompletedExceptionally());
    }

    @Test
    void aRefusedKindOfCallIsRationedAndOtherKindsPassIt() {
        Twinlog patient = db.withTimeout(Duration.ofMinutes(1));
        Steps onDisk = new Steps();
        onDisk.put("disk", KEY);
        Prepared refused = onDisk.prepare();
        List<CompletableFuture<Result>> backlog = Stream.generate(() -> patient.runAsync(refused, Arguments.none()))
                .limit(5000)
                .toList();
        assertThat(answerAll(100, call -> call.fail(ErrorCode.OVERLOADED))).isLessThan(5100);
        assertThat(answerAll(2000, call -> call.fail(ErrorCode.OVERLOADED))).isBetween(20, 200);

        CompletableFuture<Result> other = write(db);
        answerAll(2, call -> call.done(1));
        assertThat(other).isCompleted();

        answerAll(100, call -> call.done(1));
        assertThat(backlog).allSatisfy(call -> assertThat(call).isCompleted());
    }

    /** Returns how many calls there were. */
    private int answerAll(int millis, Consumer<Received> answer) {
        int calls = 0;
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            cluster.pass(1);
            for (; !cluster.calls.isEmpty(); calls++) {
                answer.accept(cluster.calls.remove());
            }
        }
        cluster.pass(1);
        return calls;
    }

    private List<CompletableFuture<Committed<Optional<Row>>>> read(Twinlog client, int transactions) {
        return Stream.generate(() -> client.transactAsync(tx -> {
                    functionsRun++;
                    return tx.getAsync("memory", KEY);
                }))
                .limit(transactions)
                .toList();
    }

    @Test
    void transactionsThatGetNoTurnEndByTheirDeadlinesAndNeverRun() {
        Twinlog client = db;
        var patient = read(client, 1000);
        var hasty = read(client.withTimeout(Duration.ofMillis(100)), 1000);
        cluster.pass(100 + 30);

        assertThat(hasty).allSatisfy(each -> assertThat(failure(each).outcome()).isEqualTo(Outcome.NOT_APPLIED));
        assertThat(functionsRun).isLessThan(1000);
        assertThat(patient).noneMatch(CompletableFuture::isDone);

        client.close();
        cluster.pass(1);
        assertThat(patient).allSatisfy(each -> assertThat(failure(each)).isInstanceOf(TwinlogException.Closed.class));
    }

    @Test
    void onceTransactionsHaveWaitedForHalfTheirTimeTheNewestBeginsFirst() {
        Twinlog client = db.withTimeout(Duration.ofMillis(300));
        read(client, 5000);
        cluster.pass(160);
        CompletableFuture<Boolean> begun = new CompletableFuture<>();
        var unused = client.transactAsync(tx -> CompletableFuture.completedFuture(begun.complete(true)));
        assertThat(begun).isNotDone();

        cluster.nextCall().done(1);
        cluster.pass(30);
        assertThat(begun).isDone();
        assertThat(functionsRun).isLessThan(300);
    }

    @Test
    void functionsThatWaitForSomethingElseKeepNoOtherFromBeginning() {
        Twinlog client = db;
        for (int number = 0; number < 20_000; number++) {
            var unused = client.transactAsync(tx -> new CompletableFuture<>());
        }
        read(client, 1);
        assertThat(functionsRun).isOne();
    }
}

package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.socket.SocketDriver;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A mistake in an application's code fails the call that it belongs to, and no other. */
class CallersMistakesTest extends ScriptedTest {
    private final List<Throwable> reported = new ArrayList<>();

    @BeforeEach
    void listen() {
        Thread.currentThread().setUncaughtExceptionHandler((thread, error) -> reported.add(error));
    }

    @AfterEach
    void stopListening() {
        Thread.currentThread().setUncaughtExceptionHandler(null);
    }

    @Test
    void aConditionThatThrowsCountsAsFalse() {
        Twinlog db = cluster.connect();
        CompletableFuture<Result> mistaken = write(db.onlyWhile(() -> {
            throw new IllegalStateException("no socket");
        }));
        CompletableFuture<Result> next = write(db);

        cluster.nextCall().done(5);
        assertThat(cluster.outcome(next).version().position()).isEqualTo(5);
        assertThat(failure(mistaken).outcome()).isEqualTo(Outcome.NOT_APPLIED);
        assertThat(reported).singleElement().isInstanceOf(IllegalStateException.class);
    }

    @Test
    void noEpochIsGivenOrTakenBeforeANodeHasToldOfOne() {
        Twinlog db = Twinlog.options(ScriptedCluster.A).connect(cluster);
        assertThatThrownBy(db::epoch).hasMessageContaining("must not wait");
        assertThatThrownBy(() -> db.reregisterAsync(0, WRITE, List.of(1), item -> Arguments.none()))
                .hasMessageContaining("no epoch 0");
    }

    @Test
    void theThreadsThatClientsShareBelongToNoCallersGroup() throws Exception {
        ThreadGroup callers = new ThreadGroup("callers");
        List<CompletableFuture<ThreadGroup>> groups = new ArrayList<>();
        CountDownLatch allBusy = new CountDownLatch(1);
        Thread caller = new Thread(callers, () -> {
            // So many that some threads of both kinds are new.
            List<SocketDriver> drivers =
                    Stream.generate(() -> new SocketDriver(null)).limit(64).toList();
            for (SocketDriver driver : drivers) {
                groups.add(CompletableFuture.supplyAsync(
                        () -> Thread.currentThread().getThreadGroup(), driver::execute));
                groups.add(CompletableFuture.supplyAsync(() -> groupOnce(allBusy), driver::offload));
            }
            drivers.forEach(SocketDriver::release);
        });
        caller.start();
        caller.join();
        allBusy.countDown();

        assertThat(groups).hasSize(128).map(CompletableFuture::join).doesNotContain(callers);
    }

    private static ThreadGroup groupOnce(CountDownLatch latch) {
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
        return Thread.currentThread().getThreadGroup();
    }

    @Test
    void aFunctionThatNeverFinishesFailsAtItsDeadlineAndCommitsNothingLater() {
        CompletableFuture<Boolean> finished = new CompletableFuture<>();
        CompletableFuture<Committed<Boolean>> outcome = cluster.connect().transactAsync(tx -> {
            tx.put("memory", KEY);
            return finished;
        });
        cluster.pass(9_900);
        assertThat(outcome).isNotDone();
        cluster.pass(600);
        assertThat(outcome).isDone();
        assertThat(failure(outcome).code()).isEqualTo(ErrorCode.TIMED_OUT);

        finished.complete(true);
        cluster.pass(100);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aSecondConditionDoesNotReplaceTheFirst() {
        CompletableFuture<Result> call =
                write(cluster.connect().onlyWhile(() -> false).onlyWhile(() -> true));
        cluster.pass(100);
        assertThat(cluster.calls).isEmpty();
        assertThat(failure(call).outcome()).isEqualTo(Outcome.NOT_APPLIED);
    }
}

package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.Holdings;
import io.twinlog.client.internal.OpenTransactions;
import io.twinlog.client.internal.Settings;
import io.twinlog.protocol.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Far more callers of {@code transact} than the cluster can serve in time. */
class CrowdTest extends ScriptedTest {
    private static final int READS = 300;
    private static final int CALLS_PER_MS = 10;

    private Twinlog db;
    private int commits;
    private long lastEndMs;

    @BeforeEach
    void connect() {
        db = cluster.connect().withTimeout(Duration.ofSeconds(10));
        var first = db.transactAsync(tx -> read(tx, 1));
        cluster.nextCall().done(1);
        cluster.outcome(first);
    }

    private static CompletableFuture<Boolean> read(Transaction tx, int rows) {
        return rows == 0
                ? CompletableFuture.completedFuture(true)
                : tx.getAsync("memory", KEY).thenCompose(row -> read(tx, rows - 1));
    }

    private void transactAgainAndAgain() {
        var unused = db.transactAsync(tx -> read(tx, READS).thenApply(all -> tx.put("disk", KEY)))
                .whenComplete((committed, error) -> {
                    commits += error == null ? 1 : 0;
                    cluster.execute(this::transactAgainAndAgain);
                });
    }

    @Test
    void longTransactionsCommitAtNearlyTheRateThatTheClusterCanServe() {
        int millis = 15_000;
        for (int caller = 0; caller < 1000; caller++) {
            transactAgainAndAgain();
        }
        serve(millis);
        assertThat(commits).isGreaterThan(millis * CALLS_PER_MS / READS * 8 / 10);
    }

    @Test
    void someOfTheFirstCrowdCommitThoughTheClusterIsTooSlowForAll() {
        for (int caller = 0; caller < 1000; caller++) {
            transactAgainAndAgain();
        }
        serve(10_000, 3);
        assertThat(commits).as("commits of the first crowd").isPositive();
    }

    private void serve(int millis) {
        serve(millis, CALLS_PER_MS);
    }

    private void serve(int millis, int callsPerMs) {
        for (int elapsed = 0; elapsed < millis; elapsed++) {
            for (int served = 0; served < callsPerMs && !cluster.calls.isEmpty(); served++) {
                cluster.calls.remove().done(1);
            }
            cluster.pass(1);
        }
    }

    private CompletableFuture<Boolean> after(long millis) {
        CompletableFuture<Boolean> due = new CompletableFuture<>();
        cluster.schedule(millis * MS, () -> due.complete(true));
        return due;
    }

    @Test
    void oneSlowTurnDoesNotShutOutLaterTransactionsThatHaveNobodyToWaitFor() {
        var slowUnderLocks = db.transactAsync(tx -> read(tx, READS).thenCompose(all -> after(4000)));
        serve(5000);
        assertThat(slowUnderLocks).isCompleted();

        var slowBeforeLocks = db.transactAsync(tx -> after(6000).thenCompose(due -> read(tx, READS)));
        serve(7000);
        assertThat(slowBeforeLocks).isCompleted();
    }

    @Test
    void transactionsThatWaitToBeginHaveALimit() {
        for (int caller = 0; caller < 1 << 20; caller++) {
            var unused = db.transactAsync(tx -> read(tx, 1));
        }
        var last = db.transactAsync(tx -> read(tx, 1));
        cluster.pass(1);
        assertThat(last).isNotDone();

        for (int caller = 0; caller < 1000; caller++) {
            last = db.transactAsync(tx -> read(tx, 1));
        }
        cluster.pass(1);
        assertThat(last).isCompletedExceptionally();
        assertThat(last.handle((committed, error) -> TwinlogException.unwrap(error))
                        .join())
                .isInstanceOf(TwinlogException.Refused.class)
                .hasMessageContaining("transactions wait in this client");
    }

    /** Threads that are woken together stand in one queue for the processors, ahead of the transactions that have begun. */
    @Test
    void refusalsWaitUntilEarlierRefusedThreadsHaveRun() {
        ClientCore core = new ClientCore(
                cluster, new Settings(List.of("a:1"), List.of(), () -> "", true, Holdings.ofOneClient()));
        OpenTransactions transactions = core.transactions();
        Call.Terms terms = new Call.Terms(core.timing().now() + 100 * MS, 100 * MS, 0, null, Call.Terms.ALWAYS);
        int[] refused = {0};
        for (int caller = 0; caller < 5000; caller++) {
            transactions.enter(new OpenTransactions.Ticket(terms) {
                @Override
                protected void begin() {
                    transactions.onTripBegun(this);
                }

                @Override
                protected void refuse(Reply.Failed why) {
                    refused[0]++;
                }

                @Override
                protected void onOverdue(Reply.Failed why) {}
            });
        }
        cluster.pass(200);
        assertThat(refused[0]).isEqualTo(256);

        for (int heard = 0; heard < refused[0]; heard++) {
            transactions.onRefusalHeard();
            cluster.pass(0);
        }
        assertThat(refused[0]).isEqualTo(5000 - transactions.count());
    }

    /** The time that each refusal takes stands for a process whose processors are saturated. */
    @Test
    @KnownBug(journal = "f7-a-storm-of-transactions-ends-late", failsWith = "the last call's end")
    void aStormOfTransactionsEndsByItsDeadline() {
        long startMs = cluster.millis();
        Twinlog hasty = db.withTimeout(Duration.ofMillis(300));
        for (int caller = 0; caller < 5000; caller++) {
            var unused = hasty.transactAsync(tx -> read(tx, 3)).whenComplete((committed, error) -> {
                cluster.spend(MS / 20);
                lastEndMs = cluster.millis() - startMs;
            });
        }
        cluster.pass(2000);
        assertThat(lastEndMs).isPositive().as("the last call's end, in ms").isLessThan(400);
    }
}

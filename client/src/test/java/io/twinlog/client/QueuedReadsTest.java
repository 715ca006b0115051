package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.A;
import static io.twinlog.client.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Reads that find their node's window full wait in the client. */
class QueuedReadsTest extends ScriptedTest {
    private static final int WINDOW = 256;

    @Test
    void noneOvertakesItsProgramAfterALateWelcome() {
        cluster.seats = List.of(A);
        cluster.replyNanos = 78 * MS;
        Twinlog db = Twinlog.options(A).connect(cluster);
        Steps steps = new Steps();
        steps.count(Scan.of("memory"));

        var unused = read(db.withTimeout(Duration.ofMillis(80)), READ, WINDOW - 1);
        List<CompletableFuture<Result>> patient = read(db, steps.prepare(), 2 * WINDOW);
        cluster.pass(80);

        answerAll();
        assertThat(patient).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    }

    @Test
    void theyLeaveAFrozenNode() {
        Twinlog db = cluster.connect();
        cluster.frozen.add(A);
        List<CompletableFuture<Result>> reads = read(db, READ, 10 * WINDOW);

        answerAll();

        assertThat(reads).allMatch(read -> read.isDone() && !read.isCompletedExceptionally());
    }

    @Test
    void oneBehindPatientReadsEndsAtItsDeadlineAndTheRestAtTheClose() {
        Twinlog db = cluster.connect();
        List<CompletableFuture<Result>> patient = read(db, READ, 10 * WINDOW);
        List<CompletableFuture<Result>> hasty = read(db.withTimeout(Duration.ofMillis(100)), READ, 1);

        cluster.pass(130);
        assertThat(hasty).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(patient).noneMatch(CompletableFuture::isDone);

        db.close();
        cluster.pass(1);
        assertThat(patient).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private static List<CompletableFuture<Result>> read(Twinlog db, Prepared program, int times) {
        return Stream.generate(() -> db.staleReads().runAsync(program, Arguments.none()))
                .limit(times)
                .toList();
    }

    private void answerAll() {
        for (int millis = 0; millis < 1000; millis++) {
            while (!cluster.calls.isEmpty()) {
                cluster.calls.remove().done(1);
            }
            cluster.pass(1);
        }
    }
}

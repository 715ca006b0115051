package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** One caller does something large or slow that is within the limits. It gets through, and so do the others. */
class NeighboursTest extends EngineScenario {
    private static final byte[] MEBIBYTE = new byte[1 << 20];
    private static final int LONG_MS = 60_000;

    private boolean loading = true;

    private static Steps puts(String table, String rows, int count, byte[] data) {
        return steps(steps -> many(
                count,
                number -> steps.put(table, id(rows + number).and("data", data)).quiet()));
    }

    @Test
    void aTransactionThatHoldsSixtyThousandLocksLeavesRoomForOthers() {
        create(counters(memoryTable("other")));
        Prepared thousandGets = steps(steps ->
                        many(1_000, number -> steps.get(MEMORY, with("id", concat(arg(0), value("-" + number))))))
                .prepare();
        OpenTransaction large = begin();
        for (int part = 0; part < 60; part++) {
            await(large.tx().runAsync(thousandGets, Arguments.of(numbered(part))));
        }
        assertThat(status(manager()).locks()).isEqualTo(60_000);
        Twinlog modest = connectWithoutRetries();

        List<OpenTransaction> small = many(500, _ -> new OpenTransaction(modest));
        await(allOf(many(500, number -> small.get(number).tx().getForUpdateAsync("other", id(numbered(number))))));
        await(allOf(small.stream().map(OpenTransaction::commit).toList()));

        await(large.commit());
        assertThat(large.attempts()).isOne();
    }

    @Test
    void aSlowReaderOfTheLargestAnswerHoldsUpNoOtherLargeCall() {
        await(db.runAsync(puts(MEMORY, "large", 15, MEBIBYTE)));
        RawSession slow = new RawSession(cluster, manager());
        slow.setDeaf(true);
        Steps gets = steps(steps -> many(15, number -> steps.get(MEMORY, id("large" + number))));
        slow.send(
                slow.call(LONG_MS, new Command.Read(new Command.ProgramRef(0, gets.toProgram()), new byte[0], false)));
        cluster.await("the answer", () -> slow.unsentBytes() > 15 << 20);
        Twinlog other = connectWithoutRetries().withTimeout(Duration.ofMillis(200));

        while (slow.unsentBytes() > 0) {
            await(other.runAsync(puts(MEMORY, "medium", 1, new byte[100_000])));
            await(other.runAsync(steps(steps -> steps.scan(Scan.of(MEMORY).limit(2)))));
            // 10 Mbit/s.
            cluster.runFor(100 * MILLISECOND);
            slow.take(128 << 10);
        }

        assertThat(slow.isClosed()).isFalse();
    }

    @Test
    void aCallThatWaitsForRoomForItsAnswerHoldsUpNoneOfItsSessionsSmallOnes() {
        await(db.runAsync(puts(MEMORY, "large", 15, MEBIBYTE)));
        Steps gets = steps(steps -> many(15, number -> steps.get(MEMORY, id("large" + number))));
        RawSession slow = new RawSession(cluster, manager()).attach(77);
        slow.setDeaf(true);
        slow.send(slow.call(LONG_MS, gets));
        cluster.await("the answer", () -> slow.unsentBytes() > 15 << 20);

        CompletableFuture<Result> second = db.runAsync(gets);
        await(increment(db.withTimeout(Duration.ofMillis(100)), "a", MEMORY));
        assertThat(second).isNotDone();

        slow.setDeaf(false);
        assertThat(await(second).steps()).hasSize(15);
    }

    @Test
    void aLargeDiskCommitGetsItsTurnAmongBulkLoaders() {
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(20 * MILLISECOND)));
        for (int loader = 0; loader < 8; loader++) {
            Twinlog client = cluster.connect();
            for (int stream = 0; stream < 4; stream++) {
                keepLoading(client, puts(DISK, "bulk" + loader + "-" + stream + "-", 4, new byte[100_000]));
            }
        }
        cluster.runFor(300 * MILLISECOND);

        await(connectWithoutRetries().withTimeout(Duration.ofSeconds(2)).runAsync(puts(DISK, "large", 5, MEBIBYTE)));
        loading = false;
    }

    private void keepLoading(Twinlog client, Steps batch) {
        if (loading) {
            var _ = client.runAsync(batch).whenComplete((_, _) -> keepLoading(client, batch));
        }
    }

    @Test
    void aSlowUploadThatKeepsComingIsTakenEvenWhileAnotherWaitsForItsRoom() {
        RawSession slow = new RawSession(cluster, manager()).attach(77);
        Request.Call upload = slow.call(LONG_MS, puts(MEMORY, "slow", 9, MEBIBYTE));
        byte[] frame = new FrameWriter().add(upload).finish().toByteArray();
        CompletableFuture<Result> next = CompletableFuture.failedFuture(new AssertionError());

        // 30 Mbit/s.
        int piece = 375_000;
        for (int at = 0; at < frame.length; at += piece) {
            slow.sendBytes(Arrays.copyOfRange(frame, at, Math.min(frame.length, at + piece)));
            cluster.runFor(100 * MILLISECOND);
            next = at == 0 ? db.runAsync(puts(MEMORY, "next", 9, MEBIBYTE)) : next;
        }

        cluster.runFor(SECOND);
        assertThat(slow.answerTo(upload)).containsInstanceOf(Reply.Done.class);
        await(next);
    }

    /** The calls come straight from a socket, so nothing but the node's own line keeps them from queueing. */
    @Test
    void diskCommitsAtFiveTimesCapacityAreAnsweredInTimeOrNeverMade() {
        run(steps -> steps.put(MEMORY, id("source").and("data", new byte[10_000])));
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.setSlowness(20 * MILLISECOND)));
        RawSession flood = new RawSession(cluster, manager()).attach(77);
        int[] made = {0};
        Supplier<Request.Call> copy = () -> flood.call(made[0] < 8_000 ? LONG_MS : 300, steps(steps -> {
            RowStep source = steps.get(MEMORY, id("source")).quiet();
            steps.put(DISK, id(numbered(made[0]++ % 4_000)).and("data", source.column("data")))
                    .quiet();
        }));
        double peakPerMs = 0;
        // The second round replaces rows, as the storm will.
        for (int round = 0; round < 2; round++) {
            long start = cluster.world().now();
            flood.replies.clear();
            flood.send(many(4_000, _ -> copy.get()));
            cluster.await("all are answered", () -> flood.all(Reply.Done.class).size() == 4_000);
            peakPerMs = 4_000.0 * MILLISECOND / (cluster.world().now() - start);
        }

        Map<Long, Integer> sentAtMs = new HashMap<>();
        int inTime = 0;
        int late = 0;
        for (int ms = 0; ms < 2_000; ms += 10) {
            flood.replies.clear();
            List<Request.Call> calls = many(ms < 1_500 ? (int) (50 * peakPerMs) : 0, _ -> copy.get());
            for (Request.Call call : calls) {
                sentAtMs.put(call.sequence(), ms);
            }
            flood.send(new Request.Confirm(Math.max(0, made[0] - 20_000), new long[0]));
            flood.send(calls.isEmpty() ? List.of(new Request.Ping()) : calls);
            cluster.runFor(10 * MILLISECOND);
            for (Reply.Done done : flood.all(Reply.Done.class)) {
                boolean isInTime = ms + 10 - sentAtMs.getOrDefault(done.sequence(), 0) <= 330;
                inTime += isInTime ? 1 : 0;
                late += isInTime ? 0 : 1;
            }
        }

        assertThat((double) inTime).isGreaterThan(0.9 * peakPerMs * 1_500);
        assertThat(late).isLessThan(inTime / 50);
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Outcome;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.checks.NoDeadCall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Real clients that ask for far more than a slow lock manager can do, and clients that come and go. */
class StormTest extends EngineScenario {
    private static final int CLIENTS = 12;
    private static final Duration HASTY = Duration.ofMillis(300);
    private static final Duration PATIENT = Duration.ofMinutes(1);

    private final Prepared program = steps(steps ->
                    steps.add(MEMORY, with("id", arg(0)), "count", value(1)).quiet())
            .prepare();

    private final long[] answered = new long[CLIENTS];
    private List<Twinlog> crowd = List.of();
    private long unknown;
    private long open;

    /** Among those of the clients that connect from now on. */
    private void lookForDeadCalls() {
        NoDeadCall noDeadCall = new NoDeadCall(cluster);
        cluster.observe(noDeadCall);
        cluster.observeClients(noDeadCall);
    }

    /** A simulated call takes no time, but a worker runs only one batch each time that its process wakes. */
    private void gatherCrowdAndSlowTheLockManager() {
        lookForDeadCalls();
        crowd = many(CLIENTS, _ -> connectWithoutRetries());
        manager().setLongestWakeUp(20 * MILLISECOND);
    }

    private void call(int client, Duration timeout, int attempts, Runnable then) {
        open++;
        crowd.get(client).withTimeout(timeout).run(program, Arguments.of(numbered(client)), (_, error) -> {
            open--;
            if (error == null) {
                answered[client]++;
                then.run();
            } else {
                unknown += error.outcome() == Outcome.NOT_APPLIED ? 0 : 1;
                if (attempts > 1) {
                    call(client, timeout, attempts - 1, then);
                }
            }
        });
    }

    private long answeredInAll() {
        return Arrays.stream(answered).sum();
    }

    private long commits() {
        return list(Scan.of(MEMORY)).stream()
                .mapToLong(row -> row.getLong("count"))
                .sum();
    }

    /** Returns when each call was answered, counted from when all were made. */
    private long[] burst(int calls, Duration timeout) {
        long start = cluster.world().now();
        long[] took = new long[calls];
        IntStream.range(0, calls)
                .forEach(number -> call(
                        number % CLIENTS,
                        timeout,
                        Integer.MAX_VALUE,
                        () -> took[number] = cluster.world().now() - start));
        cluster.await("all are answered", () -> open == 0);
        return took;
    }

    @Test
    void aBurstWithShortTimeoutsAndEndlessRetriesCommitsEachCallAboutOnce() {
        gatherCrowdAndSlowTheLockManager();
        long[] took = burst(50_000, HASTY);
        cluster.runFor(2 * SECOND);

        assertThat(Arrays.stream(took).max().orElseThrow()).isGreaterThan(5 * HASTY.toNanos());
        assertThat(commits()).isBetween(50_000L, Math.min(55_000, 50_000 + unknown));
    }

    @Test
    void aCrowdReturnsAtOnceToANodeThatOnceLostTheLeadBeforeItHadAnswered() {
        cluster.nodes().forEach(this::addCrowd);
        cluster.runFor(40 * SECOND);
        SimulatedNode killed = manager();
        killed.kill();
        SimulatedNode brief = awaitRegistration();
        cluster.isolate(List.of(brief));
        cluster.await("it has given up", () -> cluster.findLeader().isEmpty());
        cluster.heal();
        for (int round = 0; round < 10 && !awaitRegistration().equals(brief); round++) {
            killed.start();
            cluster.awaitReady(cluster.nodes());
            addCrowd(killed);
            cluster.runFor(40 * SECOND);
            killed = manager();
            killed.kill();
        }
        assertThat(awaitRegistration()).isEqualTo(brief);
        long registered = cluster.world().now();
        run(steps -> steps.put(MEMORY, id("a")));
        assertThat(cluster.world().now() - registered).isLessThan(100 * MILLISECOND);
    }

    private void addCrowd(SimulatedNode node) {
        many(5000, _ -> new RawSession(cluster, node, Access.OPEN));
    }

    private SimulatedNode awaitRegistration() {
        BooleanSupplier registered = () -> cluster.findLeader()
                .filter(node -> status(node).isLockManager())
                .isPresent();
        assertThat(cluster.world().runUntil(registered, 60 * SECOND)).isTrue();
        return cluster.findLeader().orElseThrow();
    }

    @Test
    void callsThatWaitForALockUseUpNoCredit() {
        OpenTransaction holder = begin(cluster.connect());
        await(holder.tx().getForUpdateAsync(MEMORY, id("locked")));
        var stuck = many(1000, _ -> increment(db, "locked", MEMORY));
        cluster.runFor(100 * MILLISECOND);
        var free = allOf(many(1000, _ -> increment(db, "free", MEMORY)));
        cluster.runFor(100 * MILLISECOND);
        assertThat(free).isCompleted();
        assertThat(stuck).noneMatch(CompletableFuture::isDone);
    }

    @Test
    void aBurstWithLongTimeoutsIsAnsweredRoughlyInOrder() {
        gatherCrowdAndSlowTheLockManager();
        long[] took = burst(50_000, PATIENT);

        assertThat(Arrays.stream(took, 0, 10_000).average().orElseThrow())
                .isLessThan(Arrays.stream(took, 40_000, 50_000).average().orElseThrow() / 3);
    }

    @Test
    void atFiveTimesCapacityNearlyThePeakIsAnsweredInTimeAndFairly() {
        gatherCrowdAndSlowTheLockManager();
        double peakPerMs = 50_000.0
                * MILLISECOND
                / Arrays.stream(burst(50_000, PATIENT)).max().orElseThrow();
        Arrays.fill(answered, 0);

        int millis = 4000;
        int made = 0;
        for (int elapsed = 1; elapsed <= millis; elapsed++) {
            for (; made < 5 * peakPerMs * elapsed; made++) {
                // One client asks for as much as all the others together.
                call(made % 2 == 0 ? 0 : 1 + made / 2 % (CLIENTS - 1), HASTY, 3, () -> {});
            }
            cluster.runFor(MILLISECOND);
        }
        assertThat((double) answeredInAll()).isGreaterThan(0.9 * peakPerMs * millis);
        assertThat(Arrays.stream(answered).min().orElseThrow()).isGreaterThan(answeredInAll() / CLIENTS / 2);

        cluster.runFor(SECOND);
        assertThat(open).isZero();
        assertThat(commits() - 50_000).isBetween(answeredInAll(), answeredInAll() + unknown);
        await(allOf(crowd.stream()
                .map(client -> increment(client.withTimeout(HASTY), "after", MEMORY))
                .toList()));
    }

    @Test
    void transactionsAtFiveTimesCapacityMostlyCommitOrNeverBegin() {
        gatherCrowdAndSlowTheLockManager();
        long start = cluster.world().now();
        await(allOf(many(10_000, number -> transact(number, PATIENT))));
        double peakPerMs = 10_000.0 * MILLISECOND / (cluster.world().now() - start);

        List<CompletableFuture<?>> made = new ArrayList<>();
        int millis = 3000;
        for (int elapsed = 1; elapsed <= millis; elapsed++) {
            while (made.size() < 5 * peakPerMs * elapsed) {
                made.add(transact(10_000 + made.size(), HASTY));
            }
            cluster.runFor(MILLISECOND);
        }
        cluster.runFor(SECOND);

        assertThat(made).allMatch(CompletableFuture::isDone);
        assertThat((double) made.stream()
                        .filter(each -> !each.isCompletedExceptionally())
                        .count())
                .isGreaterThan(0.9 * peakPerMs * millis);
    }

    private CompletableFuture<?> transact(int number, Duration timeout) {
        return crowd.get(number % CLIENTS)
                .withTimeout(timeout)
                .transactAsync(tx -> tx.getAsync(MEMORY, id("read"))
                        .thenCompose(_ -> tx.getForUpdateAsync(MEMORY, id(numbered(number))))
                        .thenApply(_ -> tx.put(MEMORY, row(numbered(number), 1))));
    }

    @Test
    void aCrowdThatWaitedThroughAResetIsAnsweredWithFewUnknownOutcomes() {
        letACrowdWaitThroughAReset();

        assertThat(unknown).isLessThan(600);
    }

    /** About half of the storms had some while calls were shed only in their turn. */
    @Test
    void orWithNone() {
        for (int storm = 0; storm < 20; storm++) {
            letACrowdWaitThroughAReset();
            assertThat(unknown).as("unknown outcomes").isZero();
            Arrays.fill(answered, 0);
        }
    }

    private void letACrowdWaitThroughAReset() {
        crowd = many(CLIENTS, _ -> connectWithoutRetries());
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.runFor(SECOND);
        for (int number = 0; number < 60_000; number++) {
            call(number % CLIENTS, number % 3 == 0 ? HASTY : PATIENT, Integer.MAX_VALUE, () -> {});
        }

        cluster.nodes().forEach(node -> node.setLongestWakeUp(10 * MILLISECOND));
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.await("the first answer", () -> answeredInAll() > 0);
        long registration = status(manager()).registration();
        cluster.await("all are answered", () -> open == 0);

        assertThat(commits()).isBetween(60_000L, 60_000 + unknown);
        assertThat(status(manager()).registration()).isEqualTo(registration);
    }

    @Test
    void aCallThatSatInASocketPastItsDeadlineNeverRuns() {
        await(increment(db, "a", MEMORY));
        process().openSockets().forEach(socket -> socket.stall(400 * MILLISECOND));
        var _ = increment(db.withTimeout(HASTY), "a", MEMORY);
        var _ = increment(db.withTimeout(HASTY), "a", DISK);
        cluster.runFor(SECOND);

        assertThat(List.of(count(MEMORY, "a"), count(DISK, "a"))).containsExactly(1L, 0L);
    }

    @Test
    void callsThatDieInTheQueueOfAClientThatHasFrozenNeverRun() {
        lookForDeadCalls();
        Twinlog client = connectWithoutRetries();
        cluster.nodesExcept(List.of(manager())).forEach(SimulatedNode::pause);
        var large = many(
                10,
                number -> db.runAsync(steps(steps -> steps.put(
                                MEMORY, id("large" + number).and("data", new byte[1 << 20]))
                        .quiet())));
        cluster.runFor(20 * MILLISECOND);
        var _ = many(100, _ -> increment(client.withTimeout(Duration.ofMillis(50)), "a", MEMORY));
        cluster.runFor(5 * MILLISECOND);
        cluster.clients().getLast().task().pause();
        cluster.runFor(100 * MILLISECOND);
        cluster.nodes().forEach(SimulatedNode::resume);
        await(allOf(large));
        cluster.runFor(100 * MILLISECOND);

        assertThat(count(MEMORY, "a")).isZero();
    }

    @Test
    void clientsThatCloseLeaveNoRecordAndTakeNoRoomFromOthers() {
        byte[] mebibyte = new byte[1 << 20];
        run(steps -> steps.put(MEMORY, id("large").and("data", mebibyte)));
        int before = status(follower()).sessions();

        for (int number = 0; number < 60; number++) {
            try (Twinlog passing = connectWithoutRetries()) {
                await(passing.runAsync(
                        steps(steps -> steps.put(MEMORY, id("large").and("data", mebibyte)))));
            }
        }
        cluster.runFor(50 * MILLISECOND);

        assertThat(status(follower()).sessions()).isEqualTo(before);
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Lease;
import io.twinlog.client.Scan;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Work that takes longer than a lock manager lasts must still come to an end. */
class RepeatedFailoversTest extends EngineScenario {
    @ParameterizedTest
    @CsvSource({"15, 10", "15, 2", "60, 7"})
    void aLeaseThatNobodyRenewsEndsWithinAFewTtls(int ttlSeconds, int secondsInOffice) {
        Lease healthy = await(db.leases().holdAsync(Duration.ofSeconds(ttlSeconds), _ -> {}));
        long granted = cluster.world().now();
        LeaseId forgotten = await(db.leases().grantAsync(Duration.ofSeconds(ttlSeconds)));
        run(steps -> {
            steps.put(MEMORY, row("healthy", 1)).lease(healthy.id());
            steps.put(MEMORY, row("forgotten", 1)).lease(forgotten);
        });

        failOverUntil(() -> count(MEMORY, "forgotten") == 0, secondsInOffice * SECOND, 3L * ttlSeconds * SECOND);

        assertThat(cluster.world().now() - granted).isGreaterThan(ttlSeconds * SECOND);
        assertThat(ids(Scan.of(MEMORY))).containsExactly("healthy");
        assertNoNoteIsLeft(ttlSeconds * SECOND);
    }

    @Test
    void aRenewalCancelsTheSilenceThatWasNoted() {
        LeaseId lease = await(db.leases().grantAsync(Duration.ofSeconds(10)));
        run(steps -> steps.put(MEMORY, row("a", 1)).lease(lease));
        failOver();
        cluster.runFor(8500 * MILLISECOND);

        long sent = cluster.world().now();
        await(db.leases().renewAsync(lease));
        failOver();
        cluster.runFor(sent + 10 * SECOND - cluster.world().now());

        assertThat(count(MEMORY, "a")).isOne();
    }

    /** Clients that have had time to attach to the successor ahead of its election are late only with their renewals. */
    @ParameterizedTest
    @CsvSource({"0", "20"})
    void leasesLastWhileTheirHoldersComeBackInTurn(int secondsBefore) {
        List<Lease> leases = many(24, _ -> await(cluster.connect().leases().holdAsync(Duration.ofSeconds(3), _ -> {})));
        LeaseId forgotten = await(db.leases().grantAsync(Duration.ofSeconds(3)));
        run(steps -> {
            many(
                    leases.size(),
                    at -> steps.put(MEMORY, row(numbered(at), 1))
                            .lease(leases.get(at).id()));
            steps.put(MEMORY, row("forgotten", 1)).lease(forgotten);
        });

        cluster.runFor(secondsBefore * SECOND);

        failOverAndLetTheCrowdIn(SECOND / 2);
        cluster.runFor(3 * SECOND);

        assertThat(ids(Scan.of(MEMORY))).isEqualTo(many(leases.size(), RepeatedFailoversTest::numbered));
        assertThat(leases).allMatch(Lease::isHeld);
    }

    @Test
    void aCrowdKeepsAForgottenLeaseForHalfAMinuteAtMost() {
        many(38, _ -> await(increment(cluster.connect(), "crowd", MEMORY)));
        LeaseId forgotten = await(db.leases().grantAsync(Duration.ofSeconds(3)));
        run(steps -> steps.put(MEMORY, row("forgotten", 1)).lease(forgotten));

        failOverAndLetTheCrowdIn(SECOND);

        assertThat(count(MEMORY, "forgotten")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 14", "15, 47"})
    void orForThreeTtlsIfThatIsLess(int ttlSeconds, int secondsOfCrowd) {
        forgetALeaseBeside(secondsOfCrowd * 2, ttlSeconds);

        failOverAndLetTheCrowdIn(SECOND / 2);

        assertThat(count(MEMORY, "forgotten")).isZero();
    }

    @Test
    void aFewSlowClientsAreNoCrowd() {
        forgetALeaseBeside(3, 3);

        failOverAndLetTheCrowdIn(1500 * MILLISECOND);

        assertThat(count(MEMORY, "forgotten")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"3, 2", "24, 2", "24, 5"})
    void clientsThatAreLateAfterEachFailoverKeepNoLeaseForEver(int clients, int secondsInOffice) {
        forgetALeaseBeside(0, 2);

        for (int served = 0; count(MEMORY, "forgotten") > 0; served += secondsInOffice) {
            assertThat(served).as("the seconds with a lock manager").isLessThan(4 * 2 + 2);
            // New ones, since older clients have attached to the successor ahead of time.
            List<SimulatedClient> late = many(clients, _ -> {
                await(increment(cluster.connect(), "crowd", MEMORY));
                return cluster.clients().getLast();
            });
            late.forEach(client -> client.task().pause());
            SimulatedNode old = manager();
            old.kill();
            cluster.awaitLeader();
            old.start();
            cluster.runFor(SECOND / 2);
            for (SimulatedClient client : late) {
                cluster.runFor((secondsInOffice * SECOND - 1500 * MILLISECOND) / clients);
                client.task().resume();
            }
            cluster.runFor(SECOND);
            cluster.awaitReady(cluster.nodes());
        }
    }

    private void forgetALeaseBeside(int clients, int ttlSeconds) {
        many(clients, _ -> await(increment(cluster.connect(), "crowd", MEMORY)));
        LeaseId forgotten = await(db.leases().grantAsync(Duration.ofSeconds(ttlSeconds)));
        run(steps -> steps.put(MEMORY, row("forgotten", 1)).lease(forgotten));
    }

    private void failOverAndLetTheCrowdIn(long nanosForEach) {
        List<SimulatedClient> crowd = cluster.clients().stream().skip(1).toList();
        crowd.forEach(client -> client.task().pause());
        manager().kill();
        for (SimulatedClient client : crowd) {
            cluster.runFor(nanosForEach);
            client.task().resume();
        }
    }

    @Test
    void theSessionOfAClientThatHasGoneIsDropped() {
        await(increment(cluster.connect(), "a", MEMORY));
        cluster.clients().getLast().task().kill();

        failOverUntil(
                () -> status(manager()).sessions() == 1,
                20 * SECOND,
                3 * settings().sessionTimeout().toNanos());

        await(increment(db, "a", MEMORY));
        assertNoNoteIsLeft(SECOND);
    }

    @Test
    void anIndexBuildGoesOnWhereItStopped() {
        int rows = 100_000;
        load(
                rows,
                (steps, number) ->
                        steps.put(DISK, row(numbered(number), rows - number)).quiet());
        long start = cluster.world().now();
        await(db.tables().createIndexAsync(DISK, new IndexDefinition("timed", List.of("count"), false)));
        long undisturbed = cluster.world().now() - start;
        await(db.tables().dropIndexAsync(DISK, "timed"));

        CompletableFuture<Index> built =
                db.tables().createIndexAsync(DISK, new IndexDefinition("by_count", List.of("count"), true));
        failOverUntil(built::isDone, undisturbed / 4, 20 * SECOND);

        assertThat(await(built).state()).isEqualTo(Index.State.READY);
        assertThat(ids(Scan.of(DISK).index("by_count").limit(10_000)))
                .isEqualTo(many(rows, RepeatedFailoversTest::numbered).reversed());
        assertNoNoteIsLeft(SECOND);
    }

    private void failOverUntil(BooleanSupplier done, long nanosInOffice, long limitNanos) {
        long end = cluster.world().now() + limitNanos;
        while (!done.getAsBoolean()) {
            assertThat(cluster.world().now()).as("the time").isLessThan(end);
            failOver();
            cluster.runFor(nanosInOffice);
        }
    }

    private void assertNoNoteIsLeft(long afterNanos) {
        cluster.runFor(afterNanos);
        for (SimulatedNode node : cluster.nodes()) {
            assertThat(node.node()
                            .engine()
                            .memory()
                            .tables()
                            .table(TableRef.NOTES.id())
                            .rowCount())
                    .isZero();
        }
    }
}

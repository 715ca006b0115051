package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.Uplink;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaseTest extends EngineScenario {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void exactlyTheRowsStillOwnedGo(boolean expires) {
        create(counters(memoryTable("unordered").unordered()));
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_count", List.of("count"), true)));
        LeaseId ending = grant(2000);
        LeaseId other = grant(60_000);
        for (String table : List.of(MEMORY, "unordered")) {
            load(
                    3000,
                    (steps, number) ->
                            steps.put(table, row(numbered(number), number)).lease(ending));
            run(steps -> {
                steps.put(table, id(numbered(0))).lease(other);
                steps.put(table, id(numbered(1)));
                steps.update(table, row(numbered(2), -2));
                steps.update(table, id(numbered(3))).lease(value(Value.NULL));
            });
        }

        if (!expires) {
            await(db.leases().endAsync(ending));
        }
        awaitLeases(1);

        List<String> kept = List.of(numbered(0), numbered(1), numbered(3));
        assertThat(ids(Scan.of(MEMORY).index("by_count"))).isEqualTo(kept);
        assertThat(ids(Scan.of("unordered"))).hasSameElementsAs(kept);
        run(steps -> steps.put(MEMORY, row("reuses a unique value", 7)));
    }

    @Test
    void aLeaseLastsItsTtlAndLittleLonger() {
        LeaseId lease = grant(1000);
        putUnder(lease, "a");
        cluster.runFor(700 * MILLISECOND);
        await(db.leases().renewAsync(lease));

        cluster.runFor(995 * MILLISECOND);
        assertThat(count(MEMORY, "a")).isOne();
        cluster.runFor(150 * MILLISECOND);
        assertThat(count(MEMORY, "a")).isZero();
    }

    @Test
    void aRowThatWasBuiltAheadStillNeedsItsLease() {
        Prepared put = steps(steps -> steps.put(MEMORY, with("id", arg(0))).lease(arg(1)))
                .prepare();
        LeaseId lease = grant(60_000);
        Arguments arguments = Arguments.of("a key that is long enough to pay for building its row")
                .add(lease.toValue());
        await(db.runAsync(put, arguments));
        await(db.runAsync(put, arguments));

        await(db.leases().endAsync(lease));
        assertFails(db.runAsync(put, arguments), ErrorCode.LEASE_ENDED);
        awaitLeases(0);
        assertThat(list(Scan.of(MEMORY))).isEmpty();
    }

    @Test
    void nothingCommitsUnderAnEndedLease() {
        LeaseId lease = grant(60_000);
        await(db.leases().endAsync(lease));
        assertEnded(lease);
        awaitLeases(0);
        assertEnded(lease);

        LeaseId ofTheOldEpoch = grant(60_000);
        reset();
        await(allOf(many(20, _ -> db.leases().grantAsync(Duration.ofMinutes(1)))));
        assertEnded(ofTheOldEpoch);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEndWaitsForATransactionThatWritesUnderTheLease(boolean mixed) {
        LeaseId lease = grant(60_000);
        OpenTransaction open = begin();
        open.tx().put(MEMORY, row("a", 1)).lease(lease);
        open.tx().put(mixed ? DISK : MEMORY, row("b", 1));
        await(open.tx().getAsync(MEMORY, id("a")));

        CompletableFuture<Version> end = db.leases().endAsync(lease);
        assertWaits(end);
        assertThat(await(open.commit()).version()).isLessThan(await(end));

        awaitLeases(0);
        assertThat(count(MEMORY, "a")).isZero();
    }

    @Test
    void aRowTakenOverWhileItsDeleteWaitsStays() {
        LeaseId lease = grant(60_000);
        putUnder(lease, "a");
        OpenTransaction reconnect = begin();
        await(reconnect.tx().getForUpdateAsync(MEMORY, id("a")));

        await(db.leases().endAsync(lease));
        cluster.await("the delete waits", () -> status(manager()).waiting() == 2);
        assertFails(increment(db, "a", MEMORY), ErrorCode.LEASE_ENDED);
        reconnect.tx().put(MEMORY, row("a", 2));
        await(reconnect.commit());

        awaitLeases(0);
        assertThat(count(MEMORY, "a")).isEqualTo(2);
    }

    @Test
    void nodesThatGotTheRowsByACopyKnowTheirLeasesAndIndexEntries() {
        await(db.tables().createIndexAsync(MEMORY, new IndexDefinition("by_count", List.of("count"), false)));
        List<LeaseId> leases = many(3, _ -> grant(600_000));
        load(
                900,
                (steps, number) ->
                        steps.put(MEMORY, row(numbered(number), -number)).lease(leases.get(number % 3)));
        for (SimulatedNode node : cluster.nodes()) {
            node.kill();
            node.start();
            cluster.awaitReady(cluster.nodes());
        }

        await(db.leases().endAsync(leases.get(1)));
        await(db.leases().endAsync(leases.get(2)));
        awaitLeases(1);

        assertThat(ids(Scan.of(MEMORY).index("by_count"))).isEqualTo(many(300, i -> numbered(897 - 3 * i)));
    }

    /** The rows take about sixty transactions. */
    @Test
    void aSweepDoesNotWaitARoundTripForEachBatch() {
        LeaseId lease = grant(60_000);
        load(30_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).lease(lease));
        long roundTrip = 10 * MILLISECOND;
        cluster.nodes().forEach(node -> node.host().uplink().set(Uplink.Condition.delayed(roundTrip / 2)));

        await(db.leases().endAsync(lease));
        long closedAt = cluster.world().now();
        awaitLeases(0);

        assertThat(cluster.world().now() - closedAt).isLessThan(20 * roundTrip);
        assertThat(list(Scan.of(MEMORY))).isEmpty();
    }

    @Test
    void theNextManagerFinishesASweep() {
        LeaseId lease = grant(60_000);
        load(30_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).lease(lease));

        await(db.leases().endAsync(lease));
        manager().kill();

        awaitLeases(0);
        assertThat(list(Scan.of(MEMORY))).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"killed", "frozen", "cut off"})
    void aFailoverEndsOnlyTheLeaseThatNobodyRenews(String fate) {
        Lease healthy = await(db.leases().holdAsync(Duration.ofMillis(300), _ -> {}));
        putUnder(healthy.id(), "healthy");
        putUnder(grant(300), "forgotten");
        SimulatedNode old = manager();

        switch (fate) {
            case "killed" -> old.kill();
            case "frozen" -> old.pause();
            default -> cluster.isolate(List.of(old));
        }
        cluster.runFor(3 * SECOND);
        old.resume();
        cluster.heal();
        cluster.runFor(3 * SECOND);

        assertThat(healthy.state()).isEqualTo(Lease.State.HELD);
        assertThat(ids(Scan.of(MEMORY))).containsExactly("healthy");
    }

    @Test
    void theHolderDoubtsBeforeAnyoneSeesItsRowsGo() {
        Twinlog holder = cluster.connect();
        Lease lease = await(holder.leases().holdAsync(Duration.ofSeconds(1), _ -> {}));
        putUnder(lease.id(), "a");
        cluster.runFor(3 * SECOND);
        cluster.nodes()
                .forEach(node ->
                        cluster.network().cut(cluster.clients().getLast().task().host(), node.host()));

        cluster.await("the holder doubts", () -> !lease.isHeld());
        assertThat(count(MEMORY, "a")).isOne();

        awaitLeases(0);
        cluster.heal();
        cluster.await("the holder knows", () -> lease.state() == Lease.State.ENDED);
    }

    @Test
    void leasesExpireOnASlowNetworkToo() {
        LeaseId lease = grant(460);
        putUnder(lease, "a");
        SimulatedNode manager = manager();
        // The lease comes due just after the followers have gone back to sleep, and so does each grace.
        for (int turn = 0; turn < 100 && status(manager).leases() > 0; turn++) {
            cluster.nodesExcept(List.of(manager)).forEach(SimulatedNode::pause);
            cluster.runFor(239 * MILLISECOND);
            cluster.nodes().forEach(SimulatedNode::resume);
            cluster.runFor(MILLISECOND);
        }

        assertThat(status(manager).isLockManager()).isTrue();
        assertThat(status(manager).leases()).isZero();
    }

    @Test
    void aLockManagerThatKeepsStallingStillEndsALeaseAndKeepsARenewedOne() {
        // A node with followers would hand the lead over.
        cluster.close();
        cluster = SimulatedCluster.start(1, 1, settings -> new NodeSettings(settings, settings()));
        db = cluster.connect();
        create(counters(memoryTable(MEMORY)));
        create(counters(diskTable(DISK)));
        LeaseId silent = await(db.leases().grantAsync(Duration.ofSeconds(3)));
        LeaseId renewed = await(db.leases().grantAsync(Duration.ofSeconds(3)));
        SimulatedNode manager = manager();
        long end = cluster.world().now() + 9 * SECOND;

        while (cluster.world().now() < end) {
            manager.pause();
            var _ = db.leases().renewAsync(renewed);
            cluster.runFor(250 * MILLISECOND);
            manager.resume();
            cluster.runFor(5 * MILLISECOND);
        }

        assertEnded(silent);
        await(db.leases().renewAsync(renewed));
    }

    @Test
    void aCallerThatLocksTheNumberOfAFutureLeaseOnlyDelaysItsGrant() {
        Version last = await(increment(db, "a", MEMORY, DISK)).version();
        cluster.nodes().forEach(node -> node.disks().forEach(disk -> disk.hang(300 * MILLISECOND, true)));
        var guess = db.runAsync(steps(steps -> {
            steps.put(DISK, id("cold"));
            steps.put(MEMORY, id("a")).lease(new LeaseId(new Version(last.epoch(), last.position() + 1)));
        }));
        cluster.runFor(10 * MILLISECOND);
        assertThat(status(manager()).locks()).isEqualTo(2);

        await(db.leases().grantAsync(Duration.ofSeconds(3)));

        assertFails(guess, ErrorCode.LEASE_ENDED);
    }

    @Test
    void endedLeasesAreForgottenWhileMoreKeepEnding() {
        load(100_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))));
        List<LeaseId> leases = many(600, _ -> grant(60_000));
        // The last rows of the table, so that every search ends with a delete on its way.
        load(
                leases.size(),
                (steps, number) -> steps.put(MEMORY, id("z" + number)).lease(leases.get(number)));

        for (LeaseId lease : leases) {
            var _ = db.leases().endAsync(lease);
            cluster.runFor(50 * Time.MICROSECOND);
        }

        assertThat(status(manager()).leases()).isLessThan(200);
    }

    @Test
    void manyLeasesThatExpireTogetherAreClosedAFewAtATime() {
        await(allOf(many(10_000, _ -> db.leases().grantAsync(Duration.ofSeconds(1)))));
        manager().kill();
        SimulatedNode manager = manager();

        long closed = greatestRiseInAPass(
                manager,
                status -> status.totals().memoryCommits(),
                () -> status(manager).leases() == 0);

        assertThat(closed).isBetween(1L, 1000L);
    }

    private LeaseId grant(long ttlMs) {
        return await(db.leases().grantAsync(Duration.ofMillis(ttlMs)));
    }

    private void putUnder(LeaseId lease, String id) {
        run(steps -> steps.put(MEMORY, row(id, 1)).lease(lease));
    }

    /** An ended lease is counted until the last of its rows has gone. */
    private void awaitLeases(long count) {
        cluster.await(count + " leases are left", () -> status(manager()).leases() == count);
    }

    private void assertEnded(LeaseId lease) {
        for (String table : List.of(MEMORY, DISK)) {
            assertFails(
                    db.runAsync(steps(steps -> {
                        steps.put(table, row("witness", 1));
                        steps.put(MEMORY, id("a")).lease(lease);
                    })),
                    ErrorCode.LEASE_ENDED,
                    lease.toString());
            assertThat(list(Scan.of(table))).isEmpty();
        }
        assertFails(db.leases().renewAsync(lease), ErrorCode.LEASE_ENDED);
    }
}

package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.MEMORY;
import static io.twinlog.simulation.sites.Pair.put;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A primary that has been reset may have been replaced meanwhile. */
class ReplacedPrimaryTest extends SiteScenario {
    private static final String WAITS = "has not taken over";

    @Test
    void itServesOnlyStaleReadsUntilALinkFencesIt() {
        write(east, "a");
        pair.follow().task().kill();
        east.nodes().forEach(SimulatedNode::kill);
        force(west);
        restart(east);
        Twinlog db = pair.at(east).withTimeout(Duration.ofSeconds(1));

        for (CompletableFuture<?> call : List.of(
                put(db, DISK, "a", 2),
                put(db, MEMORY, "a", 2),
                db.reads().getAsync(DISK, with("id", "a")),
                db.tables().dropAsync(DISK),
                db.leases().grantAsync(Duration.ofSeconds(5)),
                db.watchAsync(DISK, List.of(), null, _ -> {}))) {
            assertRefused(call, WAITS);
        }
        assertThat(pair.staleCount(db, DISK, "a")).isEqualTo(1);

        pair.startLink();
        pair.awaitPhase(east, Phase.FOLLOWING);
    }

    @Test
    void aNewClientThatMeetsItFirstMovesOnWithNoLink() {
        pair.follow().task().kill();
        east.nodes().forEach(SimulatedNode::kill);
        long epoch = force(west).epoch();
        restart(east);
        west.nodes().forEach(SimulatedNode::pause);
        Twinlog db = pair.atBoth();
        assertRefused(put(db, DISK, "a", 1), "unavailable");

        west.nodes().forEach(SimulatedNode::resume);

        assertThat(pair.await(db.reads().versionAsync()).epoch()).isGreaterThanOrEqualTo(epoch);
    }

    @Test
    void aLinkEndsTheWaitOfOneThatWasNotReplaced() {
        pair.follow();
        restart(east);

        write(east, "a");
        pair.awaitSameTables();
    }

    @Test
    void soDoesEitherWordOfTheOperator() {
        pair.follow().task().kill();
        restart(east);
        assertRefused(pair.site(east).promote(false, 0), WAITS);
        force(east);
        write(east, "a");

        restart(east);
        assertRefused(put(pair.at(east), DISK, "b", 1), WAITS);
        pair.await(pair.site(east).forgetOther());
        write(east, "b");
    }

    @Test
    void aChangeOfTheSchemaThatWaitsLeavesNoRefusalsInTheTrail() {
        pair.follow().task().kill();
        restart(east);
        east.runFor(SECOND);
        Version before = east.awaitLeader().node().disk().changeLog().head().version();

        assertRefused(pair.at(east).tables().dropAsync(DISK), WAITS);

        assertThat(east.awaitLeader().node().disk().changeLog().head().version())
                .isEqualTo(before);
    }

    @Test
    void aFailoverNeedsNoLink() {
        pair.follow().task().kill();

        east.awaitLeader().kill();

        write(east, "a");
    }

    @Test
    void aSiteThatHasTakenOverWaitsInTheSameWay() {
        SimulatedClient link = pair.follow();
        pair.switchTo(west);
        pair.awaitPhase(east, Phase.FOLLOWING);
        link.task().kill();

        restart(west);

        assertRefused(put(pair.at(west), DISK, "a", 1), WAITS);
    }

    @Test
    void soDoesItsReadReplicaUntilTheWaitEnds() {
        write(east, "a");
        pair.follow().task().kill();
        List<SimulatedNode> seats = List.copyOf(east.nodes());
        SimulatedNode replica = east.addReplica();
        replica.start();
        east.awaitReady(List.of(replica));
        seats.forEach(SimulatedNode::kill);
        seats.forEach(SimulatedNode::start);
        east.awaitReady(east.nodes());
        east.runFor(3 * SECOND);
        Twinlog db = Twinlog.options(east.firstAddresses())
                .readFrom(List.of(replica.seat().address()))
                .connect(east.newProcess());

        assertRefused(db.watchAsync(DISK, List.of(), null, _ -> {}), WAITS);
        assertRefused(db.reads().getAsync(DISK, with("id", "a")), WAITS);
        assertThat(pair.staleCount(db, DISK, "a")).isEqualTo(1);

        force(east);
        east.await("the replica serves", () -> replica.node().engine().memory().actsAsPrimary());
    }

    @Test
    @KnownBug(journal = "a-cut-off-old-primary-takes-writes", failsWith = "a write at the replaced site")
    void oneThatWasOnlyCutOffTakesNoWrites() {
        pair.follow().task().kill();
        force(west);
        write(west, "a");

        CompletableFuture<Result> stray = put(pair.at(east), DISK, "a", 2);
        east.await("it is answered", stray::isDone);

        assertThat(stray).as("a write at the replaced site").isCompletedExceptionally();
    }
}

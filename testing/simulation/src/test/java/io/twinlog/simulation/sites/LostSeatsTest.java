package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of a pair restarts without one seat, which the operator declares lost. That begins an era. */
class LostSeatsTest {
    private final Pair pair = new Pair(1);
    private final SimulatedCluster east = pair.east;
    private final SimulatedCluster west = pair.west;

    @AfterEach
    void close() {
        pair.close();
    }

    private static void goOnWithoutASeat(SimulatedCluster site, long epochAbove) {
        site.nodes().forEach(SimulatedNode::cutPower);
        List<SimulatedNode> lost = List.of(site.nodes().getLast());
        List<SimulatedNode> left = site.nodesExcept(lost);
        left.forEach(SimulatedNode::start);
        site.await(
                "they wait",
                () -> left.getFirst().node().cluster().status().waitingFor().contains("seats lost"));
        assertThat(site.await(site.declareLost(left.getFirst(), lost, epochAbove))
                        .done())
                .isTrue();
        site.awaitReady(left);
    }

    private Version write(SimulatedCluster site, String id) {
        return pair.await(put(pair.at(site), DISK, id, 1)).version();
    }

    private void assertTakesNoWrites(SimulatedCluster site) {
        assertThatThrownBy(() -> write(site, "stray")).hasMessageContaining("not the primary");
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7, 20_000_000_000_007L})
    void aStandbyGoesOnFollowingAndCanTakeOver(long epochAbove) {
        pair.follow();
        goOnWithoutASeat(west, epochAbove);
        Version last = write(east, "a");

        assertTakesNoWrites(west);
        pair.awaitSameTables();
        assertThat(pair.switchTo(west).version()).isGreaterThan(last);
        pair.awaitPhase(east, Phase.FOLLOWING);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 7})
    void aPrimarysStandbyKeepsItsTablesUntilItIsCopiedAgain(long epochAbove) {
        pair.follow();
        write(east, "a");
        pair.awaitSameTables();
        goOnWithoutASeat(east, epochAbove);
        Version last = write(east, "b");

        west.await("it says why it waits", () -> pair.recordOf(west).problem().contains("--discard"));
        assertThat(pair.staleCount(pair.at(west), DISK, "a")).isEqualTo(1);

        pair.await(Sites.start(pair.site(west), pair.site(east), true));
        pair.awaitPhase(west, Phase.FOLLOWING);
        assertThat(pair.switchTo(west).version()).isGreaterThan(last);
        assertThat(pair.staleCount(pair.at(west), DISK, "b")).isEqualTo(1);
    }

    @Test
    void aFencedSiteStaysFenced() {
        pair.follow().task().kill();
        pair.await(pair.site(east).fence());
        goOnWithoutASeat(east, Generations.start(2) + 7);

        assertTakesNoWrites(east);
    }

    @Test
    void aReplacedPrimaryThatIsGivenItsSuccessorsEpochComesUpFenced() {
        pair.follow().task().kill();
        pair.await(pair.site(west).promote(true, 0));
        goOnWithoutASeat(east, write(west, "a").epoch());

        assertTakesNoWrites(east);
        pair.startLink();
        east.await("it says why it waits", () -> pair.recordOf(east).problem().contains("--discard"));
        write(west, "b");
    }

    @Test
    void aPrimaryThatIsGivenALaterSitesEpochGoesOnAboveItOnlyIfItIsForced() {
        pair.follow().task().kill();
        long seen = Generations.start(6) + 7;
        goOnWithoutASeat(east, seen);
        assertTakesNoWrites(east);

        pair.await(pair.site(east).promote(true, 0));

        assertThat(write(east, "a").epoch()).isGreaterThan(seen);
    }
}

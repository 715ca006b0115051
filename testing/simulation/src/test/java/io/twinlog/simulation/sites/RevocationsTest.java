package io.twinlog.simulation.sites;

import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.standby.Nodes;
import io.twinlog.standby.Sites;
import io.twinlog.standby.StandbyConfirmation;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.CredentialHold;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the credentials counts as done only once no other site can take the old ones. */
class RevocationsTest {
    private static final String CREDENTIALS = CredentialChanges.TABLE;
    private static final String NO_LINK = "See that the link runs";

    private final Pair pair = new Pair(1);
    private final SimulatedCluster east = pair.east;
    private final SimulatedCluster west = pair.west;
    private long changes;

    @BeforeEach
    void createTable() {
        createCredentials(pair);
    }

    static void createCredentials(Pair pair) {
        pair.await(pair.at(pair.east)
                .tables()
                .createAsync(
                        Pair.definition(TableBuilder.diskTable(CREDENTIALS)).build()));
    }

    @AfterEach
    void close() {
        pair.close();
    }

    private Version change(SimulatedCluster primary) {
        return pair.await(put(pair.at(primary), CREDENTIALS, "app", ++changes)).version();
    }

    private String obstacleTo(Version change, SimulatedCluster asked) {
        return pair.await(StandbyConfirmation.await(pair.site(asked), change, Duration.ofSeconds(9)));
    }

    private String obstacleAt(SimulatedCluster primary) {
        return obstacleTo(change(primary), primary);
    }

    @Test
    void aClusterWithNoOtherSiteWaitsForNothingAndStoresNothing() {
        assertThat(obstacleAt(east)).isEmpty();
        assertThat(pair.recordOf(east).serial()).isZero();
    }

    @Test
    void itWaitsForTheLinkInEitherDirection() {
        SimulatedClient link = pair.follow();
        for (SimulatedCluster primary : List.of(east, west)) {
            link.task().kill();
            assertThat(obstacleAt(primary)).contains(NO_LINK, "standby forget");

            link = pair.startLink();
            assertThat(obstacleAt(primary)).isEmpty();
            SimulatedCluster standby = pair.otherThan(primary);
            assertThat(pair.staleCount(pair.at(standby), CREDENTIALS, "app")).isEqualTo(changes);

            pair.switchTo(standby);
            assertThat(obstacleAt(standby)).isEmpty();
        }
    }

    @Test
    void itNamesASeatOfTheStandbyThatDoesNotAnswer() {
        pair.follow();
        SimulatedNode absent = west.nodesExcept(List.of(west.awaitLeader())).getFirst();
        absent.pause();
        assertThat(obstacleAt(east)).contains("no word from " + absent.name());

        absent.resume();
        assertThat(obstacleAt(east)).isEmpty();
    }

    /** As on real nodes, each has yet to read the change when it is first asked, and a paused one uses up the call's time. */
    private Nodes slowToObey(Nodes prompt) {
        Set<List<Object>> asked = new HashSet<>();
        return new Nodes() {
            @Override
            public CompletableFuture<?> keepChangesAfter(Twinlog site, Version version) {
                return prompt.keepChangesAfter(site, version);
            }

            @Override
            public CompletableFuture<List<Holder>> seats(Twinlog site) {
                return prompt.seats(site);
            }

            @Override
            public CompletableFuture<Boolean> obeysCredentials(Twinlog site, String address, Version version) {
                boolean isFirst = asked.add(List.of(address, version));
                CompletableFuture<Boolean> answer = new CompletableFuture<>();
                boolean obeys = prompt.obeysCredentials(site, address, version).join();
                site.threads().after(obeys ? 0 : site.timeout().toNanos(), () -> answer.complete(obeys && !isFirst));
                return answer;
            }
        };
    }

    @Test
    void itNamesNoSeatThatHasObeyedMeanwhile() {
        pair.follow().task().kill();
        pair.startLink(this::slowToObey);
        SimulatedNode absent = west.nodesExcept(List.of(west.awaitLeader())).getFirst();
        absent.pause();

        assertThat(obstacleAt(east))
                .contains("no word from "
                        + new Holder(absent.name(), absent.seat().address()) + ". ");
    }

    @Test
    void aDeadReplicaOfTheStandbyCanBeForgottenThere() {
        pair.await(pair.at(east).tables().createAsync(CredentialHolders.TABLE));
        pair.follow();
        SimulatedNode replica = west.addReplica();
        replica.start();
        west.awaitReady(List.of(replica));
        west.await("it is recorded", () -> replica.node().holderRecord().keep());
        replica.kill();
        assertThat(obstacleAt(east)).contains("no word from " + replica.name());

        assertThatThrownBy(() -> pair.await(Sites.start(pair.site(west), pair.site(east), true)))
                .as("a new copy, which would lose the record of it")
                .hasMessageContaining("read replicas");

        List<Holder> holders = pair.await(pair.site(west).holders());
        assertThat(holders)
                .containsExactly(new Holder(replica.name(), replica.seat().address()));
        pair.await(pair.site(west).forget(holders));

        assertThat(obstacleAt(east)).isEmpty();
    }

    @Test
    void itWaitsForAFencedSiteThatCannotFollowUntilThatIsForgotten() {
        pair.follow().task().kill();
        change(east);
        pair.await(pair.site(west).promote(true, 0));
        pair.startLink();
        east.await("it cannot follow", () -> !pair.recordOf(east).problem().isEmpty());
        assertThat(obstacleAt(west)).contains("may still take the old credentials");

        pair.await(pair.site(west).forgetOther());
        assertThat(obstacleAt(west)).isEmpty();

        pair.await(Sites.start(pair.site(east), pair.site(west), true));
        pair.awaitPhase(east, Phase.FOLLOWING);
        assertThat(obstacleAt(west)).isEmpty();
        pair.awaitSameTables();
    }

    @Test
    void aChangeThatAForcedSwitchHasLostIsNotConfirmed() {
        pair.follow().task().kill();
        Version lost = change(east);
        pair.await(pair.site(west).promote(true, 0));
        pair.await(pair.site(west).forgetOther());

        assertThat(obstacleTo(lost, west)).contains("changed their roles");
    }

    @Test
    void noStandbyIsReplacedUntilItIsForgotten() {
        pair.follow();
        try (SimulatedCluster third = west.startSite("t")) {
            assertThatThrownBy(() -> pair.await(Sites.start(pair.site(third), pair.site(east), false)))
                    .hasMessageContaining("standby forget");
        }
    }

    @Test
    void aStandbyWhoseDisksWentBackHoldsItsCredentialsUntilItHasCaughtUp() {
        SimulatedClient link = pair.follow();
        List<Runnable> copies = west.nodes().stream().map(OldCopies::take).toList();
        assertThat(obstacleAt(east)).isEmpty();
        link.task().kill();

        west.nodes().forEach(SimulatedNode::kill);
        copies.forEach(Runnable::run);
        west.nodes().forEach(OldCopies::startRestored);
        west.awaitReady(west.nodes());

        assertHoldsItsCredentials(pair, west);
        pair.startLink();
        pair.awaitSameTables();
    }

    @Test
    void soDoesOneThatWasGivenUpAndIsTakenBack() {
        pair.follow().task().kill();
        pair.await(pair.site(east).forgetOther());
        assertThat(obstacleAt(east)).isEmpty();

        pair.await(Sites.start(pair.site(west), pair.site(east), false));

        assertHoldsItsCredentials(pair, west);
        pair.startLink();
        pair.awaitSameTables();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theHoldOfOneThatIsPromotedBeforeThatOutlastsAnySwitch(boolean copiesAnew) {
        promoteAHeldStandbyAndGoBack(pair, copiesAnew);
    }

    /** Both sites must then still hold their credentials. */
    static void promoteAHeldStandbyAndGoBack(Pair pair, boolean copiesAnew) {
        SimulatedCluster east = pair.east;
        SimulatedCluster west = pair.west;
        pair.follow().task().kill();
        pair.await(pair.site(east).forgetOther());
        pair.await(Sites.start(pair.site(west), pair.site(east), false));
        pair.await(pair.site(west).promote(true, 0));
        if (copiesAnew) {
            pair.await(Sites.start(pair.site(east), pair.site(west), true));
        }

        pair.startLink();
        pair.awaitPhase(east, Phase.FOLLOWING);
        pair.switchTo(east);
        pair.awaitPhase(west, Phase.FOLLOWING);

        List.of(east, west).forEach(site -> assertHoldsItsCredentials(pair, site));
        pair.awaitSameTables();
    }

    private static void assertHoldsItsCredentials(Pair pair, SimulatedCluster site) {
        assertThat(pair.await(pair.at(site).staleReads().scanAsync(Scan.of(CREDENTIALS)))
                        .rows())
                .anyMatch(row -> row.getString("id").charAt(0) == CredentialHold.MARK);
    }
}

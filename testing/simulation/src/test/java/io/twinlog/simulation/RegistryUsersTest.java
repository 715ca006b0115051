package io.twinlog.simulation;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.simulation.world.Task;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A live ID goes only to the same user or to an entitled one, whether or not its row is there at the time. */
class RegistryUsersTest {
    private static final Claimant ADA = new Claimant("ada", false);
    private static final Claimant BOB = new Claimant("bob", false);
    private static final Claimant ENTITLED_ADA = new Claimant("ada", true);
    private static final Claimant ENTITLED_BOB = new Claimant("bob", true);

    /** Each has a client ID of its own. */
    private record Contest(Claimant first, Claimant second, boolean secondWins) {}

    private static final List<Contest> CONTESTS = List.of(
            new Contest(ADA, ADA, true),
            new Contest(ADA, BOB, false),
            new Contest(ADA, ENTITLED_BOB, true),
            new Contest(ENTITLED_ADA, ADA, true),
            new Contest(ENTITLED_ADA, BOB, false),
            new Contest(ENTITLED_ADA, ENTITLED_BOB, true));

    private final SimulatedCluster cluster = SimulatedCluster.start(4, 3);
    private final Registry plain =
            cluster.await(Registry.of(cluster.connect(), "plain").openAsync());
    private final Registry east = open("east");
    private final Task eastProcess = cluster.clients().getLast().task();
    private final Registry west = open("west");
    private final Task westProcess = cluster.clients().getLast().task();

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void onlyTheSameUserOrAnEntitledOneDisplaces() {
        for (Contest contest : CONTESTS) {
            Registration first = admitted(east, contest.toString(), contest.first);
            CompletableFuture<Admission> second = admit(west, contest.toString(), contest.second);
            cluster.runFor(3 * SECOND);

            assertThat(first.isLive()).as(contest.toString()).isNotEqualTo(contest.secondWins);
            if (contest.secondWins) {
                assertOwns(second.resultNow().registration());
            } else {
                assertThat(second.exceptionNow()).hasMessageContaining("in use");
            }
        }
    }

    @Test
    void aDeviceThatChangesItsUserWaitsForItsOwnRelease() {
        Registration first = admitted(east, "pump", ADA);
        CompletableFuture<Admission> second = admit(west, "pump", BOB);
        cluster.runFor(500 * MILLISECOND);
        first.release();
        assertOwns(cluster.await(second).registration());
    }

    enum Gap {
        LEASE_EXPIRED,
        RESET_BETWEEN_THE_TWO,
        RESET_AFTER_BOTH_AND_THE_FIRST_IS_BACK_FIRST,
        RESET_AFTER_BOTH_AND_THE_SECOND_IS_BACK_FIRST
    }

    @ParameterizedTest
    @EnumSource
    void anIdThatOnlySeemedFreeEndsWithTheSameOwner(Gap gap) {
        List<Registration> firsts = CONTESTS.stream()
                .map(contest -> admitted(east, contest.toString(), contest.first))
                .toList();
        eastProcess.pause();
        cluster.runFor(3 * SECOND);
        if (gap == Gap.RESET_BETWEEN_THE_TWO) {
            reset();
        }
        List<Registration> seconds = CONTESTS.stream()
                .map(contest -> admitted(west, contest.toString(), contest.second))
                .toList();
        if (gap == Gap.RESET_AFTER_BOTH_AND_THE_FIRST_IS_BACK_FIRST) {
            westProcess.pause();
            reset();
            eastProcess.resume();
            cluster.runFor(5 * SECOND);
            westProcess.resume();
        } else {
            if (gap == Gap.RESET_AFTER_BOTH_AND_THE_SECOND_IS_BACK_FIRST) {
                reset();
            }
            eastProcess.resume();
        }
        cluster.runFor(10 * SECOND);

        for (int i = 0; i < CONTESTS.size(); i++) {
            Registration winner = (CONTESTS.get(i).secondWins ? seconds : firsts).get(i);
            assertThat(List.of(firsts.get(i), seconds.get(i)))
                    .filteredOn(Registration::isLive)
                    .containsExactly(winner);
            assertOwns(winner);
        }
    }

    @Test
    void aDroppedTableComesBackWithItsUsers() {
        Registration first = admitted(east, "pump", ADA);
        cluster.await(cluster.connect().tables().dropAsync(east.clientsTable()));
        cluster.runFor(5 * SECOND);
        CompletableFuture<Admission> second = admit(west, "pump", BOB);
        cluster.runFor(3 * SECOND);

        assertThat(second.exceptionNow()).hasMessageContaining("in use");
        assertOwns(first);
    }

    @Test
    void brokersThatKnowNoUsersShareTheTablesAndGoByTheLatest() {
        Registry later = cluster.await(Registry.of(cluster.connect(), "later").openAsync());
        for (Registry old : List.of(plain, later)) {
            admitted(east, "pump", ADA);
            assertOwns(cluster.await(old.admitAsync("pump", Arguments.none(), _ -> {}))
                    .registration());
        }
        assertOwns(admitted(west, "pump", BOB));
        assertThatThrownBy(() -> plain.arrive().as(ADA)).hasMessageContaining("byUser()");
    }

    private void reset() {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
    }

    private void assertOwns(Registration connection) {
        assertThat(cluster.await(plain.ownerAsync(connection.clientId())).map(Owner::connection))
                .contains(connection.connection());
    }

    private Registry open(String broker) {
        return cluster.await(Registry.of(cluster.connect(), broker)
                .ttl(Duration.ofSeconds(1))
                .byUser()
                .openAsync());
    }

    private Registration admitted(Registry broker, String clientId, Claimant user) {
        return cluster.await(admit(broker, clientId, user)).registration();
    }

    private static CompletableFuture<Admission> admit(Registry broker, String clientId, Claimant user) {
        return broker.arrive().as(user).admitAsync(clientId, Arguments.none(), _ -> {});
    }
}

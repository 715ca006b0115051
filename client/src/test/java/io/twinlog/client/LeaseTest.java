package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaseTest extends ScriptedTest {
    private static final Duration TTL = Duration.ofSeconds(2);

    private final List<Lease.State> heard = new ArrayList<>();

    private Lease hold(Twinlog db) {
        CompletableFuture<Lease> lease = db.leases().holdAsync(TTL, heard::add);
        cluster.nextCall().done(3);
        return cluster.outcome(lease);
    }

    @Test
    void theHolderDoubtsWithinATtlOfSendingItsLastConfirmedRenewal() {
        Lease lease = hold(cluster.connect());
        Received renewal = cluster.nextCall();
        long sentAt = cluster.millis();
        cluster.pass(900);
        renewal.done(3);
        Received unanswered = cluster.nextCall();

        cluster.pass(sentAt + 1700 - cluster.millis());
        assertThat(heard).isEmpty();
        cluster.pass(200);
        assertThat(heard).containsExactly(Lease.State.IN_DOUBT);
        assertThat(lease.isHeld()).isFalse();

        unanswered.done(3);
        cluster.nextCall().fail(ErrorCode.LEASE_ENDED);
        cluster.pass(5000);
        assertThat(heard).containsExactly(Lease.State.IN_DOUBT, Lease.State.HELD, Lease.State.ENDED);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aRenewalPassesABacklogOfOtherCalls() {
        Twinlog db = cluster.connect();
        hold(db);
        for (int i = 0; i < 30_000; i++) {
            db.run(WRITE, Arguments.none(), (result, error) -> {});
        }
        cluster.pass(600);
        assertThat(cluster.calls.size()).isLessThan(30_000);
        assertThat(cluster.calls).anyMatch(call -> call.command() instanceof Command.RenewLease);
    }

    @Test
    void aStandingLeaseIsReplacedAfterAReset() {
        List<Lease> leases = new ArrayList<>();
        CompletableFuture<StandingLease> standing = cluster.connect().leases().keepAsync(TTL, leases::add);
        cluster.nextCall().done(3);
        cluster.pass(1);
        cluster.reset();
        cluster.nextCall().done(2, 1, new byte[0]);
        cluster.pass(1);
        assertThat(leases).extracting(Lease::epoch).containsExactly(1L, 2L);
        assertThat(leases).extracting(Lease::state).containsExactly(Lease.State.ENDED, Lease.State.HELD);
        assertThat(cluster.outcome(standing).current()).isSameAs(leases.get(1));
    }

    @Test
    void aStandingLeasesListenerHearsOfTheClientsClosureEvenBetweenTwoLeases() {
        List<Lease.State> states = new ArrayList<>();
        Twinlog db = cluster.connect();
        var unused = db.leases().keepAsync(TTL, lease -> states.add(lease.state()));
        cluster.nextCall().done(3);
        cluster.nextCall().fail(ErrorCode.LEASE_ENDED);
        cluster.pass(1);
        db.close();
        cluster.pass(5000);
        assertThat(states).containsExactly(Lease.State.HELD, Lease.State.ENDED);
    }

    @Test
    void aClosedClientsErrorsAreNotRetryableEvenAfterARefusal() {
        Twinlog db = cluster.connect();
        CompletableFuture<Result> refusedOnce = write(db);
        cluster.nextCall().fail(ErrorCode.OVERLOADED);
        cluster.schedule(ScriptedCluster.MS / 5, db::close);
        for (TwinlogException error : List.of(failure(refusedOnce), failure(write(db)))) {
            assertThat(error).isInstanceOf(TwinlogException.Closed.class);
            assertThat(error.retryable()).isFalse();
        }
    }

    @Test
    void reregistrationIsTiedToItsEpochAndReportsTheLosers() {
        List<Integer> items = IntStream.range(0, 5000).boxed().toList();
        CompletableFuture<List<Integer>> lost =
                cluster.connect().reregisterAsync(1, WRITE, items, item -> new Arguments().add(item));
        for (int item : items) {
            Received claim = cluster.nextCall();
            assertThat(claim.call().epoch()).isEqualTo(1);
            if (item % 2000 == 7) {
                claim.fail(ErrorCode.CONDITION_FAILED);
            } else {
                claim.done(item);
            }
        }
        assertThat(cluster.outcome(lost)).containsExactly(7, 2007, 4007);
    }
}

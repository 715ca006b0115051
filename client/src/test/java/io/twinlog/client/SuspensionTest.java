package io.twinlog.client;

import static io.twinlog.client.ScriptedCluster.MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.ScriptedCluster.Received;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Results;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** While a machine is suspended its steady clock stands still, and only its wall clock moves. */
class SuspensionTest extends ScriptedTest {
    private static final long HOUR = 3_600_000 * MS;

    private final List<Lease.State> heard = new ArrayList<>();

    private Lease hold(Duration ttl) {
        CompletableFuture<Lease> lease = cluster.connect().leases().holdAsync(ttl, heard::add);
        cluster.nextCall().done(3);
        return cluster.outcome(lease);
    }

    @Test
    void aLeaseIsInDoubtOnWakingAndHeldAgainOnceItIsRenewed() {
        Lease lease = hold(Duration.ofMinutes(10));
        cluster.wallClockAhead += HOUR;
        assertThat(lease.state()).isEqualTo(Lease.State.IN_DOUBT);

        cluster.pass(150);
        assertThat(heard).containsExactly(Lease.State.IN_DOUBT);
        cluster.calls.remove().done(3);
        cluster.pass(1);
        assertThat(heard).containsExactly(Lease.State.IN_DOUBT, Lease.State.HELD);
    }

    @Test
    void aRenewalFromBeforeTheSuspensionProvesNothing() {
        Lease lease = hold(Duration.ofSeconds(2));
        Received renewal = cluster.nextCall();
        cluster.wallClockAhead += HOUR;
        renewal.done(3);
        cluster.pass(1);
        assertThat(lease.state()).isEqualTo(Lease.State.IN_DOUBT);
    }

    @Test
    void aWallClockThatIsSetBackNeitherCausesDoubtNorHidesASuspension() {
        Lease lease = hold(Duration.ofSeconds(2));
        cluster.wallClockAhead -= HOUR;
        cluster.pass(300);
        assertThat(lease.isHeld()).isTrue();
        cluster.wallClockAhead += 5000 * MS;
        assertThat(lease.isHeld()).isFalse();
    }

    @Test
    void aMirrorAgesByTheSuspensionUntilItHasAskedAgain() {
        CompletableFuture<Mirror> opening = cluster.connect().mirrorAsync("memory", List.of());
        cluster.nextCall().done(1, 10, cluster.schema.encode());
        cluster.nextCall().done(10);
        ByteSink page = new ByteSink();
        Results.writeRows(page, 0, MEMORY.id(), List.of(), false);
        cluster.nextCall().done(1, 10, page.toByteArray());
        Mirror mirror = cluster.outcome(opening);

        cluster.wallClockAhead += HOUR;
        assertThat(mirror.age()).isGreaterThanOrEqualTo(Duration.ofHours(1));
        assertThat(mirror.isFollowing()).isFalse();
        assertThatThrownBy(mirror::rows).isInstanceOf(TwinlogException.Refused.class);

        cluster.nextCall().done(10);
        cluster.pass(1);
        assertThat(mirror.isFollowing()).isTrue();
    }

    @Test
    void aWatchIsNotFollowingUntilItsNodeIsHeardFromAgain() {
        CompletableFuture<Watch> opening = cluster.connect().watchAsync("memory", List.of(), null, event -> {});
        cluster.nextCall().done(10);
        Watch watch = cluster.outcome(opening);
        assertThat(watch.isFollowing()).isTrue();

        cluster.wallClockAhead += HOUR;
        assertThat(watch.isFollowing()).isFalse();
        cluster.pass(1000);
        assertThat(watch.isFollowing()).isTrue();
    }
}

package io.twinlog.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.ProbedPath;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage.Probe;
import io.twinlog.cluster.messages.PeerMessage.ProbeReply;
import io.twinlog.ports.Clock;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A busy follower answers its leader's probe. Only the time on the network may count, or it would pass for loss. */
class ProbesTest {
    private static final long MS = 1_000_000;

    private final Machine machine = new Machine();
    private final ClusterContext context = new ClusterContext(
            ClusterSettings.defaults("b", List.of(new Seat("a", "a:1"), new Seat("b", "b:1"))),
            new Ports(machine, new Random(1), machine, null, null));
    private final Probes follower = new Probes(context, new Peers(context));
    private final ProbedPath fromLeader = new ProbedPath();

    @Test
    void aProbeThatWaitsThroughBothHalvesOfAPassIsNotLate() {
        Probe probe = send();
        pollAfter(30 * MS);
        machine.now += 6 * MS;
        assertThat(roundTrip(probe)).isZero();
    }

    @Test
    void anAnswerThatWaitsForTheProcessorAsItLeavesIsNotLate() {
        machine.flushNanos = 30 * MS;
        assertThat(roundTrip(send())).isZero();
    }

    @Test
    void aProbeThatIsSentAgainByTheNetworkIsLateThoughTheLoopIsAlwaysBusy() {
        Probe probe = send();
        for (int pass = 0; pass < 20; pass++) {
            pollAfter(10 * MS);
        }
        assertThat(roundTrip(probe)).isEqualTo(180 * MS);
    }

    private Probe send() {
        follower.examine();
        fromLeader.onSent(machine.now);
        return new Probe(machine.now, false, false, false, List.of());
    }

    private void pollAfter(long nanos) {
        machine.now += nanos;
        var _ = follower.poll(0, false, machine.now);
    }

    private long roundTrip(Probe probe) {
        follower.onProbe("a", probe);
        for (ProbeReply reply : machine.replies) {
            var _ = fromLeader.take(reply, true, 0, machine.now);
        }
        assertThat(fromLeader.roundTrips.count(0)).isOne();
        return fromLeader.roundTrips.usual(0, Long.MAX_VALUE);
    }

    private static final class Machine implements Clock, PeerNetwork {
        final List<ProbeReply> replies = new ArrayList<>();
        long now;
        long flushNanos;

        @Override
        public long nowNanos() {
            return now;
        }

        @Override
        public long wallMillis() {
            return 0;
        }

        @Override
        public void send(String address, Lane lane, List<ByteBuffer> parts) {
            replies.add((ProbeReply) PeerCodec.decode(new ByteSource(PeerNetwork.join(parts)), FeatureLevel.HIGHEST)
                    .message());
        }

        @Override
        public void flush() {
            now += flushNanos;
        }

        @Override
        public void forget(String address) {}

        @Override
        public void watch(String address, long process) {}
    }
}

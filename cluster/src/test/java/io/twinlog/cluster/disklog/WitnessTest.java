package io.twinlog.cluster.disklog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.Departure;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.DiskTestimony;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.Rivalries;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.cluster.messages.Testimony;
import io.twinlog.cluster.messages.Vouching;
import io.twinlog.ports.Clock;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.ports.Ports;
import io.twinlog.ports.Store;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The lock manager has outvoted the disk of a node that runs the last release. */
class WitnessTest {
    private static final List<Seat> SEATS = Seat.parseList("a=a:1,b=b:1");
    private static final Member OUTVOTED = new Member("b", 7);
    private static final Configuration VOTERS = new Configuration(List.of(new Member("a", 6), OUTVOTED), List.of());

    private final ClusterContext context = new ClusterContext(
            ClusterSettings.defaults("a", SEATS),
            new Ports(idle(Clock.class), new Random(1), idle(PeerNetwork.class), idle(Store.class), idle(Store.class)));
    private final Peers peers = new Peers(context);
    private Witness witness = new Witness(context, peers);

    @BeforeEach
    void outvote() {
        context.join(new BootstrapConfig(1, 2, SEATS, VOTERS.voters(), 0, 1));
        hearProcess(1);
        witness.noteOutvoted(OUTVOTED.seat(), OUTVOTED.id());
    }

    @Test
    void theVerdictOutlastsTheLockManager() {
        List<Sighting> stored = witness.sightings();
        witness = new Witness(context, peers);
        witness.open(stored);
        hearProcess(2);
        assertThat(witness.verdicts())
                .as("the verdicts after both restarts")
                .extracting(Sighting::disk)
                .containsExactly(OUTVOTED);
    }

    /** It does nothing, and any time that it tells is zero. */
    private static <T> T idle(Class<T> port) {
        return port.cast(Proxy.newProxyInstance(port.getClassLoader(), new Class<?>[] {port}, (_, _, _) -> 0L));
    }

    private void hearProcess(long process) {
        NodeReport report = new NodeReport(
                context.bootstrapConfig(),
                context.config(),
                new NodeState(0, 1, false, true, true, true, false, false, DiskPhase.ACTIVE, true, true, true, false),
                new DiskReport(OUTVOTED.id(), 0, Boots.NONE, Position.START, VOTERS, 0, 0, List.of()),
                0,
                true,
                FeatureLevel.LOWEST_LIVE,
                FeatureLevel.LOWEST_LIVE,
                new Testimony(VOTERS, List.of(), List.of()),
                new DiskTestimony(1, DiskTestimony.Trust.SOUND, 0, List.of(), List.of()),
                0,
                "",
                new Vouching(true, false, false, false, 0, List.of(), 0, 0, false, false),
                Departure.NONE,
                false,
                context.intervals.silence(),
                List.of(),
                false,
                Rivalries.NONE,
                false);
        Beacon beacon = new Beacon(
                "b:1", "a", process, 0, context.process.id(), Long.MAX_VALUE, 0, new byte[0], Lineage.UNKNOWN);
        assertThat(peers.get(OUTVOTED.seat()).take(beacon, report)).isTrue();
        witness.review(VOTERS);
    }
}

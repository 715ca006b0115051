package io.twinlog.cluster.membership;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.Testimony;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;

/** Keeps a lifeline to the process in each other seat, and gives this node's {@link Testimony}. */
public final class CrashDetector {
    private static final Logger LOG = NodeLog.of(CrashDetector.class);
    private static final int MAX_DEATHS = 4 * Seat.MAX_SEATS;

    private final ClusterContext context;
    private final Peers peers;
    private final Map<Long, Long> diedAt = new HashMap<>();
    private Configuration voters = Configuration.UNKNOWN;
    private long revision;
    private boolean seatsMayHaveChanged;

    public CrashDetector(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    /**
     * Takes back the report of a death if the process sends a beacon too late for it to have been in flight when it
     * died.
     */
    public void onBeacon(Peer peer, Beacon beacon) {
        Long died = diedAt.get(beacon.process());
        if (died != null && (peer.answeredAfter() > died || longAgo(died))) {
            diedAt.remove(beacon.process());
            LOG.warn("{} still runs, although its lifeline ended as if it had died", peer.seat);
        }
        if (peer.inTouch() && !diedAt.containsKey(beacon.process())) {
            context.ports.network().watch(context.addressOf(peer.seat), beacon.process());
        }
    }

    public void onLifelineEnded(long process, LifelineEnd end) {
        if (end.provesDeath()) {
            if (diedAt.size() >= MAX_DEATHS) {
                diedAt.keySet()
                        .retainAll(voters.members().stream().map(Member::id).toList());
            }
            diedAt.put(process, context.now());
        }
    }

    /**
     * Seats that were added and removed again behind this node's back could have replaced voters without it. So after any
     * change of seats that it may have missed, it vouches for nobody until its log has newer voters.
     */
    private void follow(Configuration newest) {
        ClusterConfig config = context.config();
        seatsMayHaveChanged = newest.equals(voters)
                && (seatsMayHaveChanged || config.revision() > revision + 1 || !(config.changing() || seated()));
        voters = newest;
        revision = config.revision();
    }

    /** @param newest the newest configuration in this node's memory log */
    public Testimony testimony(Configuration newest) {
        follow(newest);
        boolean vouches = seated() && !context.config().changing() && !seatsMayHaveChanged;
        Configuration vouched = vouches ? voters : Configuration.UNKNOWN;
        return new Testimony(
                vouched,
                vouched.members().stream().filter(this::sawDie).toList(),
                peers.present().stream().map(Peer::process).toList());
    }

    private boolean seated() {
        List<String> seats = Seat.names(context.config().seats());
        return seatsOf(voters.voters()).equals(seats)
                && (!voters.isJoint() || seatsOf(voters.outgoing()).equals(seats));
    }

    private static List<String> seatsOf(List<Member> members) {
        return members.stream().map(Member::seat).toList();
    }

    /** Whether this node saw the process die, or one that it hears did. */
    public boolean anyoneSawDie(Member process) {
        return sawDie(process)
                || peers.present().stream()
                        .anyMatch(peer -> peer.report().testimony().dead().contains(process));
    }

    private boolean sawDie(Member process) {
        Long died = diedAt.get(process.id());
        return died != null && longAgo(died);
    }

    /** Whether so much time has passed that a process which still ran would have sent its next beacon. */
    private boolean longAgo(long time) {
        return context.now() - time > context.intervals.calm() + context.intervals.heartbeat();
    }
}

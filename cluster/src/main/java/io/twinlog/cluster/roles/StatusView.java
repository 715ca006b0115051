package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.ClusterStatus.Contact;
import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.DiskMember;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.PeerLead;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.NodeState;
import io.twinlog.raft.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts what a seated node knows into words and tables for an operator. */
final class StatusView {
    private final ClusterContext context;
    private final SeatedNode node;
    private final EpochTables tables;

    StatusView(ClusterContext context, SeatedNode node, EpochTables tables) {
        this.context = context;
        this.node = node;
        this.tables = tables;
    }

    String waitingFor() {
        NodeState own = node.standing();
        RaftGroup disk = node.members.diskGroup();
        List<String> old = node.disk.oldMajority();
        if (!old.isEmpty()) {
            return String.join(", ", old)
                    + " run on old copies of their data folders, and their history has forked from this node's."
                    + " Start them on their latest folders. Or, to give up this node's commits, start it on an empty folder";
        }
        if (disk == null) {
            return node.disk.reporter.obstacle() + absentees() + new DiskWaits(context, node).describe();
        }
        if (node.disk.rivalHistories.waits()) {
            return node.disk.rivalHistories.obstacle();
        }
        if (!context.config().allSeats().contains(context.name())) {
            return "this node has no seat in the cluster";
        }
        if (node.members.diskLeader() == null) {
            return "the disk log has no leader" + (diskTrouble().isEmpty() ? "" : ", and " + diskTrouble())
                    + absentees() + new DiskWaits(context, node).describe();
        }
        if (!node.members.memoryLed()) {
            return whyNoMemoryLeader();
        }
        if (!node.members.led()) {
            return "the lead of both logs is moving to one node";
        }
        if (!node.disk.reporter.obstacle().isEmpty()) {
            return node.disk.reporter.obstacle();
        }
        if (!own.memoryWhole()) {
            return "this node is copying the memory tables";
        }
        if (!own.up() || !own.memoryCaughtUp()) {
            return "this node is catching up with the memory log";
        }
        if (!own.diskCaughtUp() || !disk.isSettledVoter()) {
            return "this node is catching up with the disk log";
        }
        List<String> unreachedBy = unreachedBy();
        if (!unreachedBy.isEmpty()) {
            return String.join(", ", unreachedBy) + " cannot reach this node yet";
        }
        return own.stopping() ? "this node is stopping" : "";
    }

    /** Names the disks that finish no writes, if the others make no majority. */
    String diskTrouble() {
        List<String> refusing = new ArrayList<>();
        if (node.disk.phase().inGroup() && !node.disk.healthy()) {
            refusing.add(context.name());
        }
        List<String> working = new ArrayList<>(node.disk.healthy() ? List.of(context.name()) : List.of());
        for (Peer peer : node.peers.present()) {
            if (peer.standing().diskPhase().inGroup()) {
                (peer.standing().diskHealthy() ? working : refusing).add(peer.seat);
            }
        }
        return refusing.isEmpty() || context.config().hasMajority(working::contains)
                ? ""
                : "the disks of " + String.join(", ", refusing.stream().sorted().toList())
                        + " are full, failing or hung";
    }

    ClusterStatus status() {
        ClusterConfig config = context.provenConfig();
        Map<String, NodeReport> reports = new TreeMap<>();
        reports.put(context.name(), node.report());
        node.peers.seated().stream()
                .filter(Peer::heardSinceBreak)
                .forEach(peer -> reports.put(peer.seat, peer.report()));
        List<SeatStatus> seats = config.allSeats().stream()
                .map(seat -> seatStatus(seat, reports))
                .toList();
        List<String> voting = seats.stream()
                .filter(seat -> votes(seat.disk()) && votes(seat.memory()))
                .map(SeatStatus::name)
                // Nothing would commit while a voter that has fallen behind caught up.
                .filter(seat -> isCurrent(Objects.requireNonNull(reports.get(seat))))
                .toList();
        boolean mayLoseOne = node.members.led()
                && voting.stream()
                        .allMatch(lost -> canGoOn(reports, seat -> voting.contains(seat) && !seat.equals(lost)))
                && !voting.isEmpty();
        DiskMember disk = node.disk.member();
        String waitingFor = waitingFor();
        return new ClusterStatus(
                context.name(),
                context.clusterId(),
                waitingFor.isEmpty(),
                context.config().epoch().number(),
                context.config().epoch().beganAtMillis(),
                context.config().epoch().cause(),
                waitingFor,
                awaitedSeats(),
                logStatus(node.members.diskGroup(), disk == null ? 0 : disk.applied()),
                logStatus(node.members.memoryGroup(), tables.applied()),
                seats,
                Seat.names(config.outgoing()),
                mayLoseOne,
                tables.windowBytes(),
                null,
                links(voting, reports));
    }

    private static boolean isCurrent(NodeReport report) {
        return report.standing().memoryCaughtUp()
                && report.standing().diskCaughtUp()
                && report.vouching().confirmed()
                && !report.vouching().damaged();
    }

    private boolean canGoOn(Map<String, NodeReport> reports, Predicate<String> stays) {
        Map<String, NodeReport> staying = new TreeMap<>(reports);
        staying.keySet().removeIf(stays.negate());
        return Survivors.canElect(context.config(), staying);
    }

    private LinkStatus links(List<String> voting, Map<String, NodeReport> reports) {
        RaftGroup memory = node.members.memoryGroup();
        return new LinkStatus(
                memory == null || !memory.raft.isLeader() ? null : memory.flow().rotating() ? "rotating" : "direct",
                context.racks.named(context.config()),
                node.members.led() && context.racks.mayLoseAny(voting, stays -> canGoOn(reports, stays)));
    }

    List<String> awaitedSeats() {
        return Stream.concat(awaitedForMemory().stream(), new DiskWaits(context, node).awaited().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The absent seats, if the memory log has no leader and the others that are up make no majority. */
    private List<String> awaitedForMemory() {
        boolean waits = context.config().epoch().number() != 0
                && node.members.diskLeader() != null
                && !node.members.memoryLed()
                && !context.config().hasMajority(seatsUp()::contains)
                && !node.peers.mayBeHealing();
        List<String> absent = absent(_ -> true);
        // Word of the disk leader can come before any beacon does.
        return waits && !absent.contains(node.members.diskLeader()) ? absent : List.of();
    }

    private List<String> seatsUp() {
        List<String> up = new ArrayList<>();
        node.peers.present().stream().filter(Peer::up).forEach(peer -> up.add(peer.seat));
        if (node.members.up()) {
            up.add(context.name());
        }
        return up;
    }

    private String whyNoMemoryLeader() {
        List<String> awaited = awaitedForMemory();
        if (awaited.isEmpty()) {
            return "the memory log has no leader yet" + absentees();
        }
        return "only " + seatsUp().size() + " of " + context.config().allSeats().size()
                + " seats are known to hold the memory tables"
                + absentees() + ". Bring them back, or reset the memory tables with: twinlog seats lost "
                + String.join(" ", awaited);
    }

    /** The seats that others hear, and that have never got through to this process. A failover may need them to. */
    private List<String> unreachedBy() {
        List<Peer> present = node.peers.present();
        return absent(peer -> peer.lastBeacon() == null
                && present.stream()
                        .flatMap(other -> other.report().testimony().heard().stream())
                        .anyMatch(heard -> heard.seat().equals(peer.seat)));
    }

    private String absentees() {
        return clause("silent", absent(peer -> !peer.refusing() && !peer.foreign()))
                + clause("refusing connections", absent(Peer::refusing))
                + clause("of another cluster", absent(Peer::foreign))
                + clause(
                        "of another history",
                        node.peers.heard().stream()
                                .filter(Peer::hasOtherHistory)
                                .map(peer -> peer.seat)
                                .toList());
    }

    private List<String> absent(Predicate<Peer> how) {
        return node.peers.seated().stream()
                .filter(peer -> !peer.heard())
                .filter(how)
                .map(peer -> peer.seat)
                .toList();
    }

    private static String clause(String label, List<String> seats) {
        return seats.isEmpty() ? "" : "; " + label + ": " + String.join(", ", seats);
    }

    private SeatStatus seatStatus(String seat, Map<String, NodeReport> reports) {
        NodeReport report = reports.get(seat);
        if (report == null) {
            Contact contact = node.peers.get(seat).refusing() ? Contact.REFUSING : Contact.SILENT;
            return new SeatStatus(seat, context.addressOf(seat), contact, Role.UNKNOWN, 0, Role.UNKNOWN, 0, 0);
        }
        return new SeatStatus(
                seat,
                context.addressOf(seat),
                Contact.HEARD,
                diskRole(seat, report),
                diskLag(seat, report, reports),
                memoryRole(report.standing()),
                memoryLag(seat, report, reports),
                report.tableLimitBytes());
    }

    /** An operator chooses by it which disk to recover from. A leader whose own disk has stalled is no measure for the others. */
    private long diskLag(String seat, NodeReport report, Map<String, NodeReport> reports) {
        RaftGroup group = node.members.diskGroup();
        NodeReport leader = group == null || group.leaderSeat() == null ? null : reports.get(group.leaderSeat());
        long behind = furthest(reports, other -> other.disk().applied())
                - report.disk().stored();
        boolean hasStalled = !report.standing().diskHealthy()
                || (leader != null && !leader.standing().diskHealthy());
        return hasStalled ? behind : lag(seat, group, behind, reports, PeerLead::disk);
    }

    private long memoryLag(String seat, NodeReport report, Map<String, NodeReport> reports) {
        ToLongFunction<NodeReport> applied = other -> inEpoch(other.standing()) ? other.memoryApplied() : 0;
        long behind = furthest(reports, applied) - applied.applyAsLong(report);
        return lag(seat, node.members.memoryGroup(), behind, reports, PeerLead::memory);
    }

    private static long furthest(Map<String, NodeReport> reports, ToLongFunction<NodeReport> index) {
        return reports.values().stream().mapToLong(index).max().orElse(0);
    }

    /**
     * Reports are of different ages. So a leader uses what has been acknowledged to it, and a follower how far each seat was
     * ahead of itself at one moment.
     */
    private long lag(
            String seat,
            @Nullable RaftGroup group,
            long behind,
            Map<String, NodeReport> reports,
            ToLongFunction<PeerLead> lead) {
        if (group == null) {
            return behind;
        }
        String leader = group.leaderSeat();
        if (leader != null && !leader.equals(context.name()) && reports.containsKey(leader)) {
            return Math.clamp(lead.applyAsLong(leadOf(leader)) - lead.applyAsLong(leadOf(seat)), 0, behind);
        }
        return group.raft.progress().stream()
                .filter(progress -> progress.member().seat().equals(seat))
                .mapToLong(progress -> Math.clamp(group.raft.log().commitIndex() - progress.acknowledged(), 0, behind))
                .min()
                .orElse(behind);
    }

    private PeerLead leadOf(String seat) {
        return seat.equals(context.name())
                ? PeerLead.NONE
                : node.peers.get(seat).lead();
    }

    private static Role diskRole(String seat, NodeReport report) {
        NodeState standing = report.standing();
        if (standing.diskPhase() != DiskPhase.ACTIVE) {
            return standing.diskPhase() == DiskPhase.COPYING ? Role.COPYING : Role.STARTING;
        }
        if (!standing.diskHealthy()) {
            return Role.STALLED;
        }
        return role(standing.leadsDisk(), report.disk().votesFor(seat));
    }

    private Role memoryRole(NodeState standing) {
        if (!inEpoch(standing)) {
            return Role.STARTING;
        }
        return standing.memoryWhole() ? role(standing.leadsMemory(), standing.up()) : Role.COPYING;
    }

    private boolean inEpoch(NodeState standing) {
        return standing.epoch() != 0
                && standing.epoch() == context.config().epoch().number();
    }

    private static Role role(boolean leads, boolean votes) {
        if (leads) {
            return Role.LEADER;
        }
        return votes ? Role.VOTER : Role.LEARNER;
    }

    private static boolean votes(Role role) {
        return role == Role.LEADER || role == Role.VOTER;
    }

    private static ClusterStatus.Log logStatus(@Nullable RaftGroup group, long applied) {
        if (group == null) {
            return new ClusterStatus.Log(null, 0, 0, 0, 0);
        }
        RaftLog log = group.raft.log();
        return new ClusterStatus.Log(
                group.leaderSeat(), Era.termWithin(group.raft.term()), log.lastIndex(), log.commitIndex(), applied);
    }
}

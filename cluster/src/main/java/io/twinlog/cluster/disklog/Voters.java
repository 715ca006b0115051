package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;

/** A leader's care of its group: it feeds strangers as learners, and gives each its seat's vote once it has caught up. */
public final class Voters {
    private static final Logger LOG = NodeLog.of(Voters.class);

    private final ClusterContext context;
    private final Peers peers;

    public Voters(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    public void tendDisk(DiskMember disk) {
        List<Peer> running = expected(
                peer -> peer.inOurCluster() && peer.standing().diskPhase().inGroup());
        disk.group.raft.setLearners(running.stream().map(Peer::disk).toList());
        if (disk.inCharge()) {
            List<Member> caughtUp = running.stream()
                    .filter(peer ->
                            peer.standing().diskCaughtUp() && peer.standing().diskHealthy())
                    .map(Peer::disk)
                    .toList();
            ClusterConfig config = disk.tables.header().config();
            seat(
                    disk.group,
                    Seat.names(config.seats()),
                    caughtUp,
                    config.joiners().stream().map(ClusterConfig.Joiner::disk).toList());
        }
    }

    public void tendMemory(RaftGroup group) {
        List<Peer> running = expected(Peer::inOurEpoch);
        group.raft.setLearners(running.stream().map(Peer::process).toList());
        List<Member> caughtUp = running.stream()
                .filter(peer -> peer.standing().memoryCaughtUp())
                .map(Peer::process)
                .toList();
        // This node's configuration may be older than the group's voters. So the seats change only from the
        // configuration's outgoing seats to its new ones, and never back.
        ClusterConfig config = context.config();
        List<String> seats = seatsOf(group.raft.log().configuration());
        boolean ordered = config.changing() && seats.equals(Seat.names(config.outgoing()));
        List<Member> joiners =
                config.joiners().stream().map(ClusterConfig.Joiner::process).toList();
        // A new seat begins with the process that the configuration counts as up. If a successor could take its place
        // here, whether the loss of the new majority resets would depend on how fast that copies.
        List<Member> candidates = caughtUp.stream()
                .filter(member -> !ordered || seats.contains(member.seat()) || joiners.contains(member))
                .toList();
        seat(group, ordered ? Seat.names(config.seats()) : seats, candidates, joiners);
    }

    /** Whether the group has settled on one voter for each of the configuration's seats. */
    public static boolean seated(RaftGroup group, ClusterConfig config) {
        RaftLog log = group.raft.log();
        return log.configurationSettled() && seatsOf(log.configuration()).equals(Seat.names(config.seats()));
    }

    /** @param joiners the voters for new seats, which get their vote even if they are not answering just now */
    private void seat(RaftGroup group, List<String> seats, List<Member> caughtUp, List<Member> joiners) {
        Raft raft = group.raft;
        List<Member> current = raft.log().configuration().voters();
        Predicate<Member> answering =
                member -> member.equals(raft.self()) || group.responsive(member).isPresent();
        List<Member> byPreference = Stream.of(
                        caughtUp.stream().filter(answering).toList(), current, joiners)
                .flatMap(List::stream)
                .toList();
        Configuration next = Configuration.of(seats.stream()
                .map(seat -> byPreference.stream()
                        .filter(member -> member.seat().equals(seat))
                        .findFirst()
                        .orElse(ClusterConfig.dead(seat)))
                .toList());
        if (!next.voters().equals(current) && next.hasQuorum(answering) && raft.changeVoters(next.voters())) {
            Coverage.VOTERS_CHANGED.mark();
            LOG.info("The {} log's voters change to {}", group.name(), next.voters());
        }
    }

    private List<Peer> expected(Predicate<Peer> running) {
        return peers.expected().stream().filter(Peer::heard).filter(running).toList();
    }

    private static List<String> seatsOf(Configuration configuration) {
        return configuration.voters().stream().map(Member::seat).toList();
    }
}

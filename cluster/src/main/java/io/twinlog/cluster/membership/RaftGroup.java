package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.PeerMessage.Consensus;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Flow;
import io.twinlog.raft.LogStorage;
import io.twinlog.raft.Member;
import io.twinlog.raft.Message;
import io.twinlog.raft.Progress;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftHost;
import io.twinlog.raft.RaftLog;
import io.twinlog.raft.Tuning;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** This node's member of one Raft group, joined to the network. */
public final class RaftGroup implements RaftHost {
    public static final long DISK_EPOCH = 0;

    private static final long UNKNOWN = -1;
    private static final long NOT_WAITING = Long.MAX_VALUE;
    private static final Logger LOG = NodeLog.of(RaftGroup.class);

    public final Raft raft;
    private final ClusterContext context;
    private final long epoch;
    private boolean flushDue = true;
    private long deadline;
    private @Nullable Member announcedLeader;
    private long announcedTerm;
    private @Nullable FlowControl control;
    private long controlledTerm;
    private long seenCommit;
    private long waitingSince = NOT_WAITING;
    /** The highest commit index that a leader has told us since any copy. It may be far beyond our own log. */
    private long leaderCommit = UNKNOWN;

    /** The commit index that this node must apply to count as caught up. */
    private long target = UNKNOWN;

    private long targetSetAt;
    private long caughtUpAsOf = Peer.NEVER;

    public RaftGroup(ClusterContext context, long epoch, Member self, Ballot ballot, RaftLog log, LogStorage storage) {
        this.context = context;
        this.epoch = epoch;
        // No caller waits for a follower to learn of a commit in the disk log, so that news may be held back for
        // longer.
        long notice = epoch == DISK_EPOCH ? context.intervals.urgent() / 2 : context.intervals.notice();
        this.raft =
                new Raft(self, ballot, log, storage, this, context.intervals.tuning(context.settings.sizes(), notice));
    }

    public void receive(String from, Consensus consensus) {
        if (consensus.epoch() != epoch || consensus.toId() != raft.self().id()) {
            return;
        }
        raft.receive(new Member(from, consensus.fromId()), consensus.message());
        if (epoch != DISK_EPOCH && raft.fork() != null) {
            // Stopping is the cure: the memory tables end with the process, so the next one starts with neither
            // history.
            throw new IllegalStateException("the memory log has forked: " + raft.fork());
        }
        if (consensus.message().term() == raft.term() && !raft.needsCopy()) {
            leaderCommit = Math.max(leaderCommit, commitIn(consensus.message()));
        }
        flushDue = true;
    }

    private static long commitIn(Message message) {
        return switch (message) {
            case Message.Append append when !append.mayOvertake() -> append.commit();
            case Message.Relayed relayed -> relayed.commit();
            case Message.Commit notice -> notice.commit();
            default -> UNKNOWN;
        };
    }

    public void seatDisconnected(String seat) {
        context.timeouts.onDisconnected(seat);
        stopTrusting(seat);
    }

    /** If that seat leads, this member looks for another leader without waiting for its silence. */
    public void stopTrusting(String seat) {
        raft.seatDisconnected(seat);
        flushDue = true;
    }

    public long propose(byte[] payload) {
        return propose(ByteBuffer.wrap(payload));
    }

    public long propose(ByteBuffer payload) {
        flushDue = true;
        long index = raft.propose(payload);
        control().onProposed(index, payload.remaining());
        return index;
    }

    /** Call this after anything else has changed the member, or its storage has answered. */
    public void touch() {
        flushDue = true;
    }

    public void flush() {
        if (flushDue || context.now() >= deadline) {
            flushDue = false;
            raft.flush();
            deadline = raft.nextDeadline();
            if (raft.isLeader()) {
                control().onCommitted(raft.log().commitIndex());
            }
            context.timeouts.poll(epoch == DISK_EPOCH, leaderSeat());
            announceLeader();
            reportPause();
        }
    }

    public long deadline() {
        return flushDue ? 0 : deadline;
    }

    public void noteApplied(long applied) {
        if (raft.needsCopy()) {
            leaderCommit = UNKNOWN;
            target = UNKNOWN;
            caughtUpAsOf = Peer.NEVER;
        }
        if (raft.leader() == null || (leaderCommit == UNKNOWN && !raft.isLeader())) {
            return;
        }
        long now = context.now();
        if (applied >= target) {
            if (target != UNKNOWN) {
                caughtUpAsOf = targetSetAt;
            }
            target = Math.max(leaderCommit, raft.log().commitIndex());
            targetSetAt = now;
        }
        if (applied >= target) {
            caughtUpAsOf = now;
        }
    }

    /** Whether all is applied that was committed a short while ago. */
    public boolean caughtUp() {
        return !raft.needsCopy() && context.now() - caughtUpAsOf < context.intervals.patience();
    }

    /** Whether it has caught up at any time since it started or took a copy. */
    public boolean hasCaughtUp() {
        return !raft.needsCopy() && caughtUpAsOf != Peer.NEVER;
    }

    /**
     * Whether entries arrive faster than they are applied. Only committed ones can be waited for: the others may need our
     * acknowledgement to become so.
     */
    public boolean backlogged(long applied) {
        return applied < raft.log().commitIndex()
                && raft.log().sizeInBytes() > 2L * context.settings.sizes().inFlightBytes();
    }

    public boolean isVoter() {
        return raft.log().configurationAt(raft.log().commitIndex()).contains(raft.self());
    }

    /** Whether it is a voter, and the group no longer needs a majority of any voters from before it became one. */
    public boolean isSettledVoter() {
        Configuration committed = raft.log().configurationAt(raft.log().commitIndex());
        return (committed.isJoint() ? committed.outgoing() : committed.voters()).contains(raft.self());
    }

    public @Nullable String leaderSeat() {
        Member leader = raft.leader();
        return leader == null ? null : leader.seat();
    }

    /** What this leader knows of a member that has answered within the last heartbeats and takes entries. */
    public Optional<Progress> responsive(Member member) {
        long since = context.now() - 2 * context.intervals.heartbeat();
        return raft.progress().stream()
                .filter(progress -> progress.member().equals(member))
                .filter(progress ->
                        progress.heardAtNanos() > since && progress.acknowledged() > 0 && !progress.copying())
                .findFirst();
    }

    public String name() {
        return epoch == DISK_EPOCH ? "disk" : "memory";
    }

    @Override
    public long nowNanos() {
        return context.now();
    }

    @Override
    public RandomGenerator random() {
        return context.ports.random();
    }

    @Override
    public void send(Member to, Message message) {
        send(to, laneOf(message), message);
    }

    @Override
    public void sendAhead(Member to, Message message) {
        send(to, Lane.CONTROL, message);
    }

    @Override
    public Flow flow() {
        Flow chosen = control().flow();
        // The disk log carries too little to need relays. Each append costs a follower a flush, so its batches are
        // longer.
        return epoch == DISK_EPOCH ? Flow.direct(chosen.commitNanos(), context.intervals.urgent()) : chosen;
    }

    /** The flow controller, which exists only while this member leads. */
    public FlowControl control() {
        if (control == null || controlledTerm != raft.term()) {
            control = new FlowControl(context, raft::progress);
            controlledTerm = raft.term();
        }
        return control;
    }

    @Override
    public long longestHeartbeatNanos() {
        return context.sendingPace().heartbeat();
    }

    @Override
    public long silenceNanos(Tuning tuning) {
        return context.timeouts.silence();
    }

    @Override
    public long roundTripNanos() {
        return context.timeouts.roundTrip();
    }

    @Override
    public long latenessNanos() {
        return context.timeouts.lateness();
    }

    @Override
    public long tailNanos(Member member) {
        return context.timeouts.tailOf(member.seat());
    }

    @Override
    public void onReadRoundRepeated() {
        Coverage.READ_ROUND_REPEATED.mark();
    }

    @Override
    public String rackOf(Member member) {
        return context.racks.of(member.seat());
    }

    @Override
    public boolean isBusy(Member member) {
        return context.busySeats.has(member.seat());
    }

    private void send(Member to, Lane lane, Message message) {
        context.send(to.seat(), lane, new Consensus(epoch, raft.self().id(), to.id(), message));
    }

    /** A leader's messages, its commit index too, keep their order on the log's own lane. Votes and answers never queue. */
    private Lane laneOf(Message message) {
        if (message instanceof Message.FromLeader
                || (message instanceof Message.ReadAnswer answer && answer.commit() > 0)) {
            return epoch == DISK_EPOCH ? Lane.DISK_LOG : Lane.MEMORY_LOG;
        }
        return Lane.CONTROL;
    }

    /** A pause need not cause an election, so this is how an operator tells one of the log from one of a client. */
    private void reportPause() {
        RaftLog log = raft.log();
        if (raft.isLeader() && log.commitIndex() == seenCommit && seenCommit < log.lastIndex()) {
            waitingSince = Math.min(waitingSince, context.now());
            return;
        }
        if (raft.isLeader()
                && waitingSince != NOT_WAITING
                && context.now() - waitingSince > context.intervals.silence()) {
            Coverage.COMMITS_STALLED.mark();
            LOG.warn(
                    "The {} log committed nothing for {} ms, while entries waited for a majority",
                    name(),
                    Duration.ofNanos(context.now() - waitingSince).toMillis());
        }
        seenCommit = log.commitIndex();
        waitingSince = raft.isLeader() && seenCommit < log.lastIndex() ? context.now() : NOT_WAITING;
    }

    private void announceLeader() {
        Member leader = raft.leader();
        if (Objects.equals(leader, announcedLeader)) {
            return;
        }
        context.requestReview();
        if (leader != null && raft.term() != announcedTerm) {
            announcedTerm = raft.term();
            LOG.info("{} leads the {} log in term {}", leader.seat(), name(), announcedTerm);
        } else if (raft.self().equals(announcedLeader) && raft.term() == announcedTerm) {
            LOG.info("{} no longer leads the {} log", context.name(), name());
        }
        announcedLeader = leader;
    }
}

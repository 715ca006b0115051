package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Copying;
import io.twinlog.raft.Message.Missing;
import io.twinlog.raft.Message.Rejected;
import io.twinlog.raft.Message.TakeOver;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Leads for one term: appends, replicates, commits, changes the voters and hands over. */
final class Leader {
    private static final long NEVER = Long.MAX_VALUE;

    private final Member self;
    private final DurableState state;
    private final RaftLog log;
    private final RaftHost host;
    private final Tuning tuning;
    private final Map<Member, FollowerPipeline> feeds = new LinkedHashMap<>();
    private final Map<String, Long> computingAt = new HashMap<>();
    private final Dispatcher dispatcher;
    private final long firstIndex;
    private long heartbeatAt;
    private long commitNoticeAt = NEVER;
    private long dispatchAt = NEVER;
    private @Nullable Member successor;
    private boolean successorTold;
    private long handOverUntil;
    private boolean starved;

    Leader(Member self, DurableState state, RaftHost host, Tuning tuning) {
        this.self = self;
        this.state = state;
        this.log = state.log;
        this.host = host;
        this.tuning = tuning;
        this.dispatcher = new Dispatcher(self, state, host, tuning, feeds.values());
        log.configuration().members().forEach(this::feed);
        log.configurationAt(log.commitIndex()).members().forEach(this::feed);
        heartbeatAt = host.nowNanos() + tuning.sentHeartbeatNanos(host);
        firstIndex = append(null, null);
    }

    /** Whether an entry of this term is committed, so that the commit index is the group's. */
    boolean established() {
        return log.commitIndex() >= firstIndex;
    }

    /** Zero until it is established. The follower's readers wait for that much, so its entries wait for no batch. */
    long commitIndexFor(Member reader) {
        FollowerPipeline feed = feeds.get(reader);
        if (feed != null) {
            feed.awaitedIndex = log.commitIndex();
        }
        return established() ? log.commitIndex() : 0;
    }

    boolean handingOver() {
        return successor != null;
    }

    long append(@Nullable ByteBuffer payload, @Nullable Configuration configuration) {
        log.append(new Entry(log.lastIndex() + 1, state.term(), payload, configuration));
        return log.lastIndex();
    }

    void feed(Member member) {
        if (!member.equals(self)) {
            feeds.computeIfAbsent(member, added -> new FollowerPipeline(self, added, state, host, tuning));
        }
    }

    void setLearners(List<Member> learners) {
        feeds.values().removeIf(feed -> {
            boolean dropped = !learners.contains(feed.member) && !log.mayStillNeed(feed.member);
            if (dropped) {
                feed.close();
            }
            return dropped;
        });
        int before = feeds.size();
        learners.forEach(this::feed);
        if (feeds.size() > before) {
            heartbeatAt = host.nowNanos();
        }
    }

    List<Progress> progress() {
        return feeds.values().stream().map(FollowerPipeline::progress).toList();
    }

    boolean changeVoters(List<Member> voters) {
        if (!established() || handingOver() || !log.configurationSettled()) {
            return false;
        }
        voters.forEach(this::feed);
        append(null, new Configuration(voters, log.configuration().voters()));
        return true;
    }

    void handOver(Member to, long now) {
        if (successor == null
                && !to.equals(self)
                && log.configuration().voters().contains(to)) {
            successor = to;
            successorTold = false;
            handOverUntil = now + tuning.silenceNanos() + 2 * host.roundTripNanos();
        }
    }

    void onReply(Member from, Message.Reply reply, long now) {
        FollowerPipeline feed = feeds.get(from);
        if (feed == null || claimsMoreThanWeHold(reply)) {
            return;
        }
        feed.heard(now);
        switch (reply) {
            case Accepted accepted -> feed.onAccepted(accepted, now);
            case Missing missing -> feed.onMissing(missing);
            case Rejected rejected -> feed.onRejected(rejected);
            case Copying copying -> {
                // Adopt the follower's commit index. It takes no copy that is older than that, and this leader may be
                // unable to commit without it.
                log.commitUpTo(copying.commit());
                feed.onCopying(copying.commit());
            }
        }
    }

    /** Only a member of another history can claim that. It finds out from our entries. */
    private boolean claimsMoreThanWeHold(Message.Reply reply) {
        return switch (reply) {
            case Accepted accepted -> accepted.matched() > log.lastIndex();
            case Copying copying -> copying.commit() > log.lastIndex();
            case Missing missing -> missing.matched() > log.lastIndex();
            case Rejected _ -> false;
        };
    }

    /** Time for which this member was itself stopped says nothing about its followers. */
    void excuse(long nanos) {
        feeds.values().forEach(feed -> feed.heard(feed.heardAt() + nanos));
        computingAt.replaceAll((_, at) -> at + nanos);
    }

    void onComputing(String seat, long now) {
        computingAt.put(seat, now);
    }

    private boolean wasAlive(FollowerPipeline feed, long since) {
        return feed.heardAt() > since || computingAt.getOrDefault(feed.member.seat(), since) > since;
    }

    /** Whether a majority has been silent for so long that it has surely begun to look for another leader. Judged once a heartbeat. */
    boolean lostQuorum(long now) {
        if (now < heartbeatAt) {
            return false;
        }
        long since = now - tuning.silenceNanos() - 2 * tuning.heartbeatNanos() - host.latenessNanos();
        starved = !hasQuorum(feed -> wasAlive(feed, since) && !feed.progress().copying());
        return starved && !hasQuorum(feed -> wasAlive(feed, since));
    }

    private boolean hasQuorum(Predicate<FollowerPipeline> counts) {
        return log.configuration().hasQuorum(member -> {
            FollowerPipeline feed = feeds.get(member);
            return feed == null ? member.equals(self) : counts.test(feed);
        });
    }

    /** Whether a majority can take entries. It cannot while voters that it needs are fetching a copy. */
    boolean canCommit() {
        return !starved;
    }

    boolean removed() {
        return log.configurationSettled() && !log.configuration().contains(self);
    }

    void advanceCommit() {
        long agreed = log.commitIndex() < log.lastIndex() ? log.configuration().quorumValue(this::acknowledgedBy) : 0;
        log.commitUpTo(agreed >= firstIndex ? agreed : 0);
        if (established() && log.configurationCommitted() && log.configuration().isJoint()) {
            append(null, Configuration.of(log.configuration().voters()));
        }
    }

    void flush(long now) {
        dispatchAt = dispatcher.dispatch(successor, now);
        boolean commitUnsent = false;
        boolean noticeDue = now >= commitNoticeAt;
        for (FollowerPipeline feed : feeds.values()) {
            if (noticeDue && feed.lacksCommit()) {
                feed.sendCommit();
            }
            commitUnsent |= feed.lacksCommit();
        }
        long noticeNanos = tuning.commitNoticeNanos() * (host.flow().isSteady() ? 2 : 1);
        commitNoticeAt = commitUnsent ? Math.min(commitNoticeAt, now + noticeNanos) : NEVER;
        long period = tuning.sentHeartbeatNanos(host);
        if (now >= heartbeatAt || heartbeatAt > now + 2 * period) {
            // Whole periods of the clock, so that the groups of one node share their wake-ups.
            heartbeatAt = now - Math.floorMod(now, period) + period;
            feeds.values().forEach(FollowerPipeline::heartbeat);
        }
        continueHandOver(now);
    }

    long nextDeadline() {
        return Math.min(Math.min(heartbeatAt, commitNoticeAt), dispatchAt);
    }

    void close() {
        feeds.values().forEach(FollowerPipeline::close);
    }

    /** Saves the remaining voters from waiting for the silence of a leader that is no longer one of them. */
    void nameSuccessor() {
        feeds.values().forEach(FollowerPipeline::sendCommit);
        log.configuration().voters().stream()
                .max(Comparator.comparingLong(this::acknowledgedBy))
                .ifPresent(best -> host.send(best, new TakeOver(state.term())));
    }

    private void continueHandOver(long now) {
        if (successor == null) {
            return;
        }
        if (now >= handOverUntil) {
            successor = null;
        } else if (!successorTold && acknowledgedBy(successor) == log.lastIndex()) {
            successorTold = true;
            host.send(successor, new TakeOver(state.term()));
        }
    }

    private long acknowledgedBy(Member member) {
        FollowerPipeline feed = feeds.get(member);
        if (feed != null) {
            return feed.acknowledged();
        }
        return member.equals(self) ? state.durableIndex() : 0;
    }
}

package io.twinlog.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Slows commits while only a bare majority keeps up, so that one more voter does. Otherwise the next failure would stop
 * the group until that voter had caught up. A voter that is far slower is not waited for.
 */
final class SparePace {
    /** The group gives up at most the rest of its speed. */
    private static final double LEAST_SHARE = 0.6;

    /** Of the spare's speed, so that it gains. */
    private static final double GAINING_SHARE = 0.9;

    private final RaftLog log;
    private final Tuning tuning;
    private long reviewedAt;
    private long committedBytes;
    private double freeBytesPerNano;

    /** Zero while commits are not slowed. */
    private double bytesPerNano;

    private long nextCommitAt;
    private boolean holding;
    private boolean wasSlow;

    SparePace(RaftLog log, Tuning tuning, long now) {
        this.log = log;
        this.tuning = tuning;
        this.reviewedAt = now;
    }

    /** How far the log may be committed now, of what a majority holds. */
    long allow(long agreed, long now) {
        long index = log.commitIndex();
        for (; index < agreed && (bytesPerNano == 0 || now >= nextCommitAt); index++) {
            int bytes = log.entry(index + 1).sizeInBytes();
            committedBytes += bytes;
            if (bytesPerNano != 0) {
                long pause = Math.min((long) (bytes / bytesPerNano), tuning.heartbeatNanos());
                nextCommitAt = Math.max(nextCommitAt, now - tuning.relayPatienceNanos()) + pause;
            }
        }
        holding = index < agreed;
        return index;
    }

    long nextDeadline() {
        return holding ? nextCommitAt : Long.MAX_VALUE;
    }

    /** At each heartbeat. Speeds are measured over several, since a follower that is behind acknowledges in large steps. */
    void review(Collection<Feed> feeds, long now) {
        long period = now - reviewedAt;
        if (period < tuning.silenceNanos() - tuning.heartbeatNanos() / 2) {
            return;
        }
        if (bytesPerNano == 0) {
            freeBytesPerNano = committedBytes / (double) period;
        }
        Feed spare = spareOf(feeds);
        double gaining =
                spare == null || !spare.isBehind() ? 0 : GAINING_SHARE * spare.recentlyAcknowledgedBytes / period;
        boolean slow = gaining >= LEAST_SHARE * freeBytesPerNano && gaining < freeBytesPerNano;
        // A voter that has only paused looks slow for one period.
        bytesPerNano = slow && wasSlow ? gaining : 0;
        wasSlow = slow;
        feeds.forEach(feed -> feed.recentlyAcknowledgedBytes = 0);
        committedBytes = 0;
        reviewedAt = now;
    }

    /** The best voter beyond the majority, unless that majority is behind too and so sets the pace already. */
    private @Nullable Feed spareOf(Collection<Feed> feeds) {
        List<Member> voters = log.configuration().voters();
        List<Feed> ranked = feeds.stream()
                .filter(feed -> voters.contains(feed.member))
                .sorted(Comparator.comparingLong(Feed::acknowledged).reversed())
                .toList();
        int needed = voters.size() / 2;
        return needed > 0 && ranked.size() > needed && !ranked.get(needed - 1).isBehind() ? ranked.get(needed) : null;
    }
}

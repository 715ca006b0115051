package io.twinlog.cluster.membership;

import io.twinlog.raft.Member;
import io.twinlog.raft.Progress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A last spare whose copy the log has outrun. A copy gets rows only while it has all entries, so pauses that merely kept its lag
 * from growing would never let it end. It gets the longest pauses until a while after it has caught up, unless it loses ground even so.
 */
final class StarvedCopy {
    /** A copy on a narrow link moves in steps of seconds. */
    private static final int PATIENCES_TO_CATCH_UP = 4;

    private static final int PATIENCES_FOR_ROWS = 2;

    private final Intervals intervals;
    private @Nullable Member joiner;
    private long wantedIndex;
    private long wantedAt;
    private long laggedAt = Peer.NEVER;
    private long gaveUpAt = Peer.NEVER;

    StarvedCopy(Intervals intervals) {
        this.intervals = intervals;
    }

    /**
     * Returns whether the log should be held for this copy.
     *
     * @param mayGain whether it is quick enough to gain from pauses
     */
    boolean isAwaited(Progress copy, long lagNanos, boolean mayGain, long lastIndex, long now) {
        laggedAt = lagNanos >= intervals.silence() ? now : laggedAt;
        boolean known = copy.member().equals(joiner);
        if (now - laggedAt > PATIENCES_FOR_ROWS * intervals.patience()) {
            joiner = null;
        } else if (known ? copy.copied() >= wantedIndex : mayGain && now - gaveUpAt > intervals.probation()) {
            joiner = copy.member();
            wantedIndex = lastIndex;
            wantedAt = now;
        } else if (known && now - wantedAt > PATIENCES_TO_CATCH_UP * intervals.patience()) {
            joiner = null;
            gaveUpAt = now;
        }
        return copy.member().equals(joiner);
    }

    boolean isHeldFor() {
        return joiner != null;
    }

    /** A later copy of the same node may need no help. */
    void forgetIfEnded(List<Progress> followers) {
        if (followers.stream()
                .noneMatch(follower -> follower.copying() && follower.member().equals(joiner))) {
            joiner = null;
        }
    }
}

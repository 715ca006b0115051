package io.twinlog.raft;

import io.twinlog.raft.Message.Relayed;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds the relayed entries that reach a follower before their predecessors, and says when it has waited long enough for
 * those. It learns how long such a wait usually lasts, so that a busy network is not taken for a failed relay.
 */
final class Gaps {
    private static final long NEVER = Long.MAX_VALUE;

    private final Tuning tuning;

    /** By the index of the entry before them. */
    private final TreeMap<Long, Relayed> early = new TreeMap<>();

    private long earlyBytes;

    /** The leader is known to have sent everything up to here. */
    private long expectedIndex;

    private long seenMatched;
    private long waitingSince = NEVER;
    private long askAt = NEVER;
    private long longestWait;
    private long longestWaitBefore;
    private long forgetAt;

    Gaps(Tuning tuning) {
        this.tuning = tuning;
    }

    void hold(Relayed relayed) {
        long after = relayed.previous().index();
        expectedIndex = Math.max(expectedIndex, after);
        // The leader sends no further ahead than this, so only repeats are ever dropped.
        if (!relayed.entries().isEmpty() && earlyBytes < tuning.inFlightBytes()) {
            Relayed replaced = early.put(after, relayed);
            earlyBytes += Entry.sizeInBytes(relayed.entries());
            earlyBytes -= replaced == null ? 0 : Entry.sizeInBytes(replaced.entries());
        }
    }

    /** Removes a held append that starts at or before the index. */
    @Nullable
    Relayed takeFollowing(long matched) {
        Map.Entry<Long, Relayed> first = early.firstEntry();
        if (first == null || first.getKey() > matched) {
            return null;
        }
        early.pollFirstEntry();
        earlyBytes -= Entry.sizeInBytes(first.getValue().entries());
        return first.getValue();
    }

    /** A relay has brought the entries that were waited for. */
    void onFilledByRelay(long now) {
        if (waitingSince != NEVER) {
            // A pause of this member's own looks like a long wait, so one wait counts for little.
            longestWait = Math.max(longestWait, Math.min(now - waitingSince, patience(now)));
        }
    }

    /** Whether to ask the leader now for what follows the index. */
    boolean isOverdue(long matched, long now) {
        if (matched >= expectedIndex) {
            waitingSince = NEVER;
            askAt = NEVER;
        } else if (waitingSince == NEVER || matched != seenMatched) {
            waitingSince = now;
            askAt = now + patience(now);
        }
        seenMatched = matched;
        if (now < askAt) {
            return false;
        }
        askAt = now + Math.min(now - waitingSince, tuning.heartbeatNanos());
        return true;
    }

    long nextDeadline() {
        return askAt;
    }

    private long patience(long now) {
        if (now >= forgetAt) {
            longestWaitBefore = now >= forgetAt + tuning.silenceNanos() ? 0 : longestWait;
            longestWait = 0;
            forgetAt = now + tuning.silenceNanos();
        }
        return Math.clamp(
                2 * Math.max(longestWait, longestWaitBefore), tuning.relayPatienceNanos(), tuning.heartbeatNanos());
    }
}

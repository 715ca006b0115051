package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import java.time.Duration;

/** Delays the reset of a primary that is being fenced, and takes no new disk commits, until its watchers have the last ones. */
final class Drain {
    /** Watchers are told their progress well within this. */
    private static final Duration QUIET = Duration.ofMillis(250);

    /** A fence must hold even if nothing can be settled. Watchers then get a gap. */
    private static final Duration LONGEST_STALL = Duration.ofSeconds(5);

    private static final Duration LONGEST = Duration.ofSeconds(60);

    private final long beganAt;
    private final long lastIndex;
    private long busyAt;
    private long applied;
    private long movedAt;

    Drain(DiskMember disk, long now) {
        beganAt = busyAt = movedAt = now;
        lastIndex = disk.group.raft.log().last().index();
    }

    boolean isOver(DiskMember disk, long now) {
        if (disk.applied() < lastIndex || disk.tables.hasUnsettledCommits()) {
            busyAt = now;
        }
        if (disk.applied() != applied) {
            applied = disk.applied();
            movedAt = now;
        }
        return now - busyAt >= QUIET.toNanos()
                || now - movedAt >= LONGEST_STALL.toNanos()
                || now - beganAt >= LONGEST.toNanos();
    }
}

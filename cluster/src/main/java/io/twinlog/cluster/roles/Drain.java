package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import java.time.Duration;

/** Delays the reset of a primary that is being fenced, and takes no new disk commits, until its watchers have the last ones. */
final class Drain {
    /** Watchers are told their progress well within this. */
    private static final Duration QUIET = Duration.ofMillis(250);

    /** A fence must hold even if nothing can be settled. Watchers then get a gap. */
    private static final Duration LONGEST = Duration.ofSeconds(5);

    private final long beganAt;
    private final long lastIndex;
    private long busyAt;

    Drain(DiskMember disk, long now) {
        beganAt = busyAt = now;
        lastIndex = disk.group.raft.log().last().index();
    }

    boolean isOver(DiskMember disk, long now) {
        if (disk.applied() < lastIndex || disk.tables.hasUnsettledCommits()) {
            busyAt = now;
        }
        return now - busyAt >= QUIET.toNanos() || now - beganAt >= LONGEST.toNanos();
    }
}

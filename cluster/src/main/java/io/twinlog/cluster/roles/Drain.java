package io.twinlog.cluster.roles;

import io.twinlog.cluster.disklog.DiskMember;
import java.time.Duration;

/**
 * Delays the reset of a primary that is being fenced, and takes no new disk commits, until its watchers have the last ones. It needs no
 * limit: disks that settle nothing could store no reset either, and a site without a lock manager takes no writes.
 */
final class Drain {
    /** Watchers are told their progress well within this. */
    private static final Duration QUIET = Duration.ofMillis(250);

    private final long lastIndex;
    private long busyAt;

    Drain(DiskMember disk, long now) {
        busyAt = now;
        lastIndex = disk.group.raft.log().last().index();
    }

    boolean isOver(DiskMember disk, long now) {
        if (disk.applied() < lastIndex || disk.tables.hasUnsettledCommits()) {
            busyAt = now;
        }
        return now - busyAt >= QUIET.toNanos();
    }
}

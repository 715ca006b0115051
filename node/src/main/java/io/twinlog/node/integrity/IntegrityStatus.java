package io.twinlog.node.integrity;

import java.util.Objects;

/**
 * What one process has found by comparing its tables with the other nodes'.
 *
 * @param comparisons how many of the lock manager's checksums it has compared with its own
 * @param divergences how often it has differed from a majority, and was rebuilt
 * @param lastDivergence what differed the last time; empty if nothing ever has
 * @param disputed whether it differs from some node, and no majority settles it
 * @param waitingFor which tables it withholds because their rows may be wrong, and what ends that; empty if none
 */
public record IntegrityStatus(
        long comparisons, long divergences, String lastDivergence, boolean disputed, String waitingFor) {
    public IntegrityStatus {
        // The status of a node of release 0.5 lacks it.
        waitingFor = Objects.requireNonNullElse(waitingFor, "");
    }
}

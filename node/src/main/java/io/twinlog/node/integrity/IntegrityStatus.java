package io.twinlog.node.integrity;

/**
 * What one process has found by comparing its tables with the other nodes'.
 *
 * @param comparisons how many of the lock manager's checksums it has compared with its own
 * @param diskComparisons how often all its disk rows have been compared with a majority's
 * @param divergences how often it has differed from a majority, and was rebuilt
 * @param lastDivergence what differed the last time; empty if nothing ever has
 * @param disputed whether it differs from some node, and no majority settles it
 * @param waitingFor which tables it withholds because their rows may be wrong, and what ends that; empty if none
 */
public record IntegrityStatus(
        long comparisons,
        long diskComparisons,
        long divergences,
        String lastDivergence,
        boolean disputed,
        String waitingFor) {}

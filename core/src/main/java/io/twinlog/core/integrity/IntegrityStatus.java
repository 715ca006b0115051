package io.twinlog.core.integrity;

/**
 * What one process has found by comparing its tables with the other nodes'.
 *
 * @param comparisons how many of the lock manager's checksums it has compared with its own
 * @param divergences how often it has differed from a majority, and was rebuilt
 * @param lastDivergence what differed the last time; empty if nothing ever has
 * @param disputed whether, within the last ten minutes, it differed from some node and no majority settled it
 */
public record IntegrityStatus(long comparisons, long divergences, String lastDivergence, boolean disputed) {}

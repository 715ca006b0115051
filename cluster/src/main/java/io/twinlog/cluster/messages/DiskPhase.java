package io.twinlog.cluster.messages;

/** How far a node's disk is from voting. */
public enum DiskPhase {
    /** It is being read, or emptied. */
    OPENING,
    /** It has never belonged to a cluster, and may found one. */
    BLANK,
    /** It lost its content, and waits to hear of its cluster. Or it is storing the bootstrap configuration of the one that it found. */
    ORPHANED,
    /** It waits for other nodes to show what it may have forgotten, or is known to be an old copy. */
    CHECKING,
    /** It takes part in the disk log. */
    ACTIVE,
    /** It takes part in elections only, while it fetches a checkpoint. */
    COPYING;

    public boolean holdsLog() {
        return this == CHECKING || inGroup();
    }

    public boolean inGroup() {
        return this == ACTIVE || this == COPYING;
    }
}

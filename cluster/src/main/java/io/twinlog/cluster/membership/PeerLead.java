package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.NodeReport;

/**
 * By how many entries a peer was ahead of this node when its report arrived; negative if it was behind. Under load both
 * move on at once, so only positions of the same moment can be compared.
 */
public record PeerLead(long disk, long memory) {
    public static final PeerLead NONE = new PeerLead(0, 0);

    public static PeerLead of(NodeReport theirs, NodeReport own) {
        boolean sameEpoch = theirs.standing().epoch() == own.standing().epoch();
        return new PeerLead(
                theirs.disk().stored() - own.disk().stored(),
                (sameEpoch ? theirs.memoryApplied() : 0) - own.memoryApplied());
    }
}

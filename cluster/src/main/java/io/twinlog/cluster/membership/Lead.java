package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.Report;

/**
 * By how many entries a peer was ahead of this node when its report arrived; negative if it was behind. Under load both
 * move on at once, so only positions of the same moment can be compared.
 */
public record Lead(long disk, long memory) {
    public static final Lead NONE = new Lead(0, 0);

    public static Lead of(Report theirs, Report own) {
        boolean sameEpoch = theirs.standing().epoch() == own.standing().epoch();
        return new Lead(
                theirs.disk().applied() - own.disk().applied(),
                (sameEpoch ? theirs.memoryApplied() : 0) - own.memoryApplied());
    }
}

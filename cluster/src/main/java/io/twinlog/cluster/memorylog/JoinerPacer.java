package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.FlowControl;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import java.util.stream.Stream;

/**
 * The {@link EntryWindow} holds few large entries, so a seat that joins must have each before the next comes. In a stream of
 * them the leader waits for that. A joiner that takes too long is left to itself for a while, so it cannot set the pace.
 */
final class JoinerPacer {
    private final ClusterContext context;
    private final Peers peers;
    private long lastLargeAt = Peer.NEVER;
    private long gaveUpAt = Peer.NEVER;
    private long awaitedIndex;

    JoinerPacer(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    boolean isASeatJoining() {
        return joiners().findAny().isPresent();
    }

    void onLargeEntry(long index, FlowControl flow) {
        long now = context.now();
        long patience = context.intervals.patience();
        if (now - lastLargeAt < patience && now - gaveUpAt > patience && isASeatJoining()) {
            awaitedIndex = index;
            flow.holdUntil(now + context.intervals.silence());
        }
        lastLargeAt = now;
    }

    /** Returns whether a wait has just ended. */
    boolean review(FlowControl flow) {
        if (awaitedIndex == 0) {
            return false;
        }
        if (joiners().anyMatch(peer -> peer.report().memoryApplied() < awaitedIndex)) {
            if (context.now() - lastLargeAt < context.intervals.silence()) {
                return false;
            }
            gaveUpAt = context.now();
        }
        awaitedIndex = 0;
        flow.holdUntil(Long.MIN_VALUE);
        return true;
    }

    /** One that has just caught up still needs the entries that give it a vote. */
    private Stream<Peer> joiners() {
        return peers.present().stream()
                .filter(peer ->
                        !peer.standing().memoryCaughtUp() || !peer.standing().up());
    }
}

package io.twinlog.cluster.membership;

import io.twinlog.cluster.messages.PeerMessage.Computing;
import io.twinlog.ports.FeatureLevel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one large request from causing an election, which would only hand the request to the next lock manager. While a loop
 * computes for long, another thread says so: the lock manager's to all seats, and a follower's to the lock manager.
 */
public final class LongPasses {
    private final ClusterContext context;
    private final Peers peers;
    private @Nullable String lockManager;
    private long orderedAt = Peer.NEVER;

    public LongPasses(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    /** @param leader the seat that leads both logs, as far as this node knows */
    public void poll(@Nullable String leader) {
        long now = context.now();
        Intervals intervals = context.intervals;
        // The order is repeated, since it holds only for the connections that are open.
        boolean due = !Objects.equals(leader, lockManager) || now - orderedAt >= intervals.heartbeat();
        if (due && context.levels.current() >= FeatureLevel.RELEASE_0_9) {
            lockManager = leader;
            orderedAt = now;
            context.sendWhileComputing(listeners(), new Computing(), intervals.heartbeat(), intervals.longestPass());
        }
    }

    private List<String> listeners() {
        if (context.name().equals(lockManager)) {
            return peers.seated().stream().map(peer -> peer.seat).toList();
        }
        return lockManager == null ? List.of() : List.of(lockManager);
    }
}

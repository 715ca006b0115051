package io.twinlog.client.internal;

import io.twinlog.protocol.Limits;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps watches off the lock manager, whose time limits the whole cluster. They get there when it is not yet known, or is new. */
final class WatchPlacement {
    /** With the longest backoff, this gives a first pause of one or two seconds, in which a failover ends. */
    private static final int FIRST_DOUBLINGS = 3;

    private static final int MOST_DOUBLINGS = 8;
    /** Watches that stay away this long were not sent back by the node that they moved to. */
    private static final long SETTLED = 10_000 * Timing.MS;

    private final Timing timing;
    private final NodeDirectory nodes;
    private final LeaderLocator locator;

    private long moveAt = Timing.NEVER;
    private long triedAt;
    private int tries;

    WatchPlacement(Timing timing, NodeDirectory nodes, LeaderLocator locator) {
        this.timing = timing;
        this.nodes = nodes;
        this.locator = locator;
    }

    @Nullable
    Connection choose(long now, Tried tried) {
        return nodes.watchHost(now, tried, locator.manager());
    }

    /** Whether the next choice has answered since this node fell silent. If it has not, it is asked to. */
    boolean hasBetterThan(Connection silent, long now) {
        Connection next = choose(now, Tried.NONE);
        if (next == null) {
            return false;
        }
        next.lastUsed = now;
        boolean hasAnswered = next.welcomed() && next.lastHeard() >= now - silent.silence(now);
        if (!hasAnswered) {
            next.pingNow(now);
        }
        return hasAnswered;
    }

    /** A lagging watch stays, since another node may lack its history. */
    List<Subscription> toMoveOffManager(Collection<Subscription> watches, long now) {
        Connection manager = locator.manager();
        if (manager == null || manager.watches == 0) {
            moveAt = Timing.NEVER;
            tries = now - triedAt >= SETTLED ? 0 : tries;
            return List.of();
        }
        if (moveAt == Timing.NEVER) {
            moveAt = now + (timing.longestBackoff() << Math.min(FIRST_DOUBLINGS + tries, MOST_DOUBLINGS));
        }
        if (now < moveAt) {
            return List.of();
        }
        List<Subscription> movable = watches.stream()
                .filter(watch -> watch.connection == manager && watch.accepted)
                .filter(watch -> !watch.lagging && watch.terms.node() == null)
                .toList();
        Connection better = movable.isEmpty() ? null : choose(now, Tried.NONE);
        if (better != null && !better.welcomed()) {
            return List.of();
        }
        moveAt = Timing.NEVER;
        triedAt = now;
        tries++;
        boolean fits = better != null && better.watches + movable.size() <= Limits.WATCHES_PER_CONNECTION;
        return fits && better != manager ? movable : List.of();
    }
}

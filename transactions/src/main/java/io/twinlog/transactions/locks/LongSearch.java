package io.twinlog.transactions.locks;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds overlapping locks for an owner that asks for very many at once. No other owner gains a lock meanwhile, so it notes what it
 * meets at each node, and walks past the owner's own locks only once.
 */
final class LongSearch {
    private final LockOwner asker;
    private final Map<LockTree, List<Lock>> at = new HashMap<>();
    private final Map<LockTree, List<Lock>> below = new HashMap<>();

    LongSearch(LockOwner asker) {
        this.asker = asker;
    }

    /** Like {@link LockTree#findAround}. */
    int findAround(LockTree node, Span span, List<Lock> found) {
        int looked =
                node.childCount() == 0 ? 0 : findAmong(below.computeIfAbsent(node, this::ofOthersBelow), span, found);
        for (LockTree above = node; above != null; above = above.parent()) {
            looked += findAmong(at.computeIfAbsent(above, this::allButOwnRanges), span, found);
        }
        if (span.isPrefix()) {
            // The asker may get that lock now, and later searches must find it.
            at.remove(node);
        }
        return looked;
    }

    private List<Lock> ofOthersBelow(LockTree node) {
        List<Lock> locks = new ArrayList<>();
        node.collectBelow(lock -> !lock.owner().equals(asker), locks);
        return locks;
    }

    private List<Lock> allButOwnRanges(LockTree node) {
        List<Lock> locks = new ArrayList<>();
        node.collect(lock -> !lock.owner().equals(asker) || lock.span().isPrefix(), locks);
        return locks;
    }

    private int findAmong(List<Lock> locks, Span span, List<Lock> found) {
        int looked = 0;
        for (Lock lock : locks) {
            looked += lock.owner().isReleased() ? 1 : LockTree.look(lock, span, false, asker, found);
        }
        return looked;
    }
}

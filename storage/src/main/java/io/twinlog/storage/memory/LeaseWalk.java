package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the rows of unlisted leases again. Those that end together share one {@link HeapWalk}, so a lost zone does not cost
 * a walk for each of its brokers.
 */
final class LeaseWalk {
    private final BlockHeap heap;
    private final LongHashSet members = new LongHashSet();
    /** These came after the walk had begun, and need the next. */
    private final LongHashSet waiting = new LongHashSet();

    private @Nullable HeapWalk walk;

    LeaseWalk(BlockHeap heap) {
        this.heap = heap;
    }

    void add(long lease) {
        members.remove(lease);
        waiting.add(lease);
    }

    void remove(long lease) {
        members.remove(lease);
        waiting.remove(lease);
    }

    /** Takes a step, unless all rows of the lease are listed. Returns whether it did. */
    boolean stepFor(long lease, LeaseRowIndex index, LeasedRowVisitor visitor) {
        if (!members.contains(lease) && !waiting.contains(lease)) {
            return false;
        }
        if (walk == null || members.isEmpty()) {
            walk = new HeapWalk(heap);
            for (long each : waiting) {
                walk.want(new ByteSink(0).writeVarLong(each).array()[0]);
            }
            members.addAll(waiting);
            waiting.clear();
        }
        index.walk(walk, members::contains, lease, visitor);
        if (walk.isOver()) {
            members.clear();
        }
        return true;
    }
}

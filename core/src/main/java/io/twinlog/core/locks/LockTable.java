package io.twinlog.core.locks;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every lock of one registration. An owner that meets a conflict wounds the younger holders, unless they are
 * committing, and waits for the others; so waits run only from young to old or to a commit, and never in a circle.
 * A waiter keeps a place in line that younger owners respect, or a stream of readers could starve it.
 */
public final class LockTable {
    /** Ranges that are not prefixes are searched one by one, so they have a lower limit. */
    private static final int RANGES_PER_TRANSACTION = 1_000;
    /** Each newcomer looks at the whole line, and one this long takes seconds to get through anyway. */
    private static final int WAITERS_AHEAD = 4_096;

    /** Up to here, an owner finds its own lock faster among its locks than among those on a row. */
    private static final int FEW_LOCKS = 16;

    private final Int2ObjectHashMap<LockTree> tables = new Int2ObjectHashMap<>();
    /** What the last search found. It is empty between calls. */
    private final List<Lock> overlapping = new ArrayList<>();

    private int count;

    private long searched;

    public int count() {
        return count;
    }

    /** How many locks all searches so far have had to look at. */
    public long searched() {
        return searched;
    }

    /** Returns null if the lock is granted; otherwise the owner to wait for before trying again. */
    public @Nullable LockOwner acquire(LockOwner owner, int tableId, Span span, boolean exclusive) {
        LockTree node =
                tables.computeIfAbsent(tableId, (int _) -> new LockTree()).nodeFor(span);
        try {
            boolean amongOwn = !exclusive && owner.held.size() <= FEW_LOCKS && node.isUnderSharedLock();
            if (amongOwn && holds(owner, owner.held, tableId, span, exclusive)) {
                return null;
            }
            searched += node.findAround(span, !amongOwn, overlapping);
            boolean held = !amongOwn && holds(owner, overlapping, tableId, span, exclusive);
            return held ? null : add(owner, tableId, span, exclusive, node);
        } finally {
            overlapping.clear();
            prune(tableId, node);
        }
    }

    private @Nullable LockOwner add(LockOwner owner, int tableId, Span span, boolean exclusive, LockTree node) {
        checkRoom(owner, span);
        LockOwner blocker = null;
        int waitersAhead = 0;
        for (Lock lock : overlapping) {
            LockOwner other = lock.owner();
            if (conflicts(lock, owner, exclusive) && goesFirst(other, owner)) {
                // Behind the youngest, so that the waiters for a hot row form a chain and each release wakes one.
                blocker = blocker == null || blocker.isOlderThan(other) ? other : blocker;
                waitersAhead += lock.granted() ? 0 : 1;
            }
        }
        if (waitersAhead >= WAITERS_AHEAD) {
            throw ErrorCode.OVERLOADED.failure(waitersAhead + " transactions already wait for the same lock");
        }
        Lock added = new Lock(owner, tableId, span, exclusive, blocker == null, node);
        node.add(added);
        count++;
        if (blocker == null) {
            owner.held.add(added);
            owner.bytes += span.lockBytes();
            owner.ranges += span.isPrefix() ? 0 : 1;
        } else {
            owner.wanted = added;
        }
        // Only now, or the last victim would take the node with it.
        for (Lock lock : overlapping) {
            LockOwner other = lock.owner();
            if (lock.granted()
                    && conflicts(lock, owner, exclusive)
                    && !goesFirst(other, owner)
                    && !other.held.isEmpty()) {
                release(other);
                other.wounded();
            }
        }
        return blocker;
    }

    private static boolean conflicts(Lock lock, LockOwner owner, boolean exclusive) {
        return lock.owner() != owner && (exclusive || lock.exclusive());
    }

    private static boolean goesFirst(LockOwner other, LockOwner owner) {
        return other.committing || other.isOlderThan(owner);
    }

    private static boolean holds(LockOwner owner, List<Lock> among, int tableId, Span span, boolean exclusive) {
        for (Lock lock : among) {
            if (lock.tableId() == tableId
                    && lock.owner() == owner
                    && lock.granted()
                    && (lock.exclusive() || !exclusive)
                    && lock.span().covers(span)) {
                return true;
            }
        }
        return false;
    }

    private void checkRoom(LockOwner owner, Span span) {
        Failure.checkLimit(owner.held.size() + 1L, Limits.LOCKS_PER_TRANSACTION, "locks in a transaction");
        Failure.checkLimit(
                owner.bytes + span.lockBytes(), Limits.LOCK_BYTES_PER_TRANSACTION, "bytes of locks in a transaction");
        Failure.checkLimit(owner.ranges + (span.isPrefix() ? 0L : 1L), RANGES_PER_TRANSACTION, "ranges locked");
    }

    public Probe newProbe() {
        return new Probe();
    }

    /** One thread's way to look at the locks. Many may look at once, while nobody changes them. */
    public final class Probe {
        private final List<Lock> found = new ArrayList<>();
        private int looked;
        private @Nullable LockOwner own;

        /** Later searches pass over this owner's locks. */
        public void setOwn(@Nullable LockOwner owner) {
            own = owner;
        }

        /** For a write that takes no locks because it happens in one step: who holds any lock on this row, if anyone. */
        public @Nullable LockOwner holderOf(int tableId, byte[] key, int keyLength) {
            LockTree root = count == 0 ? null : tables.get(tableId);
            looked = root == null ? 0 : root.findOnRow(key, keyLength, found);
            LockOwner holder = null;
            for (int i = 0; holder == null && i < found.size(); i++) {
                Lock lock = found.get(i);
                holder = lock.granted() && !lock.owner().equals(own) ? lock.owner() : null;
            }
            found.clear();
            return holder;
        }

        /** How many locks the last search had to look at. */
        public int searched() {
            return looked;
        }
    }

    /** Gives up the owner's place in line, just before it tries again. */
    public void stopWaiting(LockOwner owner) {
        if (owner.wanted != null) {
            remove(owner.wanted);
            owner.wanted = null;
        }
    }

    public void release(LockOwner owner) {
        stopWaiting(owner);
        owner.held.forEach(this::remove);
        owner.held.clear();
        owner.ranges = 0;
        owner.bytes = 0;
        owner.wakeWaiters();
    }

    /** Locks held and waited for, up to a limit. */
    public List<Lock> list(int limit) {
        List<Lock> all = new ArrayList<>();
        tables.values().forEach(root -> root.findAround(Span.TABLE, true, all));
        return all.subList(0, Math.min(limit, all.size()));
    }

    private void remove(Lock lock) {
        lock.node.remove(lock);
        count--;

        prune(lock.tableId(), lock.node);
    }

    private void prune(int tableId, LockTree node) {
        if (node.prune()) {
            tables.remove(tableId);
        }
    }
}

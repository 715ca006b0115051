package io.twinlog.transactions.locks;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Every lock of one registration. An owner that meets a conflict wounds the younger holders, unless they are
 * committing, and waits for the others; so waits run only from young to old or to a commit, and never in a circle.
 * A waiter keeps a place in line that younger owners respect, or a stream of readers could starve it.
 *
 * <p>Any thread may use it. A run asks for all its locks at its end, while it still holds the latches of what it read.
 */
public final class LockTable {
    /** Ranges that are not prefixes are searched one by one, so they have a lower limit. */
    private static final int RANGES_PER_TRANSACTION = 1_000;
    /** Each newcomer looks at the whole line, and one this long takes seconds to get through anyway. */
    private static final int WAITERS_AHEAD = 4_096;

    /** Up to here, an owner finds its own lock faster among its locks than among those on a row. */
    private static final int FEW_LOCKS = 16;

    /** A shorter line says too little about how fast it moves. */
    private static final int FEWEST_FORECAST = 8;

    private static final int MOST_SEARCHED = 10_000_000;

    private static final int LONG_SEARCH = 100_000;
    private static final int MARKS = 1 << 14;
    private static final int ANY_KEY = 1;

    /** Passing on takes time for each lock, and a load's rows are seldom wanted at once. */
    private static final int MOST_PASSED_ON = 256;

    /**
     * A lock that a run needs.
     *
     * @param isRow whether it has used one whole key, and not scanned
     */
    public record Need(int tableId, Span span, boolean exclusive, boolean isRow) {
        /** Two needs of the same lock compare as equal. */
        public static final Comparator<Need> ORDER = Comparator.comparingInt(Need::tableId)
                .thenComparing(Need::exclusive)
                .thenComparing(Need::isRow)
                .thenComparing(need -> need.span.isPrefix())
                .thenComparing(need -> need.span.from(), Arrays::compareUnsigned)
                .thenComparing(need -> need.span.end(), Arrays::compareUnsigned);

        public Need(int tableId, Span span, boolean exclusive) {
            this(tableId, span, exclusive, false);
        }
    }

    /**
     * Counts the locks by a hash of their table, and again by one of their table and first key column. So a write to a
     * row that is not locked seldom has to wait for this table's monitor. The two kinds have a half each: a key that fell on a busy
     * table's mark would throw away the compiled code of every write.
     */
    private final AtomicIntegerArray marks = new AtomicIntegerArray(2 * MARKS);

    private final AtomicLong serials = new AtomicLong();
    private final Int2ObjectHashMap<LockTree> tables = new Int2ObjectHashMap<>();
    /** What the last search found. It is empty between calls. */
    private final List<Lock> overlapping = new ArrayList<>();

    private final AtomicInteger waiters = new AtomicInteger();
    private volatile Runnable onContention = () -> {};

    private int count;
    private volatile long lastTurn;

    /** Null between calls. */
    private @Nullable LongSearch longSearch;

    /** Whether any call waits for the locks of a disk commit. Other holders do not wait for a beat of either log. */
    public boolean isContended() {
        return waiters.get() > 0;
    }

    /** The action runs, on any thread, whenever the table becomes contended. It must not block. */
    public void whenContended(Runnable action) {
        onContention = action;
    }

    void countWaiters(int change) {
        if (change != 0 && waiters.getAndAdd(change) == 0) {
            onContention.run();
        }
    }

    public synchronized int count() {
        return count;
    }

    /**
     * @param age lower is older
     * @param onWound told, on any thread, after an older transaction has taken all its locks away. It must not block.
     */
    public LockOwner newOwner(long age, Runnable onWound) {
        return newOwner(age, Origin.UNKNOWN, TimeUnit.MICROSECONDS.toNanos(age), onWound);
    }

    public LockOwner newOwner(long age, Origin origin, long nowNanos, Runnable onWound) {
        return new LockOwner(this, age, serials.incrementAndGet(), origin, nowNanos, onWound);
    }

    /** Each row of a long run may have to be checked against thousands of ranges, or of holders of one lock. */
    public static void checkSearch(long searched) {
        if (searched > MOST_SEARCHED) {
            throw ErrorCode.OVERLOADED.failure(
                    "too many locks are held on this request's tables for a request this long");
        }
    }

    /**
     * Returns null if all are granted. Otherwise it returns the owner to wait for before trying again, which is the asker
     * itself if that has been wounded. Throws a {@link Failure} if the wait would outlast the deadline.
     */
    public synchronized @Nullable LockOwner acquire(
            LockOwner owner, List<Need> needs, long nowNanos, long deadlineNanos) {
        if (owner.isReleased()) {
            return owner;
        }
        boolean waited = owner.wanted != null;
        stopWaiting(owner);
        owner.searched = 0;
        owner.missedAWrite = false;
        long patienceNanos = waited ? Long.MAX_VALUE : deadlineNanos - nowNanos;
        LockOwner blocker;
        try {
            // Exclusive ones first, or all who wait to rewrite a row would be given it to read, and then wound each
            // other.
            blocker = acquire(owner, needs, true, patienceNanos);
            blocker = blocker != null ? blocker : acquire(owner, needs, false, patienceNanos);
        } finally {
            longSearch = null;
        }
        owner.blockerWithoutTurn = blocker != null && blocker.turn == 0 ? blocker : null;
        if (!waited) {
            owner.joinedNanos = nowNanos;
        } else if (blocker == null) {
            owner.nanosPerWaiter = (nowNanos - owner.joinedNanos) / (owner.aheadAtJoin + 1);
        }
        return blocker;
    }

    /**
     * As {@link #acquire}, but it also takes locks that were passed on. With all of them, and unless it has {@linkplain
     * LockOwner#missedAWrite missed a write}, the owner gets the next {@linkplain LockOwner#turn turn}, and nothing wounds it any more.
     *
     * @param seenThrough the {@link #lastTurn} before a run that has used {@link #look}, zero for any other, or {@link Chain#WAITS}
     * @param writes null to pass nothing on
     */
    public synchronized @Nullable LockOwner acquireForDisk(
            LockOwner owner,
            List<Need> needs,
            long seenThrough,
            Chain.@Nullable Writes writes,
            long nowNanos,
            long deadlineNanos) {
        boolean hadNoPlace = owner.held.isEmpty() && owner.wanted == null;
        LockOwner blocker;
        try {
            owner.seenThrough = seenThrough;
            blocker = acquire(owner, needs, nowNanos, deadlineNanos);
        } finally {
            owner.seenThrough = Chain.WAITS;
        }
        if (blocker == null && !owner.missedAWrite) {
            owner.committing = true;
            boolean passesOn = writes != null && owner.held.size() <= MOST_PASSED_ON;
            if (writes != null && passesOn) {
                owner.held.forEach(lock -> passOn(lock, writes));
            }
            owner.onDiskCommit(lastTurn + 1, passesOn);
            lastTurn = owner.turn;
        } else if (blocker == null && hadNoPlace) {
            // It runs again at once. Other workers' calls would form a line behind it meanwhile, which is slow to pass.
            release(owner);
        }
        return blocker;
    }

    /** An exclusive lock replaces its predecessors', so that a row has only one, however long its chain. */
    private void passOn(Lock lock, Chain.Writes writes) {
        lock.isPassedOn = !lock.exclusive() || (lock.isRow && writes.passesOn(lock.tableId()));
        if (lock.isPassedOn && lock.exclusive()) {
            lock.write = writes.to(lock.tableId(), lock.span().from());
            lock.node.collect(other -> !other.equals(lock) && other.isPassedOn && other.isRow, overlapping);
            for (Lock earlier : overlapping) {
                lock.write = lock.write != null ? lock.write : earlier.write;
                remove(earlier);
                earlier.isReplaced = true;
            }
            overlapping.clear();
        }
    }

    /** The turn of the latest disk commit. */
    public long lastTurn() {
        return lastTurn;
    }

    /** What the disk commits that are on their way have done where a run needs this lock. */
    public Chain.Sight look(Need need, long seenThrough) {
        if (!isMarked(need.tableId)) {
            return Chain.Free.INSTANCE;
        }
        synchronized (this) {
            LockTree node = nodeFor(need);
            node.findAround(need.span, false, null, overlapping);
            Chain.Sight sight = Chain.Free.INSTANCE;
            for (Lock lock : overlapping) {
                if (lock.owner().turn != 0 && !(sight instanceof Chain.Hidden)) {
                    sight = Chain.sightOf(lock, need, seenThrough);
                }
            }
            overlapping.clear();
            prune(need.tableId, node);
            return sight;
        }
    }

    private LockTree nodeFor(Need need) {
        return tables.computeIfAbsent(need.tableId, (int _) -> new LockTree()).nodeFor(need.span);
    }

    private @Nullable LockOwner acquire(LockOwner owner, List<Need> needs, boolean exclusive, long patienceNanos) {
        LockOwner blocker = null;
        for (int i = 0; blocker == null && i < needs.size(); i++) {
            Need need = needs.get(i);
            if (need.exclusive == exclusive) {
                checkSearch(owner.searched);
                if (longSearch == null && owner.searched > LONG_SEARCH) {
                    longSearch = new LongSearch(owner);
                }
                blocker = acquire(owner, need, patienceNanos);
            }
        }
        return blocker;
    }

    private @Nullable LockOwner acquire(LockOwner owner, Need need, long patienceNanos) {
        int tableId = need.tableId;
        Span span = need.span;
        boolean exclusive = need.exclusive;
        if (owner.ownRanges != null && owner.ownRanges.cover(tableId, span, exclusive)) {
            return null;
        }
        LockTree node = nodeFor(need);
        try {
            boolean amongOwn = !exclusive && owner.held.size() <= FEW_LOCKS && node.isUnderSharedLock();
            if (amongOwn && holds(owner, owner.held, tableId, span, exclusive)) {
                return null;
            }
            owner.searched += longSearch != null
                    ? longSearch.findAround(node, span, overlapping)
                    : node.findAround(span, !amongOwn, owner, overlapping);
            boolean held = !amongOwn && holds(owner, overlapping, tableId, span, exclusive);
            return held ? null : add(owner, need, node, patienceNanos);
        } finally {
            overlapping.clear();
            prune(tableId, node);
        }
    }

    private @Nullable LockOwner add(LockOwner owner, Need need, LockTree node, long patienceNanos) {
        boolean exclusive = need.exclusive;
        checkRoom(owner, need.span);
        LockOwner blocker = null;
        int waitersAhead = 0;
        long nanosPerWaiter = 0;
        for (Lock lock : overlapping) {
            LockOwner other = lock.owner();
            if (conflicts(lock, owner, exclusive) && goesFirst(other, owner) && !Chain.mayTake(lock, need, owner)) {
                // Behind the youngest, so that the waiters for a hot row form a chain and each release wakes one.
                blocker = blocker == null || blocker.isOlderThan(other) ? other : blocker;
                waitersAhead += lock.granted() ? 0 : 1;
                nanosPerWaiter = lock.granted() ? other.nanosPerWaiter : nanosPerWaiter;
            }
        }
        if (waitersAhead >= WAITERS_AHEAD
                || (waitersAhead >= FEWEST_FORECAST && waitersAhead * nanosPerWaiter > patienceNanos / 2)) {
            throw ErrorCode.OVERLOADED.failure(waitersAhead + " transactions already wait for the same lock");
        }
        Lock added = new Lock(owner, need, blocker == null, node);
        node.add(added);
        count++;
        if (blocker == null) {
            mark(added, 1);
            owner.onGranted(added);
        } else {
            owner.wanted = added;
            owner.blocker = blocker;
            owner.aheadAtJoin = Math.max(owner.aheadAtJoin, waitersAhead);
        }
        // This comes last, or the last victim's release would remove the tree's node.
        for (Lock lock : overlapping) {
            LockOwner other = lock.owner();
            boolean isInTheWay = lock.granted() && conflicts(lock, owner, exclusive);
            if (isInTheWay && blocker == null && lock.isPassedOn) {
                owner.isChained = other.isChained = true;
                owner.missedAWrite |= lock.exclusive() && other.turn > owner.seenThrough;
            } else if (isInTheWay && !goesFirst(other, owner) && !other.isReleased()) {
                release(other);
                other.wounded();
            }
        }
        return blocker;
    }

    static boolean conflicts(Lock lock, LockOwner owner, boolean exclusive) {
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
        int spareLocks = owner.keepsRecord ? KeyedRequests.SPARE_ROWS : 0;
        Failure.checkLimit(owner.held.size() + 1L - spareLocks, Limits.LOCKS_PER_TRANSACTION, "locks in a transaction");
        Failure.checkLimit(
                owner.bytes + span.lockBytes() - (long) spareLocks * Limits.KEY_BYTES,
                Limits.LOCK_BYTES_PER_TRANSACTION,
                "bytes of locks in a transaction");
        Failure.checkLimit(owner.ranges + (span.isPrefix() ? 0L : 1L), RANGES_PER_TRANSACTION, "ranges locked");
    }

    private void mark(Lock lock, int change) {
        Span span = lock.span();
        marks.addAndGet(markOf(lock.tableId()), change);
        marks.addAndGet(
                markOf(
                        lock.tableId(),
                        span.sharedPrefixLength() == 0 ? ANY_KEY : LockTree.hashOfFirstColumn(span.from())),
                change);
    }

    private static int markOf(int tableId) {
        return MARKS + markOf(tableId, 0);
    }

    private static int markOf(int tableId, int hash) {
        return (tableId * 0x9E37 + hash) & (MARKS - 1);
    }

    private boolean isMarked(int tableId) {
        return marks.get(markOf(tableId)) != 0;
    }

    private boolean isMarked(int tableId, int hash) {
        return marks.get(markOf(tableId, hash)) != 0;
    }

    public Probe newProbe() {
        return new Probe();
    }

    /** One thread's way to look at the locks.  */
    public final class Probe {
        private final List<Lock> found = new ArrayList<>();
        private int looked;
        private @Nullable LockOwner own;

        /** Later searches pass over this owner's locks. */
        public void setOwn(@Nullable LockOwner owner) {
            own = owner;
        }

        /**
         * For a write that takes no locks because it happens in one step: who holds any lock on this row, if anyone. The
         * row must be latched already, or a lock could be granted between the answer and the write.
         */
        public @Nullable LockOwner holderOf(int tableId, byte[] key, int keyLength) {
            looked = 0;
            if (!isMarked(tableId)
                    || !(isMarked(tableId, ANY_KEY) || isMarked(tableId, LockTree.hashOfFirstColumn(key)))) {
                return null;
            }
            synchronized (LockTable.this) {
                LockTree root = tables.get(tableId);
                looked = root == null ? 0 : root.findOnRow(key, keyLength, own, found);
            }
            LockOwner holder = null;
            for (int i = 0; holder == null && i < found.size(); i++) {
                Lock lock = found.get(i);
                holder = lock.granted() && !lock.owner().equals(own) ? lock.owner() : null;
            }
            found.clear();
            return holder;
        }

        /** False if the table surely has no lock. */
        public boolean mayHaveLocks(int tableId) {
            return isMarked(tableId);
        }

        /** How many locks the last search had to look at. */
        public int searched() {
            return looked;
        }
    }

    /** From now on nothing wounds the owner. Returns false if it is too late for that. */
    public synchronized boolean startCommitting(LockOwner owner) {
        owner.committing = !owner.isReleased();
        return owner.committing;
    }

    private void stopWaiting(LockOwner owner) {
        if (owner.wanted != null) {
            remove(owner.wanted);
            owner.wanted = null;
            owner.blocker = null;
        }
    }

    public synchronized void release(LockOwner owner) {
        stopWaiting(owner);
        owner.held.forEach(this::remove);
        owner.held.clear();
        owner.onReleased();
    }

    /** Locks held and waited for, up to a limit. */
    public synchronized List<ListedLock> list(int limit) {
        List<Lock> all = new ArrayList<>();
        tables.values().forEach(root -> root.findAround(Span.TABLE, true, null, all));
        return ListedLock.of(all, tables, limit);
    }

    private void remove(Lock lock) {
        if (lock.isReplaced) {
            return;
        } else if (lock.granted()) {
            mark(lock, -1);
        }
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

package io.twinlog.transactions.locks;

import io.twinlog.protocol.Keys;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The locks on the keys that start with some columns; at the root, on a table. A lock sits at the longest prefix that
 * all its keys share, so those that overlap it are above it, beside it or below it, and a row's are found with one hash
 * lookup for each key column. A node exists only where locks sit or keys part, so there are at most two for each lock,
 * however many columns it has. Shared locks are kept apart, because a reader of a hot row need not look at the others.
 */
final class LockTree {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    /** Comparing this much of two keys takes about as long as looking at one more lock. */
    private static final int BYTES_PER_LOOK = 128;

    /** One column of a key. It is comparable, so that keys chosen to collide cost a logarithm at worst. */
    private record Column(byte[] key, int start, int end, int hash) implements Comparable<Column> {
        static Column at(byte[] key, int start) {
            int end = Keys.columnEnd(key, start);
            long hash = 0;
            int at = start;
            for (; at + Long.BYTES <= end; at += Long.BYTES) {
                hash = Long.rotateLeft((hash + (long) WORD.get(key, at)) * SPREAD, Integer.SIZE);
            }
            for (; at < end; at++) {
                hash = hash * 257 + key[at];
            }
            return new Column(key, start, end, (int) ((hash * SPREAD) >>> Integer.SIZE));
        }

        @Override
        public int hashCode() {
            return hash;
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Column column && compareTo(column) == 0;
        }

        @Override
        public int compareTo(Column other) {
            return Arrays.compareUnsigned(key, start, end, other.key, other.start, other.end);
        }
    }

    /** The node's columns are the start of this key, up to {@link #end}. */
    private final byte[] key;

    private final int end;
    private @Nullable LockTree parent;

    /** Its first column after its parent's, by which that knows it. */
    private @Nullable Column column;

    private @Nullable Map<Column, LockTree> children;
    private @Nullable Lock firstExclusive;
    private @Nullable Lock firstShared;

    LockTree() {
        this(Span.TABLE.from(), 0);
    }

    private LockTree(byte[] key, int end) {
        this.key = key;
        this.end = end;
    }

    static int hashOfFirstColumn(byte[] key) {
        return Column.at(key, 0).hash;
    }

    int childCount() {
        return children == null ? 0 : children.size();
    }

    private boolean hasLocks() {
        return firstExclusive != null || firstShared != null;
    }

    boolean isUnderSharedLock() {
        return firstShared != null || (parent != null && parent.isUnderSharedLock());
    }

    /**
     * Finds or makes the node for a lock on the span, starting from the root. The caller must put a lock there at once,
     * or prune it.
     */
    LockTree nodeFor(Span span) {
        LockTree node = this;
        byte[] from = span.from();
        for (int length = span.sharedPrefixLength(); node.end < length; ) {
            Column next = Column.at(from, node.end);
            LockTree child = node.children == null ? null : node.children.get(next);
            if (child == null) {
                return node.adopt(new LockTree(from, length), next);
            }
            int common = child.commonLength(from, next.end, length);
            if (common < child.end) {
                child.detach();
                node = node.adopt(new LockTree(child.key, common));
                node.adopt(child);
            } else {
                node = child;
            }
        }
        return node;
    }

    /** Where the whole columns end that it has in common with a key, given that those before {@code start} are equal. */
    private int commonLength(byte[] other, int start, int otherEnd) {
        int mismatch = Arrays.mismatch(key, start, end, other, start, otherEnd);
        if (mismatch < 0 || start + mismatch == end) {
            return end;
        }
        int common = start;
        while (Keys.columnEnd(key, common) <= start + mismatch) {
            common = Keys.columnEnd(key, common);
        }
        return common;
    }

    private LockTree adopt(LockTree child) {
        return adopt(child, Column.at(child.key, end));
    }

    private LockTree adopt(LockTree child, Column first) {
        child.parent = this;
        child.column = first;
        children = children != null ? children : new LinkedHashMap<>(4);
        children.put(first, child);
        return child;
    }

    private void detach() {
        Objects.requireNonNull(Objects.requireNonNull(parent).children).remove(column);
    }

    void add(Lock lock) {
        lock.next = lock.exclusive() ? firstExclusive : firstShared;
        if (lock.next != null) {
            lock.next.previous = lock;
        }
        setFirst(lock.exclusive(), lock);
    }

    void remove(Lock lock) {
        if (lock.next != null) {
            lock.next.previous = lock.previous;
        }
        if (lock.previous != null) {
            lock.previous.next = lock.next;
        } else {
            setFirst(lock.exclusive(), lock.next);
        }
        // Else one dead lock in the old generation would keep every later lock on its row alive.
        lock.previous = null;
        lock.next = null;
    }

    /** Takes this node and those above it out of the tree, as far as they are needless. Returns whether the root is empty. */
    boolean prune() {
        LockTree node = this;
        for (; node.parent != null && !node.hasLocks() && node.childCount() < 2; node = node.parent) {
            node.detach();
            if (node.children != null) {
                node.children.values().forEach(node.parent::adopt);
            }
        }
        return node.parent == null && !node.hasLocks() && node.childCount() == 0;
    }

    private void setFirst(boolean exclusive, @Nullable Lock lock) {
        if (exclusive) {
            firstExclusive = lock;
        } else {
            firstShared = lock;
        }
    }

    /** Adds the locks that overlap the span, whose own node this is. Returns how many locks and nodes it looked at. */
    int findAround(Span span, boolean sharedToo, @Nullable LockOwner asker, List<Lock> found) {
        int looked = 0;
        for (LockTree above = parent; above != null; above = above.parent) {
            looked += above.findHere(span, false, sharedToo, asker, found);
        }
        return looked + findHereAndBelow(span, false, sharedToo, asker, found);
    }

    /** Adds the locks on a row, starting from the root, since a row has no node unless it is locked. */
    int findOnRow(byte[] rowKey, int keyLength, @Nullable LockOwner asker, List<Lock> found) {
        LockTree node = this;
        boolean anyLocks = hasLocks();
        while (node.end < keyLength && node.children != null) {
            Column next = Column.at(rowKey, node.end);
            LockTree child = node.children.get(next);
            if (child == null || child.commonLength(rowKey, next.end, keyLength) < child.end) {
                break;
            }
            node = child;
            anyLocks |= node.hasLocks();
        }
        if (!anyLocks) {
            return 0;
        }
        Span row = Span.prefix(Arrays.copyOf(rowKey, keyLength));
        int looked = 0;
        for (; node != null; node = node.parent) {
            looked += node.findHere(row, false, true, asker, found);
        }
        return looked;
    }

    private int findHereAndBelow(
            Span span, boolean below, boolean sharedToo, @Nullable LockOwner asker, List<Lock> found) {
        int looked = findHere(span, below, sharedToo, asker, found);
        if (children != null) {
            for (LockTree child : children.values()) {
                looked += 1 + child.findHereAndBelow(span, true, sharedToo, asker, found);
            }
        }
        return looked;
    }

    /** @param below whether this node is below the span's own */
    private int findHere(Span span, boolean below, boolean sharedToo, @Nullable LockOwner asker, List<Lock> found) {
        return findAmong(firstExclusive, span, below, asker, found)
                + (sharedToo ? findAmong(firstShared, span, below, asker, found) : 0);
    }

    /** Of the asker's own locks it finds only prefixes that may cover the span, and compares none. {@link OwnRanges} has the rest. */
    private static int findAmong(
            @Nullable Lock first, Span span, boolean below, @Nullable LockOwner asker, List<Lock> found) {
        int looked = 0;
        for (Lock lock = first; lock != null; lock = lock.next) {
            looked += look(lock, span, below, asker, found);
        }
        return looked;
    }

    /** Adds the lock if it is to be found, and returns what that counts for. */
    static int look(Lock lock, Span span, boolean below, @Nullable LockOwner asker, List<Lock> found) {
        boolean nested = span.isPrefix() && lock.span().isPrefix();
        boolean own = lock.owner().equals(asker);
        if (own ? !below && lock.span().isPrefix() : nested || lock.span().overlaps(span)) {
            found.add(lock);
        }
        int compared =
                nested || own ? 0 : Math.min(span.longestBound(), lock.span().longestBound());
        return 1 + compared / BYTES_PER_LOOK;
    }

    @Nullable
    LockTree parent() {
        return parent;
    }

    void collect(Predicate<Lock> wanted, List<Lock> found) {
        collect(firstExclusive, wanted, found);
        collect(firstShared, wanted, found);
    }

    private static void collect(@Nullable Lock first, Predicate<Lock> wanted, List<Lock> found) {
        for (Lock lock = first; lock != null; lock = lock.next) {
            if (wanted.test(lock)) {
                found.add(lock);
            }
        }
    }

    void collectBelow(Predicate<Lock> wanted, List<Lock> found) {
        if (children != null) {
            for (LockTree child : children.values()) {
                child.collect(wanted, found);
                child.collectBelow(wanted, found);
            }
        }
    }
}

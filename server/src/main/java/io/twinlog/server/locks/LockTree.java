package io.twinlog.server.locks;

import io.twinlog.protocol.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The locks on the keys that start with some columns; at the root, on a table. A lock sits at the longest prefix that
 * all its keys share, so those that overlap it are above it, beside it or below it, and a row's are found with one hash
 * lookup for each key column. Shared locks are kept apart, because a reader of a hot row need not look at the others.
 */
final class LockTree {
    /** One column of a key. It is comparable, so that keys chosen to collide cost a logarithm at worst. */
    private record Column(byte[] key, int start, int end, int hash) implements Comparable<Column> {
        static Column at(byte[] key, int start) {
            int end = Keys.columnEnd(key, start);
            return new Column(
                    key, start, end, ByteBuffer.wrap(key, start, end - start).hashCode());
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

    private final @Nullable LockTree parent;
    private final @Nullable Column column;
    private @Nullable Map<Column, LockTree> children;
    private @Nullable Lock firstExclusive;
    private @Nullable Lock firstShared;

    LockTree() {
        this(null, null);
    }

    private LockTree(@Nullable LockTree parent, @Nullable Column column) {
        this.parent = parent;
        this.column = column;
    }

    boolean isEmpty() {
        return firstExclusive == null && firstShared == null && (children == null || children.isEmpty());
    }

    /** From the root: where a lock on the span sits. It must be given one at once. */
    LockTree nodeFor(Span span) {
        LockTree node = this;
        for (int at = 0, end = span.sharedPrefixLength(); at < end; ) {
            Column next = Column.at(span.from(), at);
            LockTree above = node;
            above.children = above.children != null ? above.children : new LinkedHashMap<>(4);
            node = above.children.computeIfAbsent(next, _ -> new LockTree(above, next));
            at = next.end;
        }
        return node;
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
        for (LockTree node = this; node.parent != null && node.isEmpty(); node = node.parent) {
            Objects.requireNonNull(node.parent.children).remove(node.column);
        }
    }

    private void setFirst(boolean exclusive, @Nullable Lock lock) {
        if (exclusive) {
            firstExclusive = lock;
        } else {
            firstShared = lock;
        }
    }

    /** From the root: adds the locks that overlap the span, and returns how many locks and nodes it looked at. */
    int findOverlapping(Span span, boolean sharedToo, List<Lock> found) {
        int looked = 0;
        LockTree node = this;
        for (int at = 0, end = span.sharedPrefixLength(); node != null && at < end; ) {
            looked += node.findHere(span, sharedToo, found);
            Column next = Column.at(span.from(), at);
            node = node.children == null ? null : node.children.get(next);
            at = next.end;
        }
        return node == null ? looked : looked + node.findHereAndBelow(span, sharedToo, found);
    }

    private int findHereAndBelow(Span span, boolean sharedToo, List<Lock> found) {
        int looked = findHere(span, sharedToo, found);
        if (children != null) {
            for (LockTree child : children.values()) {
                looked += 1 + child.findHereAndBelow(span, sharedToo, found);
            }
        }
        return looked;
    }

    private int findHere(Span span, boolean sharedToo, List<Lock> found) {
        return findAmong(firstExclusive, span, found) + (sharedToo ? findAmong(firstShared, span, found) : 0);
    }

    private static int findAmong(@Nullable Lock first, Span span, List<Lock> found) {
        int looked = 0;
        for (Lock lock = first; lock != null; lock = lock.next) {
            looked++;
            if ((span.isPrefix() && lock.span().isPrefix()) || lock.span().overlaps(span)) {
                found.add(lock);
            }
        }
        return looked;
    }
}

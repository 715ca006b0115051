package io.twinlog.transactions.locks;

import io.twinlog.protocol.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a lock covers, present or not. A prefix of whole columns is by far the most common: a row is the
 * prefix of all its key columns, and a table is the empty one.
 *
 * @param end of a range that is no prefix, exclusive; null for none
 */
public record Span(byte[] from, byte @Nullable [] end, boolean isPrefix) {
    public static final Span TABLE = prefix(new byte[0]);

    private static final byte[] AFTER_PREFIX = Keys.endOfPrefix(new byte[0]);

    public static Span prefix(byte[] columns) {
        return new Span(columns, null, true);
    }

    public static Span range(byte[] from, byte @Nullable [] to) {
        boolean isPrefix = to == null ? from.length == 0 : Arrays.equals(to, Keys.endOfPrefix(from));
        return isPrefix ? prefix(from) : new Span(from, to, false);
    }

    /** What a lock on it takes of the heap. */
    public long lockBytes() {
        return 256L + from.length + keyBytes();
    }

    public long keyBytes() {
        return (long) from.length + (end == null ? 0 : end.length);
    }

    int longestBound() {
        return Math.max(from.length, end == null ? 0 : end.length);
    }

    /** The length of the leading whole columns that all its keys have in common. */
    int sharedPrefixLength() {
        if (isPrefix) {
            return from.length;
        }
        int same = end == null ? 0 : Arrays.mismatch(from, end);
        int length = 0;
        while (length < from.length && Keys.columnEnd(from, length) <= same) {
            length = Keys.columnEnd(from, length);
        }
        return length;
    }

    boolean overlaps(Span other) {
        return startsBeforeEndOf(other) && other.startsBeforeEndOf(this);
    }

    boolean covers(Span other) {
        if (isPrefix && other.isPrefix) {
            return startsWith(other.from, from);
        }
        return Arrays.compareUnsigned(from, other.from) <= 0 && endsNoSoonerThan(other);
    }

    private boolean endsNoSoonerThan(Span other) {
        if (isPrefix) {
            return other.end != null && compareWithEnd(other.end) <= 0;
        }
        return end == null || other.compareWithEnd(end) >= 0;
    }

    private boolean startsBeforeEndOf(Span other) {
        return other.compareWithEnd(from) < 0;
    }

    /** A prefix ends at {@link Keys#endOfPrefix}, which is not built, since most locks are never compared. */
    private int compareWithEnd(byte[] bound) {
        if (!isPrefix) {
            return end == null ? -1 : Arrays.compareUnsigned(bound, end);
        }
        return startsWith(bound, from)
                ? Arrays.compareUnsigned(bound, from.length, bound.length, AFTER_PREFIX, 0, AFTER_PREFIX.length)
                : Arrays.compareUnsigned(bound, from);
    }

    private static boolean startsWith(byte[] key, byte[] prefix) {
        return key.length >= prefix.length && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
    }
}

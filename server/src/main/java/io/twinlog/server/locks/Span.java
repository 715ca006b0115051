package io.twinlog.server.locks;

import io.twinlog.protocol.Keys;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a lock covers, present or not. A prefix of whole columns is by far the most common: a row is the
 * prefix of all its key columns, and a table is the empty one.
 *
 * @param to exclusive; null for no end
 */
public record Span(byte[] from, byte @Nullable [] to, boolean isPrefix) {
    public static final Span TABLE = prefix(new byte[0]);

    public static Span prefix(byte[] columns) {
        return new Span(columns, Keys.endOfPrefix(columns), true);
    }

    public static Span range(byte[] from, byte @Nullable [] to) {
        boolean isPrefix = to == null ? from.length == 0 : Arrays.equals(to, Keys.endOfPrefix(from));
        return isPrefix ? prefix(from) : new Span(from, to, false);
    }

    /** What a lock on it takes of the heap. */
    long lockBytes() {
        return 256L + 2L * from.length + (isPrefix || to == null ? 0 : to.length);
    }

    /** The length of the leading whole columns that all its keys have in common. */
    int sharedPrefixLength() {
        if (isPrefix) {
            return from.length;
        }
        int same = to == null ? 0 : Arrays.mismatch(from, to);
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
        return Arrays.compareUnsigned(from, other.from) <= 0
                && (to == null || (other.to != null && Arrays.compareUnsigned(other.to, to) <= 0));
    }

    private boolean startsBeforeEndOf(Span other) {
        return other.to == null || Arrays.compareUnsigned(from, other.to) < 0;
    }
}

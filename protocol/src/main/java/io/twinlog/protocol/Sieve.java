package io.twinlog.protocol;

import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Tells a scan which keys it may leave out, because one of their columns cannot match a topic or a filter. A sifted scan
 * gives every row that matches, and each other row that it lands on. From such a row it {@linkplain #skipFrom skips}.
 */
public final class Sieve {
    /** Two that leave out the same keys compare as equal. */
    public static final Comparator<Sieve> ORDER = Comparator.<Sieve>comparingInt(sieve -> sieve.offset)
            .thenComparingInt(sieve -> sieve.column)
            .thenComparing(sieve -> sieve.matcher.isFilter())
            .thenComparing(sieve -> sieve.matcher.array, Arrays::compare);

    private static final int ABOVE_TEXT = 0xFF;

    /** So a long pattern does not make every skip slow. */
    private static final int MOST_ADDED_BYTES = 64;

    private final int offset;
    private final int column;
    private final TopicMatcher matcher;

    /** @param column the number of a string column among those of the key. It keeps a copy of the matcher */
    public Sieve(int column, TopicMatcher matcher) {
        this(0, column, matcher.isFilter(), matcher.pattern());
    }

    private Sieve(int offset, int column, boolean isFilter, byte[] pattern) {
        this.offset = offset;
        this.column = column;
        this.matcher = TopicMatcher.of(isFilter, pattern, 0, pattern.length);
    }

    /** For keys that have so many bytes before their first column. */
    public Sieve behind(int bytes) {
        return new Sieve(bytes, column, matcher.isFilter(), matcher.array);
    }

    public int column() {
        return column;
    }

    public TopicMatcher matcher() {
        return matcher;
    }

    public int patternBytes() {
        return matcher.length;
    }

    /** @param key its array may go on after it */
    public boolean matches(byte[] key) {
        int start = Keys.columnStart(key, offset, column);
        return key[start] == Values.STRING && matcher.matches(key, start + 1, Keys.columnEnd(key, start) - 2);
    }

    /**
     * Null if the key matches. Otherwise a bound beyond it, with no match between the two. Going up it is the lowest key that may
     * match, and going down all that may match are below it.
     */
    public byte @Nullable [] skipFrom(byte[] key, boolean descending) {
        if (matches(key)) {
            return null;
        }
        int start = Keys.columnStart(key, offset, column);
        if (key[start] == Values.NULL && !descending) {
            return new ByteSink()
                    .writeRaw(key, 0, start)
                    .writeByte(Values.STRING)
                    .toByteArray();
        }
        byte[] bound = key[start] == Values.STRING ? withinColumn(key, start + 1, descending) : null;
        if (bound != null) {
            return bound;
        }
        byte[] leading = Arrays.copyOf(key, start);
        return descending ? leading : Keys.endOfPrefix(leading);
    }

    /** Keeps as much of the text as a match beyond it can share. The zero that ends a column is a byte that no state takes. */
    private byte @Nullable [] withinColumn(byte[] key, int text, boolean descending) {
        int[] states = new int[Keys.columnEnd(key, text - 1) - text];
        int shared = 0;
        for (int state = TopicMatcher.START; state != TopicMatcher.DEAD; shared++) {
            states[shared] = state;
            state = matcher.step(state, key[text + shared] & 0xFF);
        }
        while (--shared >= 0) {
            int state = states[shared];
            int next = matcher.nearest(state, key[text + shared] & 0xFF, descending);
            if (next != TopicMatcher.NO_BYTE) {
                return extend(new ByteSink().writeRaw(key, 0, text + shared), state, next, descending);
            } else if (descending && matcher.accepts(state)) {
                // Just above the two bytes that would end the column here.
                return new ByteSink()
                        .writeRaw(key, 0, text + shared)
                        .writeByte(0)
                        .writeByte(2)
                        .toByteArray();
            }
        }
        return null;
    }

    /** Adds this byte, and then those that the nearest match must have. */
    private byte[] extend(ByteSink bound, int from, int first, boolean descending) {
        int state = from;
        int longest = Math.min(bound.size() + MOST_ADDED_BYTES, Limits.KEY_BYTES - 1);
        for (int next = first; next != TopicMatcher.NO_BYTE; ) {
            bound.writeByte(next);
            state = matcher.step(state, next);
            boolean ends = matcher.isOpen(state) || (!descending && matcher.accepts(state)) || bound.size() >= longest;
            next = ends ? TopicMatcher.NO_BYTE : matcher.nearest(state, descending ? ABOVE_TEXT : 0, descending);
        }
        return (descending ? bound.writeByte(ABOVE_TEXT) : bound).toByteArray();
    }

    /** Whether a scan that skips to the bound leaves this key out. */
    public static boolean isSkipped(byte[] key, int length, byte[] bound, boolean descending) {
        return Arrays.compareUnsigned(key, 0, length, bound, 0, bound.length) < 0 != descending;
    }

    /** Whether a scan that skips to the bound has nothing left before its end. */
    public static boolean isPast(byte[] bound, byte[] end, boolean descending) {
        int order = Arrays.compareUnsigned(bound, end);
        return descending ? order <= 0 : order >= 0;
    }

    public void write(ByteSink out) {
        out.writeVarLong(offset).writeVarLong(column).writeBoolean(matcher.isFilter());
        out.writeBytes(matcher.array);
    }

    public static Sieve read(ByteSource in) {
        return new Sieve(in.readVarInt(), in.readVarInt(), in.readBoolean(), in.readBytes());
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Sieve sieve && ORDER.compare(this, sieve) == 0;
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(matcher.array);
    }
}

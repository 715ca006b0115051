package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Values;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One row at a time, as its indexes read it. Each column is found once, and a long one is encoded once, however many indexes have it.
 * Columns are numbered from zero in the key, and again in the value.
 */
public final class RowColumns {
    private static final byte[] NO_BYTES = {};
    private static final int[] NO_OFFSETS = {};

    /** Encoding so many bytes again costs no more than remembering them. */
    private static final int SHORT_BYTES = 64;

    /** Stepping over a column, or starting a copy or comparison, takes about as long as copying this many bytes. */
    private static final int STEP_BYTES = 8;

    private byte[] key = NO_BYTES;
    private int keyOffset;
    private byte[] value = NO_BYTES;
    private int valueOffset;
    private int valueLength;

    // Column i lies from element i to the next. So many elements are known.
    private int[] keyBounds = NO_OFFSETS;
    private int keyBoundsKnown;
    private int[] bounds = NO_OFFSETS;
    private int boundsKnown;

    private final ByteSink encoded = new ByteSink(0);

    /** The start and end of each long column in {@link #encoded}, or zeros. It is void while that is empty. */
    private int[] encodedBounds = NO_OFFSETS;

    private final BitSet changed = new BitSet(0);
    private long work;

    /** Keeps the arrays, which must not change, until it is {@linkplain #release released}. */
    public RowColumns set(byte[] key, int keyOffset, byte[] value, int valueOffset, int valueLength) {
        this.key = key;
        this.keyOffset = keyOffset;
        this.value = value;
        this.valueOffset = valueOffset;
        this.valueLength = valueLength;
        keyBoundsKnown = boundsKnown = 0;
        encoded.truncate(0);
        return this;
    }

    /**
     * Returns the work that was done since the last release, in bytes copied.
     *
     * @param keptBytes how much scratch it may keep
     */
    public long release(int keptBytes) {
        long done = work;
        work = 0;
        key = value = NO_BYTES;
        encoded.clear(keptBytes);
        if (keptBytes == 0) {
            keyBounds = bounds = encodedBounds = NO_OFFSETS;
        }
        return done;
    }

    byte[] key() {
        return key;
    }

    int keyOffset() {
        return keyOffset;
    }

    byte[] value() {
        return value;
    }

    int valueOffset() {
        return valueOffset;
    }

    public void appendKeyColumn(int column, ByteSink out) {
        if (keyBoundsKnown <= column + 1) {
            findKeyColumn(column);
        }
        int length = keyBounds[column + 1] - keyBounds[column];
        work += STEP_BYTES + length;
        out.writeRaw(key, keyBounds[column], length);
    }

    private void findKeyColumn(int column) {
        keyBounds = withRoom(keyBounds, column + 2);
        keyBounds[0] = keyOffset;
        int known = Math.max(keyBoundsKnown, 1);
        for (; known <= column + 1; known++) {
            keyBounds[known] = Keys.columnEnd(key, keyBounds[known - 1]);
        }
        keyBoundsKnown = known;
    }

    /** False if the value ends before this column. */
    public boolean has(int column) {
        return boundsKnown > column + 1 || find(column);
    }

    private boolean find(int column) {
        bounds = withRoom(bounds, column + 2);
        int[] found = bounds;
        if (boundsKnown == 0) {
            found[boundsKnown++] = StoredRow.columnStart(value, valueOffset, 0);
        }
        int known = boundsKnown;
        int end = valueOffset + valueLength;
        for (int at = found[known - 1]; known <= column + 1 && at < end; known++) {
            at = Values.end(value, at);
            found[known] = at;
        }
        work += (long) STEP_BYTES * (known - boundsKnown);
        boundsKnown = known;
        return known > column + 1;
    }

    /** A column that the value lacks counts as null. */
    public boolean isNull(int column) {
        return !has(column) || value[bounds[column]] == Values.NULL;
    }

    /**
     * Which of the first columns another value of the row stores differently, or only one of the two has. It stops at the last difference.
     * The set is good until the next call.
     */
    public BitSet changesIn(byte[] other, int otherOffset, int otherLength, int columns) {
        changed.clear();
        int end = valueOffset + valueLength;
        int otherEnd = otherOffset + otherLength;
        int at = columns == 0 ? end : StoredRow.columnStart(value, valueOffset, 0);
        int otherAt = columns == 0 ? otherEnd : StoredRow.columnStart(other, otherOffset, 0);
        int column = 0;
        while (column < columns) {
            int same = Arrays.mismatch(value, at, end, other, otherAt, otherEnd);
            if (same < 0) {
                break;
            }
            int differsAt = at + same;
            int start;
            do {
                start = at;
                at = at < end ? Values.end(value, at) : Integer.MAX_VALUE;
                column++;
            } while (at <= differsAt && column < columns);
            otherAt += start - (differsAt - same);
            if (at <= differsAt) {
                break;
            } else if (start == end || otherAt == otherEnd) {
                changed.set(column - 1, columns);
                break;
            }
            changed.set(column - 1);
            otherAt = Values.end(other, otherAt);
        }
        work += (long) STEP_BYTES * column;
        return changed;
    }

    /** Appends a column that the value {@linkplain #has has}, encoded as in a key. */
    public void appendColumn(int column, ByteSink out) {
        int length = bounds[column + 1] - bounds[column];
        work += STEP_BYTES + length;
        if (length <= SHORT_BYTES) {
            Keys.append(value, bounds[column], out);
        } else {
            appendLong(column, out);
        }
    }

    private void appendLong(int column, ByteSink out) {
        if (encoded.size() == 0) {
            Arrays.fill(encodedBounds, 0);
        }
        encodedBounds = withRoom(encodedBounds, 2 * column + 2);
        if (encodedBounds[2 * column + 1] == 0) {
            encodedBounds[2 * column] = encoded.size();
            Keys.append(value, bounds[column], encoded);
            encodedBounds[2 * column + 1] = encoded.size();
        }
        int start = encodedBounds[2 * column];
        out.writeRaw(encoded.array(), start, encodedBounds[2 * column + 1] - start);
    }

    private static int[] withRoom(int[] array, int length) {
        return array.length >= length ? array : Arrays.copyOf(array, Math.max(length, 2 * array.length));
    }
}

package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Values;
import io.twinlog.storage.offheap.Memory;

/**
 * A shorter form for a value that is a varint and then {@link Values}, as a row's is. One byte stands for a column's tag and length, and an
 * int64 loses its leading zeros. Any bytes at all come back as they were, since from the first that are no such column on,
 * the rest is kept as it is. The varint stays as it is too, so a row's lease is read alike in both forms.
 */
final class PackedValue {
    static final int MOST_BYTES = SizeClass.MOST_FINE_BYTES;

    // A column starts with a code. Those of strings and bytes are twice their length, plus one for bytes.
    private static final int TEXT_LENGTHS = 120;
    private static final int FIRST_OTHER = 2 * TEXT_LENGTHS;

    /** Plus the number of bytes that follow. */
    private static final int INT64 = FIRST_OTHER;

    private static final int DOUBLE = INT64 + Long.BYTES + 1;
    private static final int NULL = DOUBLE + 1;
    private static final int FALSE = NULL + 1;
    private static final int TRUE = FALSE + 1;
    private static final int REST = TRUE + 1;

    /** A column is copied in steps, which may pass its end. */
    private static final int STEP_BYTES = 2 * Long.BYTES;

    /** The room that {@link #append} takes for a moment, whatever it reads. */
    static final int MOST_UNPACKED_BYTES = MOST_BYTES + TEXT_LENGTHS + 2 * STEP_BYTES;

    private final byte[] packed = new byte[MOST_BYTES + 2 * STEP_BYTES];

    /** What {@link #pack} made last. */
    byte[] bytes() {
        return packed;
    }

    /** Packs a value of up to {@link #MOST_BYTES}, and returns the length of that. */
    int pack(byte[] value, int offset, int length) {
        byte[] out = packed;
        int end = offset + length;
        int at = offset;
        int to = 0;
        for (boolean more = true; more && at < end; at++) {
            out[to++] = value[at];
            more = value[at] < 0;
        }
        while (at < end) {
            int tag = value[at];
            int left = end - at - 1;
            int text = left > 0 ? value[at + 1] & 0xFF : TEXT_LENGTHS;
            if ((tag - Values.STRING) >>> 1 == 0 && text < Math.min(TEXT_LENGTHS, left)) {
                out[to] = (byte) (2 * text + tag - Values.STRING);
                System.arraycopy(value, at + 2, out, to + 1, text);
                to += 1 + text;
                at += 2 + text;
            } else if ((tag - Values.INT64) >>> 1 == 0 && left >= Long.BYTES) {
                long number = Values.bits(value, at);
                int zeros = tag == Values.INT64 ? Long.numberOfLeadingZeros(number) >>> 3 : 0;
                out[to] = (byte) (tag == Values.INT64 ? INT64 + Long.BYTES - zeros : DOUBLE);
                KeyOrder.setWord(out, to + 1, number << (zeros * Byte.SIZE));
                to += 1 + Long.BYTES - zeros;
                at += 1 + Long.BYTES;
            } else if (tag == Values.NULL) {
                out[to++] = (byte) NULL;
                at++;
            } else if (tag == Values.BOOL && text <= 1) {
                out[to++] = (byte) (FALSE + text);
                at += 2;
            } else {
                out[to] = (byte) REST;
                System.arraycopy(value, at, out, to + 1, end - at);
                return to + 1 + end - at;
            }
        }
        return to;
    }

    /** Appends the value as it was. It is safe on bytes that are changing, though then it may be wrong. */
    static void append(long address, int packedLength, ByteSink sink) {
        int to = sink.reserve(MOST_UNPACKED_BYTES);
        int limit = to + MOST_BYTES;
        byte[] out = sink.array();
        long end = address + Math.min(packedLength, MOST_BYTES);
        long at = address;
        for (byte last = -1; last < 0 && at < end; at++) {
            last = Memory.getByte(at);
            out[to++] = last;
        }
        while (at < end && to < limit) {
            int code = Memory.getByte(at++) & 0xFF;
            if (code < FIRST_OTHER) {
                int text = code >>> 1;
                out[to] = (byte) (Values.STRING + (code & 1));
                out[to + 1] = (byte) text;
                for (long done = 0; Memory.isBelow(done, text); done += STEP_BYTES) {
                    Memory.putUnchecked(out, to + 2 + done, Memory.getLong(at + done));
                    Memory.putUnchecked(out, to + 2 + done + Long.BYTES, Memory.getLong(at + done + Long.BYTES));
                }
                at += text;
                to += 2 + text;
            } else if (code <= DOUBLE) {
                int bytes = Math.min(Long.BYTES, code - INT64);
                // Two half shifts, because Java takes a shift by 64 as none.
                int half = (Long.BYTES - bytes) * (Byte.SIZE / 2);
                out[to] = (byte) (code == DOUBLE ? Values.DOUBLE : Values.INT64);
                KeyOrder.setWord(out, to + 1, Memory.getBigEndian(at) >>> half >>> half);
                at += bytes;
                to += 1 + Long.BYTES;
            } else if (code == NULL) {
                out[to++] = Values.NULL;
            } else if (code < REST) {
                out[to++] = Values.BOOL;
                out[to++] = (byte) (code - FALSE);
            } else {
                int rest = (int) Math.min(end - at, limit - to);
                Memory.read(at, out, to, rest);
                to += rest;
                at = end;
            }
        }
        sink.truncate(to);
    }
}

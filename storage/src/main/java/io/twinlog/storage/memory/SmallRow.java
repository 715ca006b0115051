package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Values;
import io.twinlog.storage.offheap.Memory;
import java.nio.ByteOrder;

/**
 * The layout of most rows: a header of four bytes, the key, the value and any padding, whose last byte gives its length. The padding
 * may hold {@link InlineEntry index entries}. The header overlays the low half of a {@link Block}'s.
 *
 * <p>In a row without entries, the value may be a {@link PackedValue}. A key that is one column of text or bytes is then kept
 * without its tag and its two closing bytes, unless the row could come to lie in a tree.
 *
 * <p>A row is first <i>planned</i>: a word that holds its header and, above that, the length that its value is stored in.
 */
final class SmallRow {
    static final int HEADER_BYTES = Integer.BYTES;

    /** No plan. */
    static final long TOO_LARGE = 0;

    static final int MAX_OWNER = (1 << 9) - 1;

    private static final int MAX_KEY_LENGTH = (1 << 8) - 1;

    // Rounding may add a few bytes to either.
    private static final int MOST_BYTES = SizeClass.MOST_FINE_BYTES - 8;
    private static final int MOST_SPARE_BYTES = 224;

    private static final int KEY_SHIFT = 22;
    private static final int PACKED = 1 << 30;
    private static final int PADDED = 1 << 31;

    // The forms of a header, beside Block.LONG_FORM. That of a bare key is one more than its tag.
    private static final int WHOLE_KEY = 1;
    private static final int BARE_TEXT = Values.STRING + 1;
    private static final int BARE_BYTES = Values.BYTES + 1;

    private static final int FRAME_BYTES = 3;

    private SmallRow() {}

    /** @param spareBytes the room to leave from its {@link #end} on */
    static long plan(
            PackedValue packer, MemoryTable table, RowKey key, byte[] value, int offset, int length, int spareBytes) {
        boolean plain = spareBytes > 0;
        int form = table.hashesWholeKeys && !plain ? formOf(key.array(), key.offset(), key.length()) : WHOLE_KEY;
        int keyLength = key.length() - FRAME_BYTES * frames(form);
        if (HEADER_BYTES + key.length() + length + spareBytes > MOST_BYTES
                || keyLength > MAX_KEY_LENGTH
                || spareBytes > MOST_SPARE_BYTES
                || table.owner > MAX_OWNER
                || ByteOrder.nativeOrder() != ByteOrder.LITTLE_ENDIAN) {
            return TOO_LARGE;
        }
        int stored = table.packsValues && !plain ? Math.min(length, packer.pack(value, offset, length)) : length;
        int bytes = HEADER_BYTES + keyLength + stored;
        int sizeClass = SizeClass.of(plain ? Block.aligned(bytes) + spareBytes + 1 : bytes);
        int header = Block.lowHalf(Block.ROW, sizeClass, form, table.owner) | keyLength << KEY_SHIFT;
        return planOf(stored < length ? header | PACKED : header, stored);
    }

    /** Whether its key and value lie as they came, as they do in a row that has index entries. */
    static boolean isPlain(int header) {
        return Block.formIn(header) == WHOLE_KEY && (header & PACKED) == 0;
    }

    /** The plan for a row that is to have this header, and a value that is stored in so many bytes. */
    static long planOf(int header, int storedLength) {
        int padding = SizeClass.fineBytes(Block.sizeClassIn(header)) - HEADER_BYTES - keyLength(header) - storedLength;
        return (long) storedLength << Integer.SIZE | Integer.toUnsignedLong((header & ~PADDED) | (-padding & PADDED));
    }

    /** Where the {@link InlineEntry entries} of a row that has room for them start. */
    static long end(long row, int header) {
        return row + Block.aligned(HEADER_BYTES + keyLength(header) + storedLength(row, header));
    }

    /** Fills a block of the planned size. Returns the value's {@link RowHash#BODIES hash}. */
    static long write(PackedValue packer, long row, long plan, RowKey key, byte[] value, int offset, int length) {
        int header = (int) plan;
        int keyLength = keyLength(header);
        long address = row + HEADER_BYTES + keyLength;
        long end = row + SizeClass.fineBytes(Block.sizeClassIn(header));
        if ((header & PADDED) != 0) {
            Memory.putByte(end - 1, (byte) (end - address - (plan >>> Integer.SIZE)));
        }
        Memory.putInt(row, header);
        Memory.write(row + HEADER_BYTES, key.array(), key.offset() + frames(Block.formIn(header)), keyLength);
        if ((header & PACKED) == 0) {
            return RowHash.BODIES.hashWhileWriting(value, offset, length, address);
        }
        Memory.write(address, packer.bytes(), 0, (int) (plan >>> Integer.SIZE));
        return RowHash.BODIES.hash(value, offset, length);
    }

    static boolean hasKey(long row, int header, byte[] key, int offset, int length) {
        int form = Block.formIn(header);
        int stored = keyLength(header);
        return length == stored + FRAME_BYTES * frames(form)
                && (form == WHOLE_KEY || form == formOf(key, offset, length))
                && KeyOrder.areEqual(key, offset + frames(form), row + HEADER_BYTES, stored);
    }

    static void appendKey(long row, int header, ByteSink out) {
        int form = Block.formIn(header);
        int stored = keyLength(header);
        int at = out.reserve(stored + FRAME_BYTES * frames(form));
        byte[] key = out.array();
        Memory.read(row + HEADER_BYTES, key, at + frames(form), stored);
        if (form != WHOLE_KEY) {
            key[at] = (byte) (form - 1);
            key[at + stored + 1] = 0;
            key[at + stored + 2] = 1;
        }
    }

    /** It is safe while the row changes, though then it may be wrong. */
    static void appendValue(long row, int header, ByteSink out) {
        int stored = storedLength(row, header);
        if ((header & PACKED) == 0) {
            int at = out.reserve(stored);
            Memory.read(valueAddress(row, header), out.array(), at, stored);
        } else {
            PackedValue.append(valueAddress(row, header), stored, out);
        }
    }

    /** Returns the value's {@link RowHash#BODIES hash}. */
    static long appendAndHashValue(long row, int header, ByteSink out) {
        int at = out.size();
        int stored = storedLength(row, header);
        if ((header & PACKED) == 0) {
            out.reserve(stored);
            return RowHash.BODIES.hashWhileReading(valueAddress(row, header), out.array(), at, stored);
        }
        PackedValue.append(valueAddress(row, header), stored, out);
        return RowHash.BODIES.hash(out.array(), at, out.size() - at);
    }

    static int valueLength(long row, int header, ByteSink scratch) {
        if ((header & PACKED) == 0) {
            return storedLength(row, header);
        }
        scratch.truncate(0);
        appendValue(row, header, scratch);
        return scratch.size();
    }

    /** As it is stored. */
    static int keyLength(int header) {
        return (header >>> KEY_SHIFT) & MAX_KEY_LENGTH;
    }

    static long valueAddress(long row, int header) {
        return row + HEADER_BYTES + keyLength(header);
    }

    private static int storedLength(long row, int header) {
        int bytes = SizeClass.fineBytes(Block.sizeClassIn(header));
        int padding = Memory.getByte(row + bytes - 1) & (header >> 31) & 0xFF;
        return Math.max(0, bytes - HEADER_BYTES - keyLength(header) - padding);
    }

    private static int formOf(byte[] key, int offset, int length) {
        if (length < FRAME_BYTES || key[offset + length - 2] != 0 || key[offset + length - 1] != 1) {
            return WHOLE_KEY;
        }
        int form = key[offset] + 1;
        return (form | 1) == (BARE_TEXT | BARE_BYTES) ? form : WHOLE_KEY;
    }

    /** 1 if the key is bare, and otherwise 0. */
    private static int frames(int form) {
        return form >>> 1;
    }
}

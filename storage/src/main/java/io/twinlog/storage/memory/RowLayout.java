package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;

/**
 * The layout of a row that is no {@link SmallRow}, and the way to either. It has a header, a key and a value. A large value lies instead in a chain of pieces, so that no
 * block is too large to move quickly or to fit the end of a chunk. Each piece knows the cell that points
 * to it.
 */
final class RowLayout {
    private static final int MAX_INLINE_BYTES = 16 * 1024;
    private static final int PIECE_REFERRER = Block.HEADER_BYTES;
    private static final int PIECE_NEXT = PIECE_REFERRER + Long.BYTES;
    private static final int PIECE_DATA = PIECE_NEXT + Long.BYTES;
    private static final int PIECE_CAPACITY = MAX_INLINE_BYTES - PIECE_DATA;

    private RowLayout() {}

    /**
     * Says how a row will be stored: as a {@link SmallRow} if it can be, and otherwise by the low half of its header.
     *
     * @param spareBytes the room to leave from its {@link #end} on
     */
    static long plan(
            Allocator allocator, MemoryTable table, RowKey key, byte[] value, int offset, int length, int spareBytes) {
        long small = SmallRow.plan(allocator.packer, table, key, value, offset, length, spareBytes);
        return small != SmallRow.TOO_LARGE
                ? small
                : Block.lowHalf(
                        Block.ROW,
                        SizeClass.of(ownBytes(key.length(), length) + spareBytes),
                        Block.LONG_FORM,
                        table.owner);
    }

    static long allocate(Allocator allocator, MemoryTable table, long plan) {
        return allocator.allocate(Block.ROW, table.owner, Block.sizeClassIn((int) plan));
    }

    /**
     * Whether the planned row can be written over the one that has its key. The value must start where it did, since other threads read a
     * row's lease without a latch.
     */
    static boolean fits(long plan, int valueLength, long row) {
        int header = Block.lowHalf(row);
        return Block.sizeClassIn((int) plan) == Block.sizeClassIn(header)
                && Block.formIn((int) plan) == Block.formIn(header)
                && (isSmall(header) || (isInline(row) && isInline(Block.keyLength(row), valueLength)));
    }

    /** Fills a block of the planned size. Returns the value's {@link RowHash#BODIES hash}. */
    static long write(Allocator allocator, long row, long plan, RowKey key, byte[] value, int offset, int length) {
        if (isSmall((int) plan)) {
            return SmallRow.write(allocator.packer, row, plan, key, value, offset, length);
        }
        Block.setHeader(row, (int) plan, key.length(), length);
        Memory.write(row + Block.HEADER_BYTES, key.array(), key.offset(), key.length());
        return writeValue(allocator, row, value, offset, length);
    }

    /** False only of a row that surely has no index entries. */
    static boolean mayHoldEntries(long row) {
        return !isSmall(row) || SmallRow.isPlain(Block.lowHalf(row));
    }

    /** Gives such a row a value with which it {@link #keepsItsEnd keeps its end}. Others may be reading its key meanwhile. */
    static long rewrite(Allocator allocator, long row, RowKey key, byte[] value, int offset, int length) {
        if (isSmall(row)) {
            long plan = SmallRow.planOf(Block.lowHalf(row), length);
            return SmallRow.write(allocator.packer, row, plan, key, value, offset, length);
        }
        Block.setLengths(row, key.length(), length);
        return writeValue(allocator, row, value, offset, length);
    }

    private static long writeValue(Allocator allocator, long row, byte[] value, int offset, int length) {
        if (isInline(row)) {
            return RowHash.BODIES.hashWhileWriting(value, offset, length, valueAddress(row));
        }
        writePieces(allocator, Block.owner(row), valueAddress(row), value, offset, length);
        return RowHash.BODIES.hash(value, offset, length);
    }

    private static boolean isSmall(long row) {
        return isSmall(Block.lowHalf(row));
    }

    private static boolean isSmall(int header) {
        return Block.formIn(header) != Block.LONG_FORM;
    }

    /** Where the {@link InlineEntry entries} of a row that has room for them start. */
    static long end(long row) {
        return isSmall(row)
                ? SmallRow.end(row, Block.lowHalf(row))
                : row + ownBytes(Block.keyLength(row), Block.valueLength(row));
    }

    private static int ownBytes(int keyLength, int valueLength) {
        return Block.aligned(
                Block.HEADER_BYTES + keyLength + (isInline(keyLength, valueLength) ? valueLength : Long.BYTES));
    }

    /** No less than the row takes. */
    static long blockBytes(int keyLength, int valueLength) {
        long bytes = SizeClass.bytes(SizeClass.of(ownBytes(keyLength, valueLength)));
        for (int left = isInline(keyLength, valueLength) ? 0 : valueLength; left > 0; left -= PIECE_CAPACITY) {
            bytes += SizeClass.bytes(SizeClass.of(PIECE_DATA + Math.min(PIECE_CAPACITY, left)));
        }
        return bytes;
    }

    static void free(Allocator allocator, long row) {
        for (long piece = firstPiece(row); piece != 0; ) {
            long next = Memory.getLong(piece + PIECE_NEXT);
            allocator.free(piece);
            piece = next;
        }
        allocator.free(row);
    }

    /** Whether a row's {@link #end} stays where it is, or would be, when its value gets another length. */
    static boolean keepsItsEnd(int keyLength, int oldLength, int newLength) {
        return isInline(keyLength, oldLength)
                && isInline(keyLength, newLength)
                && ownBytes(keyLength, oldLength) == ownBytes(keyLength, newLength);
    }

    /** The first bytes of the value, as a big-endian number. It is safe while the row changes, though then it may be wrong. */
    static long firstWordOfValue(long row) {
        int header = Block.lowHalf(row);
        if (isSmall(header)) {
            return Memory.getBigEndian(SmallRow.valueAddress(row, header));
        }
        long address = valueAddress(row);
        return Memory.getBigEndian(
                isInline(row) ? address : (Memory.getLong(address) & (AddressSpace.BYTES - 1)) + PIECE_DATA);
    }

    static boolean hasKey(long row, byte[] key, int offset, int length) {
        int header = Block.lowHalf(row);
        return isSmall(header)
                ? SmallRow.hasKey(row, header, key, offset, length)
                : Block.keyLength(row) == length && KeyOrder.areEqual(key, offset, row + Block.HEADER_BYTES, length);
    }

    /** Appends the key of a row or separator, and returns its length. */
    static int appendKey(long block, ByteSink out) {
        int at = out.size();
        if (isSmall(block)) {
            SmallRow.appendKey(block, Block.lowHalf(block), out);
        } else {
            out.reserve(Block.keyLength(block));
            Memory.read(Block.keyAddress(block), out.array(), at, Block.keyLength(block));
        }
        return out.size() - at;
    }

    /** About what its key and value take. */
    static int storedBytes(long row) {
        return isSmall(row) ? Block.bytes(row) : Block.keyLength(row) + Block.valueLength(row);
    }

    static int valueLength(long row, ByteSink scratch) {
        int header = Block.lowHalf(row);
        return isSmall(header) ? SmallRow.valueLength(row, header, scratch) : Block.valueLength(row);
    }

    /** Appends the row's value and returns its length. */
    static int appendValue(long row, ByteSink out) {
        int header = Block.lowHalf(row);
        int at = out.size();
        if (isSmall(header)) {
            SmallRow.appendValue(row, header, out);
        } else {
            out.reserve(Block.valueLength(row));
            readValue(row, out.array(), at);
        }
        return out.size() - at;
    }

    /** The same, but it returns the value's {@link RowHash#BODIES hash}. */
    static long appendAndHashValue(long row, ByteSink out) {
        int header = Block.lowHalf(row);
        return isSmall(header) ? SmallRow.appendAndHashValue(row, header, out) : appendAndHashLargeValue(row, out);
    }

    private static long appendAndHashLargeValue(long row, ByteSink out) {
        int length = Block.valueLength(row);
        int at = out.reserve(length);
        if (isInline(row)) {
            return RowHash.BODIES.hashWhileReading(valueAddress(row), out.array(), at, length);
        }
        readValue(row, out.array(), at);
        return RowHash.BODIES.hash(out.array(), at, length);
    }

    /** Like {@link #appendValue}, for a row that may be changing or freed. A value in pieces counts as absent, as its chain is unsafe. */
    static int appendGuessedValue(long row, ByteSink out) {
        int header = Block.lowHalf(row);
        int at = out.size();
        if (isSmall(header)) {
            SmallRow.appendValue(row, header, out);
            return out.size() - at;
        }
        int keyLength = Block.keyLength(row);
        int length = Block.valueLength(row);
        if (!isInline(keyLength, length)) {
            return MemoryTable.ABSENT;
        }
        out.reserve(length);
        Memory.read(row + Block.HEADER_BYTES + keyLength, out.array(), at, length);
        return length;
    }

    private static void readValue(long row, byte[] target, int offset) {
        int length = Block.valueLength(row);
        if (isInline(row)) {
            Memory.read(valueAddress(row), target, offset, length);
            return;
        }
        long piece = firstPiece(row);
        for (int done = 0; done < length; done += PIECE_CAPACITY) {
            Memory.read(piece + PIECE_DATA, target, offset + done, Math.min(PIECE_CAPACITY, length - done));
            piece = Memory.getLong(piece + PIECE_NEXT);
        }
    }

    /** Mends the chain, given the new address of a row. */
    static void rowMoved(long row) {
        link(valueAddress(row), firstPiece(row));
    }

    /** Mends the chain, given the new address of a piece. */
    static void pieceMoved(long piece) {
        link(Memory.getLong(piece + PIECE_REFERRER), piece);
        link(piece + PIECE_NEXT, Memory.getLong(piece + PIECE_NEXT));
    }

    private static void writePieces(
            Allocator allocator, int owner, long firstCell, byte[] value, int offset, int length) {
        long cell = firstCell;
        for (int done = 0; done < length; done += PIECE_CAPACITY) {
            int part = Math.min(PIECE_CAPACITY, length - done);
            long piece = allocator.allocate(Block.PIECE, owner, SizeClass.of(PIECE_DATA + part));
            Memory.write(piece + PIECE_DATA, value, offset + done, part);
            link(cell, piece);
            cell = piece + PIECE_NEXT;
        }
        Memory.putLong(cell, 0);
    }

    private static void link(long cell, long piece) {
        if (piece != 0) {
            Memory.putLong(cell, piece);
            Memory.putLong(piece + PIECE_REFERRER, cell);
        }
    }

    private static long firstPiece(long row) {
        return isSmall(row) || isInline(row) ? 0 : Memory.getLong(valueAddress(row));
    }

    private static long valueAddress(long row) {
        return Block.keyAddress(row) + Block.keyLength(row);
    }

    private static boolean isInline(long row) {
        return isInline(Block.keyLength(row), Block.valueLength(row));
    }

    private static boolean isInline(int keyLength, int valueLength) {
        return keyLength + valueLength <= MAX_INLINE_BYTES;
    }
}

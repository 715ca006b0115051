package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;

/**
 * The layout of a row: header, key, value. A large value lies instead in a chain of pieces, so that no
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

    static long create(Allocator allocator, int owner, RowKey key, byte[] value, int valueOffset, int valueLength) {
        return create(allocator, owner, key, value, valueOffset, valueLength, 0);
    }

    /** @param spareBytes the room to leave from its {@link #end} on */
    static long create(
            Allocator allocator,
            int owner,
            RowKey key,
            byte[] value,
            int valueOffset,
            int valueLength,
            int spareBytes) {
        int keyLength = key.length();
        boolean inline = isInline(keyLength, valueLength);
        long row = allocator.allocate(Block.ROW, owner, SizeClass.of(ownBytes(keyLength, valueLength) + spareBytes));
        Block.setLengths(row, keyLength, valueLength);
        Memory.write(Block.keyAddress(row), key.array(), key.offset(), keyLength);
        if (inline) {
            Memory.write(Block.keyAddress(row) + keyLength, value, valueOffset, valueLength);
        } else {
            writePieces(allocator, owner, valueAddress(row), value, valueOffset, valueLength);
        }
        return row;
    }

    /** Where the row's {@link InlineEntry entries} start. */
    static long end(long row) {
        return row + ownBytes(Block.keyLength(row), Block.valueLength(row));
    }

    private static int ownBytes(int keyLength, int valueLength) {
        return Block.aligned(
                Block.HEADER_BYTES + keyLength + (isInline(keyLength, valueLength) ? valueLength : Long.BYTES));
    }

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

    /** Whether the row would get a block of the same size with a value of this length. */
    static boolean keepsItsSize(long row, int valueLength) {
        int keyLength = Block.keyLength(row);
        return isInline(row)
                && isInline(keyLength, valueLength)
                && SizeClass.of(Block.HEADER_BYTES + keyLength + valueLength) == Block.sizeClass(row);
    }

    /** Whether a value of this length would leave the row's {@link #end} where it is. */
    static boolean keepsItsEnd(long row, int valueLength) {
        int keyLength = Block.keyLength(row);
        return isInline(row) && isInline(keyLength, valueLength) && row + ownBytes(keyLength, valueLength) == end(row);
    }

    /** Replaces the value of a row that keeps its size or its end. */
    static void overwrite(long row, byte[] value, int valueOffset, int valueLength) {
        Block.setLengths(row, Block.keyLength(row), valueLength);
        Memory.write(valueAddress(row), value, valueOffset, valueLength);
    }

    /** The first bytes of the value, as a big-endian number. It is safe while the row changes, though then it may be wrong. */
    static long firstWordOfValue(long row) {
        long address = valueAddress(row);
        return Memory.getBigEndian(
                isInline(row) ? address : (Memory.getLong(address) & (AddressSpace.BYTES - 1)) + PIECE_DATA);
    }

    /** Appends the row's value and returns its length. */
    static int appendValue(long row, ByteSink out) {
        int length = Block.valueLength(row);
        int at = out.reserve(length);
        readValue(row, out.array(), at);
        return length;
    }

    /** The same for a row that may be changing or freed. A value in pieces counts as absent, as its chain is unsafe. */
    static int appendGuessedValue(long row, ByteSink out) {
        int keyLength = Block.keyLength(row);
        int length = Block.valueLength(row);
        if (!isInline(keyLength, length)) {
            return MemoryTable.ABSENT;
        }
        int at = out.reserve(length);
        Memory.read(Block.keyAddress(row) + keyLength, out.array(), at, length);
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

    /** Copies the key, and the value after it, to the start of the array. */
    static void readRow(long row, byte[] target) {
        int keyLength = Block.keyLength(row);
        if (isInline(row)) {
            Memory.read(Block.keyAddress(row), target, 0, keyLength + Block.valueLength(row));
        } else {
            Memory.read(Block.keyAddress(row), target, 0, keyLength);
            readValue(row, target, keyLength);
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
        return isInline(row) ? 0 : Memory.getLong(valueAddress(row));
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

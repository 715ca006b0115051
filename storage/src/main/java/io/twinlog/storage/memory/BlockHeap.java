package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.SizeClass.LINE_BYTES;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import io.twinlog.storage.offheap.Memory;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * A store's memory, from which every thread's {@link Allocator} takes blocks and to which it returns them, many at a
 * time. Blocks of all sizes lie side by side in chunks. They come from the holes of their size class, or else from
 * fresh space at the end of the newest chunk. Holes are never split or joined: the {@link Compactor} removes the
 * unwanted ones. Methods that are not synchronized are the compactor's, which has the store to itself.
 */
final class BlockHeap {
    static final int NO_CHUNK = 0;
    static final long TOLERATED_WASTE_BYTES = 2L * AddressSpace.CHUNK_BYTES;

    /** An empty chunk is given back at little cost, however small the waste is. Two may be the ones in use. */
    private static final int TOLERATED_EMPTY_CHUNKS = 2;

    /** Waste is limited to this share of the bytes that are handed out, and compaction is due at half the limit. */
    private static final int WASTE_DIVISOR = 4;
    /** Near the ceiling the limit falls, but not below this share: compaction would cost too much. */
    private static final int TIGHTEST_WASTE_DIVISOR = 32;
    /** Bytes at the end of each chunk that stay zero, and end a walk. */
    private static final int GUARD_BYTES = 128;
    /** In a large store, the large blocks of indexes are cut in runs, so that searches cross fewer pages. */
    private static final int INDEX_RUN_BYTES = 128 * 1024;

    private static final int LARGE_INDEX_BLOCK_BYTES = 512;

    /** A smaller store keeps its segments among its rows. */
    private static final int CHUNKS_FOR_SEGMENTS_APART = 16;
    /** Links have the form of index entries, so that a search which strays into a hole finds only real addresses. */
    private static final int NEXT_HOLE = Block.HEADER_BYTES;

    private static final int PREVIOUS_HOLE = NEXT_HOLE + Long.BYTES;

    private final long[] firstHole = new long[SizeClass.COUNT];
    private final IntArrayList chunks = new IntArrayList();
    private int[] handedOutByChunk = new int[0];
    private long handedOutBytes;
    private int emptyChunks;
    private final FreshSpace forAnything = new FreshSpace();

    /** Segments are replaced by larger ones all through a table's growth. Apart from rows, they leave whole chunks empty. */
    private final FreshSpace forSegments = new FreshSpace();

    private long freshBytesTaken;
    private int retiringChunk = NO_CHUNK;
    private long ceilingBytes = Long.MAX_VALUE;
    private volatile long reservedBytes;
    private volatile boolean wasteful;

    /** The rest of a chunk, which was never handed out. */
    private static final class FreshSpace {
        long next;
        long limit;

        boolean liesIn(int chunk) {
            return AddressSpace.chunkOf(limit) == chunk;
        }
    }

    /** The first chunk is untouched, so that a small store costs only the pages that it fills. */
    BlockHeap() {
        addChunk(ChunkSupply.SHARED.takeUntouched(), forAnything);
    }

    /** Fills the start of the array with {@link Block#LOOSE} blocks, at most {@code wanted}, and returns how many. */
    synchronized int take(int sizeClass, long[] blocks, int wanted) {
        int count = 0;
        if (firstHole[sizeClass] == 0) {
            // A stock is used from its end, and fresh blocks are best used in the order of their addresses.
            for (; count < wanted; count++) {
                blocks[wanted - 1 - count] = takeFresh(sizeClass);
            }
            cutRun(sizeClass);
        }
        for (; count < wanted && firstHole[sizeClass] != 0; count++) {
            blocks[count] = firstHole[sizeClass];
            firstHole[sizeClass] = TaggedAddress.blockAt(blocks[count] + NEXT_HOLE);
        }
        for (int i = 0; i < count; i++) {
            Block.format(blocks[i], Block.LOOSE, sizeClass, 0);
            count(blocks[i], SizeClass.bytes(sizeClass));
        }
        judgeWaste();
        return count;
    }

    /** Takes back the first {@code count} of these loose blocks. */
    synchronized void giveBack(int sizeClass, long[] blocks, int count) {
        for (int i = 0; i < count; i++) {
            giveBack(sizeClass, blocks[i]);
        }
    }

    synchronized void giveBack(int sizeClass, long block) {
        count(block, -SizeClass.bytes(sizeClass));
        if (AddressSpace.chunkOf(block) != retiringChunk) {
            addHole(block, sizeClass);
        }
        judgeWaste();
    }

    /** Takes a hole off its list. The first hole's backward link is stale, which spares {@link #take} a store. */
    void retireHole(long hole) {
        int sizeClass = Block.sizeClass(hole);
        long next = TaggedAddress.blockAt(hole + NEXT_HOLE);
        if (firstHole[sizeClass] == hole) {
            firstHole[sizeClass] = next;
        } else {
            long previous = TaggedAddress.blockAt(hole + PREVIOUS_HOLE);
            link(previous + NEXT_HOLE, next);
            if (next != 0) {
                link(next + PREVIOUS_HOLE, previous);
            }
        }
        Block.setKind(hole, Block.LOOSE);
    }

    /** Picks the emptiest chunk that has no fresh space in use, and stops listing what is given back in it. */
    synchronized int startRetiring() {
        int least = Integer.MAX_VALUE;
        for (int i = 0; i < chunks.size(); i++) {
            int chunk = chunks.getInt(i);
            if (handedOutByChunk[chunk] < least && !forAnything.liesIn(chunk) && !forSegments.liesIn(chunk)) {
                least = handedOutByChunk[chunk];
                retiringChunk = chunk;
            }
        }
        return retiringChunk;
    }

    /** Gives back the emptied chunk, and returns the index that it had. Later chunks move up. */
    synchronized int finishRetiring() {
        if (handedOutByChunk[retiringChunk] != 0) {
            throw new IllegalStateException(
                    "an emptied chunk still holds " + handedOutByChunk[retiringChunk] + " bytes");
        }
        int index = chunks.indexOf(retiringChunk);
        chunks.removeAt(index);
        emptyChunks--;
        countChunks();
        ChunkSupply.SHARED.giveBack(retiringChunk);
        retiringChunk = NO_CHUNK;
        judgeWaste();
        return index;
    }

    /** Gives back chunks whatever they hold. Nothing may be allocated, freed or read from then on. */
    synchronized void abandonChunks(int limit) {
        int[] abandoned = new int[Math.min(limit, chunks.size())];
        for (int i = 0; i < abandoned.length; i++) {
            abandoned[i] = chunks.removeAt(chunks.size() - 1);
        }
        countChunks();
        ChunkSupply.SHARED.giveBack(abandoned);
    }

    int chunkCount() {
        return chunks.size();
    }

    int chunkAt(int index) {
        return chunks.getInt(index);
    }

    /** The bytes that are in use, or in an allocator's stock. */
    long handedOutBytes() {
        return handedOutBytes;
    }

    /** Any thread may call this. */
    long reservedBytes() {
        return reservedBytes;
    }

    synchronized void setCeiling(long bytes) {
        ceilingBytes = bytes;
        judgeWaste();
    }

    boolean isOverCeiling() {
        return reservedBytes > ceilingBytes;
    }

    /** The waste, beyond a few chunks, at which compaction must keep pace with writes. */
    long wasteLimit() {
        long room = ceilingBytes - handedOutBytes;
        return Math.clamp(room, handedOutBytes / TIGHTEST_WASTE_DIVISOR, handedOutBytes / WASTE_DIVISOR);
    }

    /** Reserved bytes that are neither handed out nor fresh. */
    long wastedBytes() {
        return reservedBytes
                - handedOutBytes
                - (forAnything.limit - forAnything.next)
                - (forSegments.limit - forSegments.next);
    }

    /** Any thread may call this. */
    boolean isWasteful() {
        return wasteful;
    }

    /** A running total of the bytes for which no hole was found. */
    long freshBytesTaken() {
        return freshBytesTaken;
    }

    private void judgeWaste() {
        if (wasteful
                != (emptyChunks > TOLERATED_EMPTY_CHUNKS || wastedBytes() > TOLERATED_WASTE_BYTES + wasteLimit() / 2)) {
            wasteful = !wasteful;
        }
    }

    private void cutRun(int sizeClass) {
        int bytes = SizeClass.bytes(sizeClass);
        if (SizeClass.isIndex(sizeClass)
                && !SizeClass.isSegment(sizeClass)
                && bytes >= LARGE_INDEX_BLOCK_BYTES
                && chunks.size() > 1) {
            for (int run = bytes; run < INDEX_RUN_BYTES; run += bytes) {
                addHole(takeFresh(sizeClass), sizeClass);
            }
        }
    }

    private void addHole(long block, int sizeClass) {
        long next = firstHole[sizeClass];
        Block.format(block, Block.HOLE, sizeClass, 0);
        link(block + NEXT_HOLE, next);
        if (next != 0) {
            link(next + PREVIOUS_HOLE, block);
        }
        firstHole[sizeClass] = block;
    }

    private static void link(long cell, long hole) {
        Memory.putLong(cell, TaggedAddress.of(0, hole));
    }

    private long takeFresh(int sizeClass) {
        int bytes = SizeClass.bytes(sizeClass);
        FreshSpace space = SizeClass.isSegment(sizeClass) && chunks.size() >= CHUNKS_FOR_SEGMENTS_APART
                ? forSegments
                : forAnything;
        int padding = SizeClass.isIndex(sizeClass) ? (int) -space.next & (LINE_BYTES - 1) : 0;
        padding += padding > 0 && padding < SizeClass.MIN_BYTES ? LINE_BYTES : 0;
        if (space.next + padding + bytes > space.limit) {
            addChunk(ChunkSupply.SHARED.takeHuge(), space);
        } else if (padding > 0) {
            Block.format(space.next, Block.LOOSE, SizeClass.of(padding), 0);
            space.next += padding;
        }
        long block = space.next;
        space.next += bytes;
        freshBytesTaken += bytes;
        return block;
    }

    private void addChunk(int chunk, FreshSpace space) {
        chunks.addInt(chunk);
        emptyChunks++;
        countChunks();
        if (chunk >= handedOutByChunk.length) {
            handedOutByChunk = Arrays.copyOf(handedOutByChunk, 2 * chunk);
        }
        space.next = AddressSpace.startOf(chunk);
        space.limit = space.next + AddressSpace.CHUNK_BYTES - GUARD_BYTES;
    }

    private void countChunks() {
        reservedBytes = (long) chunks.size() * AddressSpace.CHUNK_BYTES;
    }

    private void count(long block, int bytes) {
        int before = handedOutByChunk[AddressSpace.chunkOf(block)];
        handedOutByChunk[AddressSpace.chunkOf(block)] = before + bytes;
        emptyChunks += Integer.signum(before) - Integer.signum(before + bytes);
        handedOutBytes += bytes;
    }
}

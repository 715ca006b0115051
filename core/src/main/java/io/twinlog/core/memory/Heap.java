package io.twinlog.core.memory;

import io.twinlog.core.offheap.AddressSpace;
import io.twinlog.core.offheap.ChunkSupply;
import io.twinlog.core.offheap.Memory;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * A store's allocator. Blocks of all sizes lie side by side in chunks. A new block takes the hole of
 * its size class that was freed last, and is likely to be in the cache, or else fresh space at the end
 * of the newest chunk. Holes are never split or joined: the {@link Compactor} removes the unwanted ones.
 */
final class Heap {
    /** Bytes at the end of each chunk that stay zero. They end a walk, and a load may overshoot a block by as much. */
    private static final int GUARD_BYTES = 128;

    static final int NO_CHUNK = 0;

    /** In a large store, the large blocks of indexes are cut in runs, so that searches cross fewer pages. */
    private static final int INDEX_RUN_BYTES = 128 * 1024;

    private static final int INDEX_BLOCK_BYTES = 512;
    private static final int NEXT_HOLE = Block.HEADER_BYTES;
    private static final int PREVIOUS_HOLE = NEXT_HOLE + Long.BYTES;

    private final long[] firstHole = new long[SizeClass.COUNT];
    private final IntArrayList chunks = new IntArrayList();
    private int[] usedByChunk = new int[0];
    private long[] usedByOwner = new long[0];
    private long usedBytes;
    private long fresh;
    private long freshLimit;
    private long freshBytesTaken;
    private int retiringChunk = NO_CHUNK;

    /** The first chunk is untouched, so that a small store costs only the pages that it fills. */
    Heap() {
        addChunk(ChunkSupply.SHARED.takeUntouched());
    }

    /** Returns a block with its header set and anything at all after that. */
    long allocate(int kind, int owner, int minimumBytes) {
        int sizeClass = SizeClass.of(minimumBytes);
        int bytes = SizeClass.bytes(sizeClass);
        long block = firstHole[sizeClass];
        if (block != 0) {
            firstHole[sizeClass] = Memory.getLong(block + NEXT_HOLE);
        } else {
            block = takeFresh(bytes);
            if ((kind == Block.NODE || kind == Block.SEGMENT) && bytes >= INDEX_BLOCK_BYTES && chunks.size() > 1) {
                for (int run = bytes; run < INDEX_RUN_BYTES; run += bytes) {
                    addHole(takeFresh(bytes), sizeClass);
                }
            }
        }
        Block.format(block, kind, sizeClass, owner);
        count(block, owner, bytes);
        return block;
    }

    void free(long block) {
        int sizeClass = Block.sizeClass(block);
        count(block, Block.owner(block), -SizeClass.bytes(sizeClass));
        if (AddressSpace.chunkOf(block) == retiringChunk) {
            Block.setKind(block, Block.DEAD);
        } else {
            addHole(block, sizeClass);
        }
    }

    /** Takes a hole off its list. The first hole's backward link is stale, which spares allocation a store. */
    void retireHole(long hole) {
        int sizeClass = Block.sizeClass(hole);
        long next = Memory.getLong(hole + NEXT_HOLE);
        if (firstHole[sizeClass] == hole) {
            firstHole[sizeClass] = next;
        } else {
            long previous = Memory.getLong(hole + PREVIOUS_HOLE);
            Memory.putLong(previous + NEXT_HOLE, next);
            if (next != 0) {
                Memory.putLong(next + PREVIOUS_HOLE, previous);
            }
        }
        Block.setKind(hole, Block.DEAD);
    }

    /** Picks the emptiest chunk but the newest, and stops reusing what is freed in it. */
    int startRetiring() {
        retiringChunk = chunks.getInt(0);
        for (int i = 1; i < chunks.size() - 1; i++) {
            if (usedByChunk[chunks.getInt(i)] < usedByChunk[retiringChunk]) {
                retiringChunk = chunks.getInt(i);
            }
        }
        return retiringChunk;
    }

    /** Gives back the emptied chunk, and returns the index that it had. Later chunks move up. */
    int finishRetiring() {
        if (usedByChunk[retiringChunk] != 0) {
            throw new IllegalStateException("an emptied chunk still holds " + usedByChunk[retiringChunk] + " bytes");
        }
        int index = chunks.indexOf(retiringChunk);
        chunks.removeAt(index);
        ChunkSupply.SHARED.giveBack(retiringChunk);
        retiringChunk = NO_CHUNK;
        return index;
    }

    /** Gives back chunks whatever they hold. Nothing may be allocated, freed or read from then on. */
    void abandonChunks(int limit) {
        int[] abandoned = new int[Math.min(limit, chunks.size())];
        for (int i = 0; i < abandoned.length; i++) {
            abandoned[i] = chunks.removeAt(chunks.size() - 1);
        }
        ChunkSupply.SHARED.giveBack(abandoned);
        usedBytes = 0;
    }

    /** Makes room to count an owner's blocks. */
    void admit(int owner) {
        if (owner >= usedByOwner.length) {
            usedByOwner = Arrays.copyOf(usedByOwner, 2 * owner + 1);
        }
    }

    int chunkCount() {
        return chunks.size();
    }

    int chunkAt(int index) {
        return chunks.getInt(index);
    }

    long usedBytes() {
        return usedBytes;
    }

    long usedBytes(int owner) {
        return usedByOwner[owner];
    }

    long reservedBytes() {
        return (long) chunks.size() * AddressSpace.CHUNK_BYTES;
    }

    /** Reserved bytes that are neither used nor fresh. */
    long wastedBytes() {
        return reservedBytes() - usedBytes - (freshLimit - fresh);
    }

    /** A running total of the bytes for which no hole was found. */
    long freshBytesTaken() {
        return freshBytesTaken;
    }

    private void addHole(long block, int sizeClass) {
        long next = firstHole[sizeClass];
        Block.format(block, Block.HOLE, sizeClass, 0);
        Memory.putLong(block + NEXT_HOLE, next);
        if (next != 0) {
            Memory.putLong(next + PREVIOUS_HOLE, block);
        }
        firstHole[sizeClass] = block;
    }

    private long takeFresh(int bytes) {
        if (fresh + bytes > freshLimit) {
            addChunk(ChunkSupply.SHARED.takeHuge());
        }
        long block = fresh;
        fresh += bytes;
        freshBytesTaken += bytes;
        return block;
    }

    private void addChunk(int chunk) {
        chunks.addInt(chunk);
        if (chunk >= usedByChunk.length) {
            usedByChunk = Arrays.copyOf(usedByChunk, 2 * chunk);
        }
        fresh = AddressSpace.startOf(chunk);
        freshLimit = fresh + AddressSpace.CHUNK_BYTES - GUARD_BYTES;
    }

    private void count(long block, int owner, int bytes) {
        usedByChunk[AddressSpace.chunkOf(block)] += bytes;
        usedByOwner[owner] += bytes;
        usedBytes += bytes;
    }
}

package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;

/**
 * Gets space back, a few blocks at a time, by walking chunks: it frees what dropped tables left, and
 * empties the most wasteful chunk so that the system can have it. Work is counted and not timed, so
 * that a simulation repeats exactly. A unit is about one step of a walk. For the store's sole owner.
 */
final class Compactor {
    private static final int STEP_UNITS = 6000;
    private static final int FREE_UNITS = 4;
    private static final int MOVE_UNITS = 40;
    private static final int BYTES_PER_UNIT = 64;
    /** The most steps that one round of maintenance adds on behalf of latching writers. */
    private static final int MAX_URGENT_STEPS = 16;

    private enum Pass {
        NONE,
        FREE_DROPPED,
        RETIRE_HOLES,
        MOVE_OUT
    }

    private final TableSet set;
    private final BlockHeap heap;
    private final Allocator allocator;
    private final BlockMover mover;
    private Pass pass = Pass.NONE;
    private boolean droppedGoNext;
    private int chunk = BlockHeap.NO_CHUNK;
    private long cursor;
    private int lastSweptIndex;
    private long droppedBytes;
    private long freshBytesPaidFor;
    private long bytesOwed;
    private volatile boolean unfinished;

    Compactor(TableSet set, Allocator allocator, BlockMover mover) {
        this.set = set;
        this.heap = set.heap;
        this.allocator = allocator;
        this.mover = mover;
    }

    void tableDropped(long bytes) {
        droppedBytes += bytes;
        unfinished = true;
    }

    /** Any thread may call this. */
    boolean hasWork() {
        return unfinished || heap.isWasteful();
    }

    /** Does a short step. Latching writers cannot compact, so when they have outrun it, it also does their share. */
    void step() {
        keepUp(MAX_URGENT_STEPS);
        work(Long.MAX_VALUE);
        freshBytesPaidFor = heap.freshBytesTaken();
    }

    /** Called after the sole owner's write. It keeps the waste bounded when steps are too rare. Over the ceiling it pays for all that was taken, however many steps that needs. */
    void keepUp(int maxSteps) {
        long taken = heap.freshBytesTaken() - freshBytesPaidFor;
        if (taken == 0 && bytesOwed <= 0) {
            return;
        }
        bytesOwed = isUrgent() ? bytesOwed + bytesWalkedPerFreshByte() * taken : 0;
        for (int steps = 0; (steps < maxSteps || heap.isOverCeiling()) && bytesOwed > 0 && isUrgent(); steps++) {
            bytesOwed -= work(bytesOwed);
        }
        bytesOwed = Math.min(bytesOwed, AddressSpace.CHUNK_BYTES);
        freshBytesPaidFor = heap.freshBytesTaken();
    }

    /** Twice what it takes to get a byte back from a chunk with the limit's share of waste, which is walked twice. */
    private long bytesWalkedPerFreshByte() {
        return 4 * (heap.handedOutBytes() + 1) / (heap.wasteLimit() + 1);
    }

    private boolean isUrgent() {
        return droppedBytes + heap.wastedBytes() > 2 * BlockHeap.TOLERATED_WASTE_BYTES + heap.wasteLimit();
    }

    private long work(long byteLimit) {
        long walkedBytes = 0;
        int units = 0;
        while (units < STEP_UNITS && walkedBytes < byteLimit && (isUnderWay() || heap.isWasteful())) {
            if (units == 0) {
                set.generation++;
            }
            if (pass == Pass.NONE) {
                startPass();
                units += 1 + heap.chunkCount() / 8;
            } else if (Block.kind(cursor) == Block.END) {
                finishPass();
                units += STEP_UNITS / 8;
            } else {
                long block = cursor;
                int bytes = Block.bytes(block);
                cursor += bytes;
                walkedBytes += bytes;
                // Passing a large block that is free touches only its header.
                int touched = Block.kind(block) <= Block.LOOSE ? Math.min(bytes, SizeClass.MOST_FINE_BYTES) : bytes;
                units += 1 + touched / BYTES_PER_UNIT + visit(block);
            }
        }
        if (unfinished != isUnderWay()) {
            unfinished = isUnderWay();
        }
        return walkedBytes;
    }

    private boolean isUnderWay() {
        return pass != Pass.NONE || droppedBytes > 0;
    }

    /** The two jobs take turns, so that neither starves the other. */
    private void startPass() {
        if (droppedBytes > 0 && (droppedGoNext || !heap.isWasteful())) {
            pass = Pass.FREE_DROPPED;
            lastSweptIndex = (lastSweptIndex + 1) % heap.chunkCount();
            chunk = heap.chunkAt(lastSweptIndex);
        } else {
            pass = Pass.RETIRE_HOLES;
            chunk = heap.startRetiring();
        }
        droppedGoNext = pass != Pass.FREE_DROPPED;
        cursor = AddressSpace.startOf(chunk);
    }

    private void finishPass() {
        if (pass == Pass.RETIRE_HOLES) {
            // No list has a hole of the chunk any more, so once it is out of every stock nothing new can land in it.
            set.avoidChunk(chunk);
        } else if (pass == Pass.MOVE_OUT) {
            set.avoidChunk(BlockHeap.NO_CHUNK);
            int vacatedIndex = heap.finishRetiring();
            if (vacatedIndex <= lastSweptIndex) {
                lastSweptIndex--;
            }
        }
        pass = pass == Pass.RETIRE_HOLES ? Pass.MOVE_OUT : Pass.NONE;
        cursor = AddressSpace.startOf(chunk);
    }

    /** Returns the units that it spent. */
    private int visit(long block) {
        int kind = Block.kind(block);
        if (kind == Block.HOLE && pass == Pass.RETIRE_HOLES) {
            heap.retireHole(block);
            return FREE_UNITS;
        }
        if (kind == Block.HOLE || kind == Block.LOOSE) {
            return 0;
        }
        MemoryTable table = set.live(Block.owner(block));
        if (table == null) {
            droppedBytes -= Block.bytes(block);
            allocator.free(block);
            return FREE_UNITS;
        }
        if (pass != Pass.MOVE_OUT) {
            return 0;
        }
        mover.move(table, block);
        return MOVE_UNITS;
    }
}

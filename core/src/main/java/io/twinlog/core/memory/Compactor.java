package io.twinlog.core.memory;

import io.twinlog.core.offheap.AddressSpace;
import io.twinlog.core.offheap.Memory;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets space back, a few blocks at a time, by walking chunks: it frees what dropped tables left, and
 * empties the most wasteful chunk so that the system can have it. Work is counted and not timed, so
 * that a simulation repeats exactly. A unit is about one step of a walk.
 */
final class Compactor {
    private static final int STEP_UNITS = 6000;
    private static final int FREE_UNITS = 4;
    private static final int MOVE_UNITS = 40;
    private static final int BYTES_PER_UNIT = 64;
    private static final long TOLERATED_WASTE_BYTES = 2L * AddressSpace.CHUNK_BYTES;
    /** Steps compact while more than this share of the used bytes is wasted. */
    private static final int RELAXED_WASTE_DIVISOR = 8;
    /** Above this share, writes that take fresh space compact too. */
    private static final int URGENT_WASTE_DIVISOR = 4;
    /** A chunk with a fifth wasted yields one byte for five that are walked; a write pays for more than that. */
    private static final int BYTES_WALKED_PER_FRESH_BYTE = 8;

    private enum Pass {
        NONE,
        FREE_DROPPED,
        RETIRE_HOLES,
        MOVE_OUT
    }

    private final Heap heap;
    private final IntFunction<@Nullable AbstractTable> liveTable;
    private Pass pass = Pass.NONE;
    private boolean droppedGoNext;
    private int chunk = Heap.NO_CHUNK;
    private long cursor;
    private int lastSweptIndex;
    private long droppedBytes;
    private long freshBytesPaidFor;
    private long bytesOwed;

    /** @param liveTable gives the table with a number, or null if it has been dropped */
    Compactor(Heap heap, IntFunction<@Nullable AbstractTable> liveTable) {
        this.heap = heap;
        this.liveTable = liveTable;
    }

    void tableDropped(int owner) {
        droppedBytes += heap.usedBytes(owner);
    }

    /** Does a bounded amount of work, and returns true if more is left. */
    boolean step() {
        work(Long.MAX_VALUE);
        return hasWork();
    }

    /** Called after a write. It keeps the waste bounded when steps are too rare, at the writer's expense. */
    void keepUp() {
        long taken = heap.freshBytesTaken() - freshBytesPaidFor;
        if (taken == 0) {
            return;
        }
        if (droppedBytes + heap.wastedBytes() > 2 * TOLERATED_WASTE_BYTES + heap.usedBytes() / URGENT_WASTE_DIVISOR) {
            // Emptying a chunk takes two walks.
            bytesOwed += 2 * BYTES_WALKED_PER_FRESH_BYTE * taken;
            bytesOwed = Math.min(bytesOwed - work(bytesOwed), AddressSpace.CHUNK_BYTES);
        }
        freshBytesPaidFor = heap.freshBytesTaken();
    }

    private long work(long byteLimit) {
        long walkedBytes = 0;
        int units = 0;
        while (units < STEP_UNITS && walkedBytes < byteLimit && hasWork()) {
            if (pass == Pass.NONE) {
                startPass();
                units += heap.chunkCount() / 8;
            } else if (Block.kind(cursor) == Block.END) {
                finishPass();
                units += STEP_UNITS / 8;
            } else {
                long block = cursor;
                int bytes = Block.bytes(block);
                cursor += bytes;
                walkedBytes += bytes;
                units += 1 + bytes / BYTES_PER_UNIT + visit(block);
            }
        }
        return walkedBytes;
    }

    boolean hasWork() {
        return pass != Pass.NONE || droppedBytes > 0 || isWasteful();
    }

    private boolean isWasteful() {
        return heap.wastedBytes() > TOLERATED_WASTE_BYTES + heap.usedBytes() / RELAXED_WASTE_DIVISOR;
    }

    /** The two jobs take turns, so that neither starves the other. */
    private void startPass() {
        if (droppedBytes > 0 && (droppedGoNext || !isWasteful())) {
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
        if (pass == Pass.MOVE_OUT) {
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
        if (kind == Block.HOLE || kind == Block.DEAD) {
            return 0;
        }
        int owner = Block.owner(block);
        int bytes = Block.bytes(block);
        AbstractTable table = liveTable.apply(owner);
        if (table == null) {
            droppedBytes -= bytes;
            heap.free(block);
            return FREE_UNITS;
        }
        if (pass != Pass.MOVE_OUT) {
            return 0;
        }
        long copy = heap.allocate(kind, owner, bytes);
        Memory.copy(block, copy, bytes);
        table.repoint(block, copy);
        heap.free(block);
        return MOVE_UNITS;
    }
}

package io.twinlog.transactions.admission;

import io.twinlog.ports.HeapGauge;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.function.LongSupplier;

/**
 * One worker's guard against what the {@link HeapBudget} fails to count. It measures what a run allocates, and notices when the
 * heap is nearly full. Allocation includes garbage and varies with the compiler, so by itself it only makes a run wait for
 * its turn. Only the worker's thread uses it.
 */
public final class HeapMeter {
    public static final Failure NEARLY_FULL = ErrorCode.OVERLOADED.failure("the node's heap is nearly full");

    /** So many times its allowance may a run allocate. One that is counted rightly stays well below that. */
    private static final int GENEROSITY = 16;

    /** The gauge is read once in so many steps and rows, which is never in a short run. */
    private static final int TICKS = 16;

    /** The heap is looked at each time that the thread has allocated this much, and a run that took less is never refused. */
    private static final long LOOK_BYTES = 1 << 20;

    /** A buffer that grows exists twice for a moment, and the new one is a quarter larger. */
    private static final int FOURTHS_TO_GROW = 5;

    private final HeapGauge gauge;
    private final LongSupplier promised;
    private final Runnable relief;
    private long lastReading;
    private long readingAtLook;
    private boolean nearlyFull;
    private long readingAtBegin;
    private long allowance;
    private boolean exempt;
    private int ticks;
    private long nextLookAtSize;
    private long ownPromise;

    /**
     * @param promised what the heap must take later, and can no longer refuse
     * @param relief drops what is only a cache
     */
    public HeapMeter(HeapGauge gauge, LongSupplier promised, Runnable relief) {
        this.promised = promised;
        this.gauge = gauge;
        this.relief = relief;
    }

    /** Returns all that the thread has allocated, and looks at the heap if that is due. */
    public long read() {
        lastReading = gauge.allocatedBytes();
        // The count is each thread's own, so it may fall when the worker changes threads.
        if (Math.abs(lastReading - readingAtLook) >= LOOK_BYTES) {
            readingAtLook = lastReading;
            nearlyFull = gauge.isNearlyFull();
            if (nearlyFull) {
                relief.run();
            }
        }
        return lastReading;
    }

    /** A full heap is looked at again each time, since a thread that only refuses allocates little. */
    public boolean isNearlyFull() {
        nearlyFull = nearlyFull && gauge.isNearlyFull();
        return nearlyFull;
    }

    /**
     * A run or a compilation begins. It is also charged with the short ones since the last reading.
     *
     * @param ownWork whether it is the store's own, which is never stopped
     * @param promisedBytes the part of what is promised that is this run's own
     */
    public void begin(long allowanceBytes, boolean ownWork, long promisedBytes) {
        readingAtBegin = lastReading;
        allowance = allowanceBytes;
        exempt = ownWork;
        ticks = 0;
        nextLookAtSize = LOOK_BYTES;
        ownPromise = promisedBytes;
    }

    /** One of the run's buffers has this size. Throws a {@link Failure} unless it could grow, since that takes a single allocation. */
    public void expectGrowthOf(long bytes) {
        if (bytes >= nextLookAtSize && !exempt) {
            nextLookAtSize = bytes + LOOK_BYTES / 2;
            if (!gauge.hasRoomFor(bytes / 4 * FOURTHS_TO_GROW + promised.getAsLong() - ownPromise)) {
                throw NEARLY_FULL;
            }
        }
    }

    /**
     * Runs for each step and each row. Returns true if the run has taken far more than its allowance, and throws a {@link
     * Failure} if it is taking the last of the heap.
     */
    public boolean tick() {
        if (++ticks % TICKS != 0 || exempt) {
            return false;
        }
        long taken = read() - readingAtBegin;
        if (taken > LOOK_BYTES && isNearlyFull()) {
            throw NEARLY_FULL;
        }
        return taken / GENEROSITY > allowance;
    }
}

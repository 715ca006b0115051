package io.twinlog.transactions.admission;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Memory that callers share under one rule: nobody may hold more than is still free. So the largest holders are refused
 * first, and however many are greedy, as much as each of them holds is left for a newcomer. Safe on any thread.
 */
public final class MemoryPool {
    private static final int LARGEST_GRAIN_BITS = 10;

    private final long capacity;

    /** Accounts are counted in whole grains, so a caller that holds very little touches nothing that is shared. */
    private final int grainBits;

    private final AtomicLong used = new AtomicLong();
    private final AtomicLong refusals = new AtomicLong();
    private final Permit beside = new Permit();

    public MemoryPool(long capacity) {
        this.capacity = capacity;
        this.grainBits = grainBits(capacity);
    }

    private static int grainBits(long capacity) {
        return Math.clamp(Long.SIZE - 1L - Long.numberOfLeadingZeros(capacity / 16), 0, LARGEST_GRAIN_BITS);
    }

    /**
     * The rule itself, for memory that is counted elsewhere. Anyone may hold one grain. While half is free, a caller that
     * holds next to nothing may have one thing of any size, or the largest legal ones could never be had.
     */
    public static boolean admits(long held, long bytes, long used, long capacity) {
        long grain = 1L << grainBits(capacity);
        return held + bytes <= Math.max(grain, capacity - used) || (held < grain && used <= capacity / 2);
    }

    public Account newAccount() {
        return new Account();
    }

    /** Lets one thing at a time, which does not fit in the pool, be held beside it. */
    public Permit beside() {
        return beside;
    }

    public long capacityBytes() {
        return capacity;
    }

    public long usedBytes() {
        return used.get();
    }

    /** Negative while the pool is overdrawn. */
    public long freeBytes() {
        return capacity - used.get();
    }

    public long grainBytes() {
        return 1L << grainBits;
    }

    /** Whether over half is in use, so that large things must wait and idle holders are not suffered for long. */
    public boolean isShort() {
        return used.get() > capacity / 2;
    }

    /** Passes on whether a caller has found room, and counts those that have not. */
    public boolean noteOutcome(boolean foundRoom) {
        if (!foundRoom) {
            refusals.incrementAndGet();
        }
        return foundRoom;
    }

    /** It grows while anybody asks for room in vain. */
    public long refusals() {
        return refusals.get();
    }

    /** What one caller holds of the pool. */
    public final class Account {
        private final AtomicLong held = new AtomicLong();

        private Account() {}

        public long heldBytes() {
            return held.get();
        }

        public boolean hasRoomFor(long bytes) {
            return noteOutcome(admits(held.get(), bytes, used.get(), capacity));
        }

        /** Whether the rule would still hold afterwards. So nobody gets over half of the pool in this way. */
        public boolean hasShareFor(long bytes) {
            return held.get() + bytes <= Math.max(grainBytes(), freeBytes() - bytes);
        }

        /** Returns false, having taken nothing, unless it {@link #hasShareFor} the bytes. */
        public boolean takeShare(long bytes) {
            boolean room = hasShareFor(bytes);
            if (room) {
                add(bytes);
            }
            return room;
        }

        /** Returns false, having taken nothing, if the rule refuses it. */
        public boolean take(long bytes) {
            boolean room = hasRoomFor(bytes);
            if (room) {
                add(bytes);
            }
            return room;
        }

        /** Counts bytes that exist already and so cannot be refused. A negative number gives bytes back. */
        public void add(long bytes) {
            long after = held.addAndGet(bytes);
            long grains = (after >> grainBits) - ((after - bytes) >> grainBits);
            if (grains != 0) {
                used.addAndGet(grains << grainBits);
            }
        }
    }
}

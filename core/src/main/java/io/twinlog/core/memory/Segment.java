package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;

/**
 * A fixed-size part of a {@link HashIndex}, for the hashes that share their top {@code depth} bits. The
 * next bits name an entry's home slot. Entries are kept in hash order, each at or a little after its
 * home, with no empty slot in between. A slot is known by its address, and is empty when it holds 0.
 */
final class Segment {
    static final int HOME_BITS = 10;
    static final int HOME_SLOTS = 1 << HOME_BITS;
    /** Also what splits a segment early when rows arrive in hash order, as they do in a copy. */
    static final int MAX_DISPLACEMENT = 32;
    /** A search reads this many slots at a time. */
    static final int PROBE_SLOTS = 4;

    private static final int FIRST_HASH = Block.HEADER_BYTES;
    private static final int SLOTS = FIRST_HASH + Long.BYTES;
    /** The last few slots are always empty, and end every probe. */
    private static final int SLOT_COUNT = HOME_SLOTS + MAX_DISPLACEMENT + PROBE_SLOTS;

    private static final int BYTES = SLOTS + SLOT_COUNT * TaggedAddress.BYTES;

    private Segment() {}

    static long create(Heap heap, int owner, int firstHash) {
        long segment = heap.allocate(Block.SEGMENT, owner, BYTES);
        Memory.putLong(segment + FIRST_HASH, firstHash);
        Memory.clear(segment + SLOTS, BYTES - SLOTS);
        return segment;
    }

    static int firstHash(long segment) {
        return (int) Memory.getLong(segment + FIRST_HASH);
    }

    static long firstSlot(long segment) {
        return segment + SLOTS;
    }

    static long endOfSlots(long segment) {
        return segment + BYTES;
    }

    static long homeSlot(long segment, int depth, int hash) {
        int home = (hash >>> (TaggedAddress.TAG_BITS - HOME_BITS - depth)) & (HOME_SLOTS - 1);
        return firstSlot(segment) + (long) home * TaggedAddress.BYTES;
    }

    /** The slot that holds the hash, or where it belongs. */
    static long seek(long homeSlot, int hash) {
        long slot = homeSlot;
        int lower;
        // The lower hashes come first, so counting them finds the place with no branch to mispredict.
        do {
            lower = 0;
            for (int i = 0; i < PROBE_SLOTS; i++) {
                long entry = Memory.getLong(slot + (long) i * TaggedAddress.BYTES);
                lower += (int) (((TaggedAddress.tag(entry) - hash) & -TaggedAddress.block(entry)) >>> 63);
            }
            slot += (long) lower * TaggedAddress.BYTES;
        } while (lower == PROBE_SLOTS);
        return slot;
    }

    /** Pushes later entries along to make room. Changes nothing and returns false if one would go too far. */
    static boolean insert(long segment, int depth, long slot, long entry) {
        long end = slot;
        for (long pushed = entry; pushed != 0; end += TaggedAddress.BYTES) {
            if (end - homeSlot(segment, depth, TaggedAddress.tag(pushed)) > MAX_DISPLACEMENT * TaggedAddress.BYTES) {
                return false;
            }
            pushed = Memory.getLong(end);
        }
        for (long at = end - TaggedAddress.BYTES; at > slot; at -= TaggedAddress.BYTES) {
            Memory.putLong(at, Memory.getLong(at - TaggedAddress.BYTES));
        }
        Memory.putLong(slot, entry);
        return true;
    }

    /** Pulls later entries back towards their homes, so that a delete leaves no trace. */
    static void remove(long segment, int depth, long slot) {
        long gap = slot;
        long next = Memory.getLong(gap + TaggedAddress.BYTES);
        while (next != 0 && homeSlot(segment, depth, TaggedAddress.tag(next)) <= gap) {
            Memory.putLong(gap, next);
            gap += TaggedAddress.BYTES;
            next = Memory.getLong(gap + TaggedAddress.BYTES);
        }
        Memory.putLong(gap, 0);
    }

    /**
     * Copies those of the source's entries that belong in the target, which must hold only lower hashes.
     * Returns their number, or -1 if one would be further from home than the limit.
     */
    static int append(long source, long target, int targetDepth, int displacementLimit) {
        int suffixBits = TaggedAddress.TAG_BITS - targetDepth;
        int prefix = firstHash(target) >>> suffixBits;
        int copied = 0;
        long free = firstSlot(target);
        for (long slot = firstSlot(source); slot < endOfSlots(source); slot += TaggedAddress.BYTES) {
            long entry = Memory.getLong(slot);
            if (entry != 0 && TaggedAddress.tag(entry) >>> suffixBits == prefix) {
                long home = homeSlot(target, targetDepth, TaggedAddress.tag(entry));
                free = Math.max(free, home);
                while (Memory.getLong(free) != 0) {
                    free += TaggedAddress.BYTES;
                }
                if (free - home > (long) displacementLimit * TaggedAddress.BYTES) {
                    return -1;
                }
                Memory.putLong(free, entry);
                copied++;
            }
        }
        return copied;
    }
}

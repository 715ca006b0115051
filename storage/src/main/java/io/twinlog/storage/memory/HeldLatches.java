package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.Latch.BY_KEY;
import static io.twinlog.storage.memory.Latch.CHANGING;
import static io.twinlog.storage.memory.Latch.CROWDED;
import static io.twinlog.storage.memory.Latch.EXCLUSIVE;
import static io.twinlog.storage.memory.Latch.HOLDERS;

import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Spin;
import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/**
 * Takes one access's {@link Latch latches}, and remembers them until it lets them all go.
 *
 * <p>A latch normally covers a whole bucket or leaf. That would let only one thread at a time append to a table, so a
 * crowded leaf is latched by key instead: any number of accesses hold it, each latches its keys by their hashes, and
 * each sets {@link Latch#CHANGING} for the length of an operation. A scan still needs the whole leaf.
 */
final class HeldLatches {
    static final int TAKEN = 0;
    static final int REFUSED = 1;
    /** The word is no longer as it was seen, so the search must begin again. */
    static final int STALE = 2;

    static final int KEY_LATCH_BITS = 15;

    private static final int FIRST_CAPACITY = 256;
    /** A crowded leaf that has no holder is taken whole this often, so that one chance meeting is forgotten. */
    private static final int TRIAL_INTERVAL = 16;

    /** A group waits for so many turns in all, which is a few microseconds. Undoing a run and repeating it takes as long. */
    private static final int PATIENCE = 256;

    /** This access's bit among the holders, or 0 if it takes no latches. */
    final long mine;

    private final long keyLatches;
    /** Leaves that another access split off from one that this access held. */
    private final LongArrayList inherited = new LongArrayList();

    private volatile boolean hasInherited;
    /** May name a latch twice, or one whose place has since been freed. The word itself says whether it is held. */
    private long[] held = new long[FIRST_CAPACITY];

    private int count;
    private int idleCrowdedLeaves;
    private int patience = PATIENCE;

    /** How often it has been refused. */
    long met;

    HeldLatches(long mine, long keyLatches) {
        this.mine = mine;
        this.keyLatches = keyLatches;
    }

    /** Takes the whole place, if its word is still as {@code seen}, which must not be changing. */
    int take(long latch, long seen, boolean exclusive) {
        if (mine == 0 || (seen & (mine | EXCLUSIVE)) == (mine | EXCLUSIVE)) {
            return TAKEN;
        }
        boolean writtenTo = (seen & (EXCLUSIVE | BY_KEY)) != 0;
        if ((seen & HOLDERS & ~mine) != 0 && (exclusive || writtenTo)) {
            return Latch.isUnchanged(latch, seen) ? REFUSED : STALE;
        }
        long cleared = (seen & HOLDERS) == 0 ? CROWDED : BY_KEY;
        long wanted = (seen & ~cleared) | mine | (exclusive || writtenTo ? EXCLUSIVE : 0);
        return wanted == seen ? TAKEN : join(latch, seen, wanted);
    }

    /**
     * After a refusal: returns true if the place's other holders have let go within a moment. Two that wait for each other both run out of patience.
     */
    boolean outwaits(long latch) {
        met++;
        while (patience > 0) {
            patience--;
            if ((Latch.read(latch) & HOLDERS & ~mine) == 0) {
                return true;
            }
            Spin.pause(0);
        }
        return false;
    }

    /** Takes a place that no search has led to, or fails at once. */
    boolean tryTakeExclusive(long latch) {
        long seen = Latch.read(latch);
        return !Latch.isChanging(seen) && take(latch, seen, true) == TAKEN;
    }

    boolean shouldTakeByKey(long seen) {
        return (seen & (BY_KEY | CROWDED)) != 0
                && mine != 0
                && ((seen & BY_KEY) != 0 || ((seen & HOLDERS) == 0 && ++idleCrowdedLeaves % TRIAL_INTERVAL != 0));
    }

    /** Takes one key of a leaf. If that succeeds the leaf is left changing, and the caller must end that. */
    int takeByKey(long latch, long seen, long keyHash, boolean exclusive) {
        long keyLatch = keyLatches + (keyHash >>> -KEY_LATCH_BITS) * Long.BYTES;
        int outcome = take(keyLatch, Latch.read(keyLatch), exclusive);
        return outcome == TAKEN ? join(latch, seen, seen | mine | BY_KEY | CHANGING) : outcome;
    }

    /** The holder may overwrite the hint, which does no harm. */
    static void markCrowded(long latch, long seen) {
        if ((seen & CROWDED) == 0) {
            Memory.compareAndSet(latch, seen, seen | CROWDED);
        }
    }

    /** Makes this access a holder of a new place, which is still changing, as it was of an old one. */
    void adopt(long latch, long holding) {
        Memory.putLong(latch, Memory.getLong(latch) | holding);
        if ((holding & mine) != 0) {
            remember(latch);
        }
    }

    /** The thread that splits a leaf calls this, before it ends its change of the leaf that this access held. */
    synchronized void inherit(long latch) {
        inherited.addLong(latch);
        hasInherited = true;
    }

    void releaseAll() {
        patience = PATIENCE;
        do {
            while (count > 0) {
                release(held[--count]);
            }
        } while (hasInherited && acceptInherited());
        if (held.length > FIRST_CAPACITY * FIRST_CAPACITY) {
            held = new long[FIRST_CAPACITY];
        }
    }

    private synchronized boolean acceptInherited() {
        inherited.forEachOrderedLong(this::remember);
        inherited.clear();
        hasInherited = false;
        return count > 0;
    }

    private void release(long latch) {
        for (int turns = 0; ; turns++) {
            long word = Latch.read(latch);
            if ((word & mine) == 0) {
                return;
            }
            if ((word & EXCLUSIVE) != 0) {
                Memory.putRelease(latch, word & ~(mine | EXCLUSIVE));
                return;
            }
            long rest = (word & HOLDERS) == mine ? word & ~(mine | BY_KEY) : word & ~mine;
            if (!Latch.isChanging(word) && Memory.compareAndSet(latch, word, rest)) {
                return;
            }
            Spin.pause(turns);
        }
    }

    private int join(long latch, long seen, long wanted) {
        if (!Memory.compareAndSet(latch, seen, wanted)) {
            return STALE;
        }
        if ((seen & mine) == 0) {
            remember(latch);
        }
        return TAKEN;
    }

    private void remember(long latch) {
        if (count == held.length) {
            held = Arrays.copyOf(held, 2 * count);
        }
        held[count++] = latch;
    }
}

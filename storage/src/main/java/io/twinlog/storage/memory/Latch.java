package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;
import java.lang.invoke.VarHandle;

/**
 * The word in a hash bucket or tree node by which threads share it. It has two parts.
 *
 * <p>The holders are the accesses whose unfinished batches depend on the place, one bit each. They stay until the batch
 * has its place in the log, and nobody waits long for them: see {@link HeldLatches}.
 *
 * <p>{@link #CHANGING} is set while bytes are being moved, always within one operation, and the version rises
 * afterwards. A search reads the word, then the bytes, and believes them only if the word {@link #isUnchanged}. While
 * that flag is set only the thread that set it stores to the word. A place that is not in use keeps it set.
 */
final class Latch {
    static final int MAX_HOLDERS = 24;
    static final long HOLDERS = (1L << MAX_HOLDERS) - 1;
    /** The one holder may write. */
    static final long EXCLUSIVE = 1L << MAX_HOLDERS;

    static final long CHANGING = EXCLUSIVE << 1;
    /** The holders of this leaf have each latched single keys of it, in the store's table of key latches. */
    static final long BY_KEY = EXCLUSIVE << 2;
    /** A hint that an operation on one key of this leaf was refused, so that it should be latched by key. */
    static final long CROWDED = EXCLUSIVE << 3;
    /** The last cell of this bucket leads to an overflow line. */
    static final long LINKED = EXCLUSIVE << 4;

    // The entries in this line of a bucket.
    static final long ONE_ENTRY = EXCLUSIVE << 5;
    static final long ENTRIES = 15 * ONE_ENTRY;

    private static final long ONE_VERSION = ENTRIES + ONE_ENTRY;
    private static final long VERSION = -ONE_VERSION;

    private Latch() {}

    static long read(long latch) {
        return Memory.getAcquire(latch);
    }

    static boolean isChanging(long word) {
        return (word & CHANGING) != 0;
    }

    /** Whether everything that was read since the word was {@code seen} is still so. */
    static boolean isUnchanged(long latch, long seen) {
        VarHandle.loadLoadFence();
        return isSameVersion(read(latch), seen);
    }

    static boolean isSameVersion(long word, long seen) {
        return ((word ^ seen) & (VERSION | CHANGING)) == 0;
    }

    /**
     * Only a thread that no other can race may call this: the exclusive holder, or for an inner node the table's
     * reshaper.
     */
    static void beginChange(long latch) {
        Memory.putLong(latch, Memory.getLong(latch) | CHANGING);
        VarHandle.storeStoreFence();
    }

    /** Returns the new word. */
    static long endChange(long latch) {
        long word = (Memory.getLong(latch) & ~CHANGING) + ONE_VERSION;
        Memory.putRelease(latch, word);
        return word;
    }

    /** Ends a change that changed nothing. */
    static void cancelChange(long latch) {
        Memory.putRelease(latch, Memory.getLong(latch) & ~CHANGING);
    }

    /** Clears the holders, flags and entries, and leaves the place changing: for one that is freed, or not yet ready. */
    static void shut(long latch) {
        Memory.putLong(latch, (Memory.getLong(latch) & VERSION) | CHANGING);
        VarHandle.storeStoreFence();
    }

    /** Who holds the place and how, which the places that take over its keys inherit. */
    static long holding(long latch) {
        return Memory.getLong(latch) & (HOLDERS | EXCLUSIVE | BY_KEY | CROWDED);
    }
}

package io.twinlog.transactions.diskrows;

import org.jspecify.annotations.Nullable;

/** A Bloom filter of the hashes of keys. All the bits of a key lie in one word, so a test waits for memory only once. */
final class KeyFilter {
    private static final long SPREAD = 0x9E3779B97F4A7C15L;
    private static final long MIX = 0xD6E8FEB86659FD93L;

    private final long[] words;

    /** The smaller filter that holds the earlier keys. */
    private final @Nullable KeyFilter outgrown;

    KeyFilter(int wordCount, @Nullable KeyFilter outgrown) {
        this.words = new long[wordCount];
        this.outgrown = outgrown;
    }

    int wordCount() {
        return words.length + (outgrown == null ? 0 : outgrown.wordCount());
    }

    /** Returns false if it seemed to be there already. */
    boolean add(int hash) {
        boolean isNew = !mayHold(hash);
        words[wordOf(hash)] |= bitsOf(hash);
        return isNew;
    }

    boolean mayHold(int hash) {
        long bits = bitsOf(hash);
        return (words[wordOf(hash)] & bits) == bits || (outgrown != null && outgrown.mayHold(hash));
    }

    private int wordOf(int hash) {
        return (int) ((((hash * SPREAD) >>> 32) * words.length) >>> 32);
    }

    /** Five bits. A shift uses only the low six bits of its distance. */
    private static long bitsOf(int hash) {
        long mixed = hash * MIX;
        return (1L << (mixed >>> 58))
                | (1L << (mixed >>> 52))
                | (1L << (mixed >>> 46))
                | (1L << (mixed >>> 40))
                | (1L << (mixed >>> 34));
    }
}

package io.twinlog.transactions.diskrows;

import io.twinlog.storage.offheap.Words;
import org.jspecify.annotations.Nullable;

/** A Bloom filter of the hashes of keys. All the bits of a key lie in one word, so a test waits for memory only once. */
final class KeyFilter implements AutoCloseable {
    private static final long MIX = 0xD6E8FEB86659FD93L;

    private final Words words;

    /** The smaller filter that holds the earlier keys. */
    private final @Nullable KeyFilter outgrown;

    private final int wordCount;

    KeyFilter(int wordCount, @Nullable KeyFilter outgrown) {
        this.words = new Words(wordCount);
        this.outgrown = outgrown;
        this.wordCount = wordCount + (outgrown == null ? 0 : outgrown.wordCount);
    }

    int wordCount() {
        return wordCount;
    }

    /** @param isKnownNew spares it the look at the outgrown filters. Returns false if it seemed to be there already. */
    boolean add(long hash, boolean isKnownNew) {
        boolean isNew = isKnownNew || !mayHold(hash);
        words.set(wordOf(hash), words.get(wordOf(hash)) | bitsOf(hash));
        return isNew;
    }

    /** Loads the word that {@link #add} will change. */
    int touch(long hash) {
        return (int) words.get(wordOf(hash));
    }

    /** It has no branch, so the words of all the filters are on their way from memory together. */
    boolean mayHold(long hash) {
        long bits = bitsOf(hash);
        boolean found = false;
        for (KeyFilter filter = this; filter != null; filter = filter.outgrown) {
            found |= (filter.words.get(filter.wordOf(hash)) & bits) == bits;
        }
        return found;
    }

    private int wordOf(long hash) {
        return (int) (((hash >>> 32) * words.count()) >>> 32);
    }

    /** Five bits. A shift uses only the low six bits of its distance. */
    private static long bitsOf(long hash) {
        long mixed = hash * MIX;
        return (1L << (mixed >>> 58))
                | (1L << (mixed >>> 52))
                | (1L << (mixed >>> 46))
                | (1L << (mixed >>> 40))
                | (1L << (mixed >>> 34));
    }

    @Override
    public void close() {
        words.close();
        if (outgrown != null) {
            outgrown.close();
        }
    }
}

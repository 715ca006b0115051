package io.twinlog.bench.load;

import java.util.Arrays;

/** Numbers that one thread writes in a row, and another then reads in the same order. */
public final class Words {
    private long[] words;
    private int size;
    private int position;

    Words(int capacity) {
        words = new long[Math.max(1, capacity)];
    }

    public Words put(long word) {
        if (size == words.length) {
            words = Arrays.copyOf(words, 2 * size);
        }
        words[size++] = word;
        return this;
    }

    public long next() {
        return words[position++];
    }

    public int nextInt() {
        return (int) next();
    }

    int size() {
        return size;
    }

    void truncate(int newSize) {
        size = newSize;
    }
}

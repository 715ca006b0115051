package io.twinlog.storage.memory;

import java.util.SplittableRandom;

/**
 * A hash of 16 bytes a step: two words, each masked with a secret, are multiplied, and the halves of
 * the product are folded together. Which keys collide depends on the secrets. It is not a cryptographic
 * hash and need not be, because keys with equal hashes share a tree and so cost a logarithm at worst.
 */
public final class KeyedHash {
    private static final int STEP_BYTES = 2 * Long.BYTES;

    private final long start;
    private final long wordSecret;
    private final long lengthSecret;
    private final long finalSecret;

    KeyedHash(long seed) {
        SplittableRandom secrets = new SplittableRandom(seed);
        start = secrets.nextLong();
        wordSecret = secrets.nextLong();
        lengthSecret = secrets.nextLong();
        finalSecret = secrets.nextLong() | 1;
    }

    /** The part of the hash that a table uses. From any thread. */
    public int tag(byte[] bytes, int offset, int length) {
        return TaggedAddress.tag(hash(bytes, offset, length));
    }

    long hash(byte[] bytes, int offset, int length) {
        long state = start;
        int end = offset + length;
        // Most keys need one step at most, which costs far less than entering a loop.
        if (length > 2 * STEP_BYTES) {
            state = stepsBeforeLast(bytes, offset, end);
        } else if (length > STEP_BYTES) {
            state = step(state, bytes, offset);
        }
        // The last two words may overlap earlier ones, or each other.
        if (length >= Long.BYTES) {
            long first = KeyOrder.word(bytes, Math.max(offset, end - STEP_BYTES));
            state = fold(first ^ wordSecret, KeyOrder.word(bytes, end - Long.BYTES) ^ state);
        } else {
            state = fold(KeyOrder.word(bytes, offset, length) ^ wordSecret, state);
        }
        return fold(state, length ^ lengthSecret) * finalSecret;
    }

    private long stepsBeforeLast(byte[] bytes, int offset, int end) {
        long state = start;
        for (int at = offset; at + STEP_BYTES < end; at += STEP_BYTES) {
            state = step(state, bytes, at);
        }
        return state;
    }

    private long step(long state, byte[] bytes, int at) {
        return fold(KeyOrder.word(bytes, at) ^ wordSecret, KeyOrder.word(bytes, at + Long.BYTES) ^ state);
    }

    private static long fold(long a, long b) {
        return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
    }
}

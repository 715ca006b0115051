package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;
import java.util.SplittableRandom;

/**
 * A hash of 16 bytes a step: two words, each masked with a secret, are multiplied, and the halves of
 * the product are folded together. Which keys collide depends on the secrets. It is not a cryptographic
 * hash and need not be, because keys with equal hashes share a tree and so cost a logarithm at worst.
 */
public final class KeyedHash {
    /** Hashed tables are in the order of these top bits. A scan may go on at a node of another release, so that must never change. */
    static final int TAG_BITS = 29;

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
        return (int) (hash(bytes, offset, length) >>> -TAG_BITS);
    }

    long hash(byte[] bytes, int offset, int length) {
        if (length < Long.BYTES) {
            return hashOfWord(KeyOrder.word(bytes, offset, length), length);
        }
        Memory.check(bytes, offset, length);
        long state = start;
        // The last two words may overlap earlier ones, or each other.
        long last = (long) offset + Math.max(0, length - STEP_BYTES);
        for (long at = offset; Memory.isBelow(at, last); at += STEP_BYTES) {
            state = step(state, Memory.getUnchecked(bytes, at), Memory.getUnchecked(bytes, at + Long.BYTES));
        }
        long end = Memory.getUnchecked(bytes, offset + length - Long.BYTES);
        return finish(step(state, Memory.getUnchecked(bytes, last), end), length);
    }

    /** The same, of bytes that it copies to an address as it reads them. */
    long hashWhileWriting(byte[] bytes, int offset, int length, long address) {
        if (length < Long.BYTES) {
            Memory.write(address, bytes, offset, length);
            return hash(bytes, offset, length);
        }
        Memory.check(bytes, offset, length);
        long state = start;
        long distance = address - offset;
        long last = (long) offset + Math.max(0, length - STEP_BYTES);
        for (long at = offset; Memory.isBelow(at, last); at += STEP_BYTES) {
            state = step(state, write(bytes, at, distance), write(bytes, at + Long.BYTES, distance));
        }
        long first = write(bytes, last, distance);
        return finish(step(state, first, write(bytes, offset + length - Long.BYTES, distance)), length);
    }

    /** The same, of bytes that it copies from an address. */
    long hashWhileReading(long address, byte[] bytes, int offset, int length) {
        if (length < Long.BYTES) {
            Memory.read(address, bytes, offset, length);
            return hashOfWord(KeyOrder.word(address, length), length);
        }
        Memory.check(bytes, offset, length);
        long state = start;
        long distance = address - offset;
        long last = (long) offset + Math.max(0, length - STEP_BYTES);
        for (long at = offset; Memory.isBelow(at, last); at += STEP_BYTES) {
            state = step(state, read(bytes, at, distance), read(bytes, at + Long.BYTES, distance));
        }
        long first = read(bytes, last, distance);
        return finish(step(state, first, read(bytes, offset + length - Long.BYTES, distance)), length);
    }

    private static long write(byte[] bytes, long at, long distance) {
        long word = Memory.getUnchecked(bytes, at);
        Memory.putLong(distance + at, word);
        return word;
    }

    private static long read(byte[] bytes, long at, long distance) {
        long word = Memory.getLong(distance + at);
        Memory.putUnchecked(bytes, at, word);
        return word;
    }

    private long hashOfWord(long bigEndian, int length) {
        return finish(fold(bigEndian ^ wordSecret, start), length);
    }

    /** Takes two words as they lie in memory. */
    private long step(long state, long first, long second) {
        return fold(Memory.bigEndian(first) ^ wordSecret, Memory.bigEndian(second) ^ state);
    }

    private long finish(long state, int length) {
        return fold(state, length ^ lengthSecret) * finalSecret;
    }

    private static long fold(long a, long b) {
        return (a * b) ^ Math.unsignedMultiplyHigh(a, b);
    }
}

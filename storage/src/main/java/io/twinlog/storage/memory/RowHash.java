package io.twinlog.storage.memory;

/**
 * The hash that checksums add up. Nodes of different releases compare their sums, and the sums of disk tables are stored,
 * so its values must never change.
 */
public final class RowHash {
    private static final KeyedHash KEYS = new KeyedHash(1);

    /** The tables take this hash of a value while they copy it. */
    static final KeyedHash BODIES = new KeyedHash(2);

    private static final long ODD = 0x9E3779B97F4A7C15L;

    private RowHash() {}

    public static long ofKey(byte[] key, int offset, int length) {
        return KEYS.hash(key, offset, length);
    }

    /** The key and the body are mixed, so that two rows which swap their bodies change the sum. */
    public static long of(long keyHash, byte[] body, int offset, int length) {
        return of(keyHash, BODIES.hash(body, offset, length));
    }

    static long of(long keyHash, long bodyHash) {
        long mixed = keyHash ^ bodyHash;
        mixed = (mixed ^ (mixed >>> 32)) * ODD;
        return mixed ^ (mixed >>> 29);
    }

    /** Makes a row's hash, or a sum of such hashes, particular to its table. */
    public static long inTable(int tableId, long hash) {
        return hash * ((2L * tableId + 1) * ODD);
    }
}

package io.twinlog.node.integrity;

import io.twinlog.storage.memory.RowHash;

/** How many rows were read, and the sum of their hashes. */
record RowDigest(long rows, long sum) {
    static final RowDigest EMPTY = new RowDigest(0, 0);

    RowDigest plus(RowDigest other) {
        return new RowDigest(rows + other.rows, sum + other.sum);
    }

    static long hash(byte[] key, byte[] body) {
        return RowHash.of(RowHash.ofKey(key, 0, key.length), body, 0, body.length);
    }
}

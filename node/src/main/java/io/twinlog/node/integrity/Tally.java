package io.twinlog.node.integrity;

import io.twinlog.storage.memory.RowHash;

/** How many rows were read, and the sum of their hashes. */
record Tally(long rows, long sum) {
    static final Tally EMPTY = new Tally(0, 0);

    Tally plus(Tally other) {
        return new Tally(rows + other.rows, sum + other.sum);
    }

    static long hash(byte[] key, byte[] body) {
        return RowHash.of(RowHash.ofKey(key, 0, key.length), body, 0, body.length);
    }
}

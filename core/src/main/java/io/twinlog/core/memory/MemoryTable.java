package io.twinlog.core.memory;

import io.twinlog.protocol.ByteSink;
import org.jspecify.annotations.Nullable;

/**
 * A map of opaque keys, compared as unsigned bytes, to opaque values. A key or value that is passed
 * in may lie in the array of the sink that is passed with it.
 */
public interface MemoryTable {
    int ABSENT = -1;

    /** Appends the key's value to {@code out} and returns its length, or returns {@link #ABSENT}. */
    int get(RowKey key, ByteSink out);

    default int get(byte[] key, int keyOffset, int keyLength, ByteSink out) {
        return get(new RowKey(key, keyOffset, keyLength), out);
    }

    /** Stores the row. Appends the old value to {@code old} and returns its length, or returns {@link #ABSENT}. */
    int put(RowKey key, byte[] value, int valueOffset, int valueLength, ByteSink old);

    default int put(
            byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength, ByteSink old) {
        return put(new RowKey(key, keyOffset, keyLength), value, valueOffset, valueLength, old);
    }

    /** Deletes the row. Appends its value to {@code old} and returns its length, or returns {@link #ABSENT}. */
    int remove(RowKey key, ByteSink old);

    default int remove(byte[] key, int keyOffset, int keyLength, ByteSink old) {
        return remove(new RowKey(key, keyOffset, keyLength), old);
    }

    /** False only if no row has this key's first column. It costs far less than a scan. */
    boolean mayHaveGroup(RowKey key);

    /** The key with its hash. */
    RowKey hashed(byte[] key, int keyOffset, int keyLength);

    /**
     * Visits the rows with {@code from <= key < to} that follow {@code after} in the table's order.
     *
     * <p>An ordered table scans any range, in key order. A hashed table scans either a range within
     * the group that {@code from} names, in key order, or (empty {@code from}, null {@code to}) all its
     * rows, in an order that depends only on the store's seed and the keys. So {@code after} resumes a
     * scan whatever has changed since, even on another node, and need not be a key that exists.
     *
     * @param to null for no upper bound
     * @param after null to begin at the start of the range
     * @return true if the scan reached the end of the range, false if the visitor stopped it
     */
    boolean scan(byte[] from, byte @Nullable [] to, byte @Nullable [] after, RowVisitor visitor);

    long rowCount();

    /** The wrapping sum of the {@link RowHash} of every row, kept up to date by each put and delete. */
    long checksum();

    /**
     * Notes a key for the store's next {@link MemoryStore#prefetch}.
     *
     * @param key a whole key, or its first column alone
     */
    void willNeed(RowKey key);

    default void willNeed(byte[] key, int keyOffset, int keyLength) {
        willNeed(new RowKey(key, keyOffset, keyLength));
    }
}

package io.twinlog.core.memory;

/**
 * A key where it lies in an array. It can carry its hash, so that this is worked out once however often the key is
 * used.
 *
 * @param hash {@link KeyedHash#tag} of the part that its table hashes (in a memory table the first column, in the row
 *     cache the whole key), or {@link #UNHASHED}. A table trusts it: with a wrong one, the row is not found.
 */
public record RowKey(byte[] array, int offset, int length, int hash) {
    public static final int UNHASHED = -1;

    public RowKey(byte[] array, int offset, int length) {
        this(array, offset, length, UNHASHED);
    }

    public RowKey(byte[] key) {
        this(key, 0, key.length);
    }
}

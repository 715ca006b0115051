package io.twinlog.server.memory;

/**
 * A key where it lies in an array. It can carry its hash, so that this is worked out once however often the key is
 * used.
 *
 * @param hash what the store's {@link KeyedHash#tag} gives for the first column, or {@link #UNHASHED}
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

package io.twinlog.storage.memory;

import java.util.Arrays;

/**
 * A key where it lies in an array. It can carry its hash, so that this is worked out once however often the key is
 * used. One object can stand for many keys in turn: tables keep no reference to it past a call, except from
 * {@link TableAccess#willNeed} to the next {@link TableAccess#prefetch}.
 */
public final class RowKey {
    public static final int UNHASHED = -1;

    private static final byte[] EMPTY = {};

    private byte[] array;
    private int offset;
    private int length;
    private int hash;

    public RowKey() {
        this(EMPTY);
    }

    public RowKey(byte[] key) {
        this(key, 0, key.length);
    }

    public RowKey(byte[] array, int offset, int length) {
        this(array, offset, length, UNHASHED);
    }

    public RowKey(byte[] array, int offset, int length, int hash) {
        this.array = array;
        this.offset = offset;
        this.length = length;
        this.hash = hash;
    }

    public RowKey set(byte[] array, int offset, int length, int hash) {
        this.array = array;
        this.offset = offset;
        this.length = length;
        this.hash = hash;
        return this;
    }

    public byte[] array() {
        return array;
    }

    public int offset() {
        return offset;
    }

    public int length() {
        return length;
    }

    /**
     * {@link KeyedHash#tag} of the part that the key's table hashes (in a memory table the first column, in the row
     * cache the whole key), or {@link #UNHASHED}. A table trusts it: with a wrong one, the row is not found.
     */
    public int hash() {
        return hash;
    }

    public byte[] toByteArray() {
        return Arrays.copyOfRange(array, offset, offset + length);
    }
}

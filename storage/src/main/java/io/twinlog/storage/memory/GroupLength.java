package io.twinlog.storage.memory;

/** Finds the first column of a key. The rows of a hashed table that share it form a group. */
@FunctionalInterface
public interface GroupLength {
    GroupLength WHOLE_KEY = (_, _, length) -> length;

    /** Returns the length in bytes of the key's first column. The key may be that column alone. */
    int of(byte[] key, int offset, int length);
}

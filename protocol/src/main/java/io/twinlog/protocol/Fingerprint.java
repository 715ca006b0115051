package io.twinlog.protocol;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a program's results, so that they can be checked without being sent back. It is the results themselves if they
 * are shorter than a SHA-256 hash, and otherwise that hash. So nobody can find two results with the same fingerprint.
 * One thread at a time may use an instance.
 */
public final class Fingerprint {
    private static final int HASH_BYTES = 32;
    private static final MessageDigest UNUSED_HASHER = hasherByName();

    private @Nullable MessageDigest hasher;

    /**
     * Results hold no names of columns, so they mean the same only under the same schema, which its revision and its history name.
     * This comes before the hash.
     */
    public static ByteSink addSchema(ByteSink results, Schema schema) {
        if (results.size() == 0) {
            return results;
        }
        long history = schema.history().random();
        results.writeVarLong(schema.revision());
        return history == 0 ? results : results.writeLong(history);
    }

    /** Appends the fingerprint of the first {@code length} bytes, as a value. */
    public void write(byte[] results, int length, ByteSink out) {
        out.writeByte(Values.BYTES);
        if (length < HASH_BYTES) {
            out.writeBytes(results, 0, length);
        } else {
            out.writeBytes(hash(results, length));
        }
    }

    /** Asking for one by name costs more than hashing a row. */
    private static MessageDigest newHasher() {
        try {
            return (MessageDigest) UNUSED_HASHER.clone();
        } catch (CloneNotSupportedException e) {
            return hasherByName();
        }
    }

    private static MessageDigest hasherByName() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every Java has SHA-256", e);
        }
    }

    private byte[] hash(byte[] results, int length) {
        hasher = hasher != null ? hasher : newHasher();
        hasher.update(results, 0, length);
        return hasher.digest();
    }
}

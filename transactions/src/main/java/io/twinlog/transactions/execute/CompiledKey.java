package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.KeyedHash;
import io.twinlog.storage.memory.RowKey;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A compiled key, or the start of one.
 *
 * @param hasher null unless it is for a hashed table or a disk table
 * @param hashedWhole false if the hash is of the first column
 * @param memo its place in the frame, so that it is built once however many steps use it; or {@link CallFrame#NO_MEMO}
 */
record CompiledKey(ColumnValue[] columns, @Nullable KeyedHash hasher, boolean hashedWhole, int memo) {
    int length() {
        return columns.length;
    }

    boolean isKnownEarly() {
        return Arrays.stream(columns).allMatch(column -> column.operand.isKnownEarly());
    }

    /** The number of the argument that is its only column, if that holds text or bytes, and otherwise -1. */
    int textArgument() {
        return columns.length == 1 && (columns[0].tag == Values.STRING || columns[0].tag == Values.BYTES)
                ? columns[0].argument
                : -1;
    }

    /** The key is good until the next run. */
    RowKey build(CallFrame frame) {
        RowKey known = frame.recallKey(memo);
        return known != null ? known : encode(frame);
    }

    private RowKey encode(CallFrame frame) {
        ByteSink key = frame.keySink(memo);
        int start = key.size();
        int firstLength = 0;
        for (ColumnValue column : columns) {
            int offset = column.evaluate(frame);
            byte[] memory = frame.memory.array();
            // Check the size before copying, because one large argument can be used for every column of the key.
            checkBytes(key.size() - start + Values.end(memory, offset) - offset);
            Keys.append(memory, offset, key);
            firstLength = firstLength == 0 ? key.size() - start : firstLength;
        }
        int length = key.size() - start;
        checkBytes(length);
        int hash =
                hasher == null ? RowKey.UNHASHED : hasher.tag(key.array(), start, hashedWhole ? length : firstLength);
        return frame.rememberKey(memo, key, start, hash);
    }

    private static void checkBytes(int bytes) {
        Failure.checkLimit(bytes, Limits.KEY_BYTES, "bytes in a key");
    }

    byte[] bytes(CallFrame frame) {
        return build(frame).toByteArray();
    }

    /** Whether the two always come out the same, their hashes too. */
    boolean isSameAs(CompiledKey key) {
        ColumnValue[] other = key.columns;
        if (other.length != columns.length || !Objects.equals(key.hasher, hasher) || key.hashedWhole != hashedWhole) {
            return false;
        }
        for (int i = 0; i < other.length; i++) {
            if (!columns[i].isSameAs(other[i])) {
                return false;
            }
        }
        return true;
    }
}

package io.twinlog.server.transactions;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;

/**
 * A compiled key, or the start of one.
 *
 * @param memo for a key that follows from the arguments alone, its place in the frame, so that it is built once however
 *     many steps and lookaheads use it; otherwise {@link #NO_MEMO}
 */
record Key(ColumnValue[] columns, int memo) {
    static final int NO_MEMO = -1;

    int length() {
        return columns.length;
    }

    /** Makes it the frame's current key. */
    void build(Frame frame) {
        if (frame.recallKey(memo)) {
            return;
        }
        for (ColumnValue column : columns) {
            int offset = column.evaluate(frame);
            byte[] memory = frame.memory.array();
            // Before it is copied: one argument can fill every column.
            checkBytes(frame.key.size() + Values.end(memory, offset) - offset);
            Keys.append(memory, offset, frame.key);
        }
        checkBytes(frame.key.size());
        frame.rememberKey(memo);
    }

    private static void checkBytes(int bytes) {
        Failure.checkLimit(bytes, Limits.KEY_BYTES, "bytes in a key");
    }

    byte[] bytes(Frame frame) {
        build(frame);
        return frame.key.toByteArray();
    }

    /** Whether the two always come out the same. */
    boolean isSameAs(ColumnValue[] other) {
        if (other.length != columns.length) {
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

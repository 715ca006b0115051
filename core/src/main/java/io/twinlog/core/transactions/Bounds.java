package io.twinlog.core.transactions;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import java.util.Arrays;

/** The compiled bounds of a scan, each a run of leading columns and empty if not given. */
record Bounds(Table table, boolean ordered, Key prefix, Key from, Key to, Key after) {
    Bounds {
        if (!ordered && prefix.length() == 0 && from.length() + to.length() > 0) {
            throw ErrorCode.BAD_REQUEST.failure("table " + table.name() + " was created with ordered set to false, so a"
                    + " range needs a prefix that fixes column "
                    + table.columnAt(0).name());
        }
    }

    KeyRange range(Frame frame) {
        if (!ordered && prefix.length() == 0) {
            return KeyRange.whole(table, after.length() == 0 ? null : after.bytes(frame));
        }
        byte[] low = prefix.bytes(frame);
        byte[] high = Keys.endOfPrefix(low);
        if (from.length() > 0) {
            low = higher(low, from.bytes(frame));
        }
        if (after.length() > 0) {
            low = higher(low, Keys.successor(after.bytes(frame)));
        }
        if (to.length() > 0) {
            byte[] given = to.bytes(frame);
            high = Arrays.compareUnsigned(given, high) < 0 ? given : high;
        }
        return KeyRange.ordered(low, high);
    }

    private static byte[] higher(byte[] a, byte[] b) {
        return Arrays.compareUnsigned(a, b) < 0 ? b : a;
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a scan covers.
 *
 * @param to exclusive; null for no end
 * @param inHashOrder the whole of a table that is not ordered
 * @param after where a scan in hash order goes on; an ordered one just starts higher
 */
public record KeyRange(
        byte[] from, byte @Nullable [] to, boolean inHashOrder, byte @Nullable [] after, boolean descending) {
    private static final byte[] START = {};

    static KeyRange ordered(byte[] from, byte @Nullable [] to) {
        return new KeyRange(from, to, false, null, false);
    }

    static KeyRange prefix(byte[] columns) {
        return ordered(columns, Keys.endOfPrefix(columns));
    }

    static KeyRange whole(Table table, byte @Nullable [] after) {
        if (!table.definition().ordered()) {
            return new KeyRange(START, null, true, after, false);
        }
        return ordered(after == null ? START : Keys.successor(after), null);
    }

    boolean isEmpty() {
        return to != null && Arrays.compareUnsigned(from, to) >= 0;
    }
}

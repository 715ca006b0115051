package io.twinlog.transactions.execute;

import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a scan covers.
 *
 * @param to exclusive; null for no end
 * @param inHashOrder the whole of a table that is not ordered
 * @param after where a scan in hash order goes on; an ordered one just starts higher
 * @param sieve lets the scan leave out stored rows that cannot match. Its lock still covers them
 */
public record KeyRange(
        byte[] from,
        byte @Nullable [] to,
        boolean inHashOrder,
        byte @Nullable [] after,
        boolean descending,
        @Nullable Sieve sieve) {
    private static final byte[] START = {};

    static KeyRange ordered(byte[] from, byte @Nullable [] to) {
        return new KeyRange(from, to, false, null, false, null);
    }

    static KeyRange prefix(byte[] columns) {
        return ordered(columns, Keys.endOfPrefix(columns));
    }

    static KeyRange whole(Table table, byte @Nullable [] after) {
        if (!table.definition().ordered()) {
            return new KeyRange(START, null, true, after, false, null);
        }
        return ordered(after == null ? START : Keys.successor(after), null);
    }

    /** What is left after a skip to this bound. */
    KeyRange resumedAt(byte[] bound) {
        return new KeyRange(descending ? from : bound, descending ? bound : to, false, null, descending, sieve);
    }

    boolean isEmpty() {
        return to != null && Arrays.compareUnsigned(from, to) >= 0;
    }
}

package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.Writes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Keeps all the rows whose keys start with the same columns, if they are few, as one value in the row cache. A write to
 * any key with that prefix takes the value out. Each table's prefixes are cached under the complement of its id.
 */
final class PrefixCache {
    private static final int MOST_BYTES = 16 << 10;
    private static final int USUAL_ROWS = 128;

    private final RowCache cache;

    PrefixCache(RowCache cache) {
        this.cache = cache;
    }

    static boolean isPrefix(byte[] from, byte @Nullable [] to) {
        return from.length > 0 && Arrays.equals(to, Keys.endOfPrefix(from));
    }

    /** What to fetch for a key of the row cache, which is a row's or a prefix. */
    static FetchRequest wantedFor(int cacheTable, byte[] key) {
        byte[] from = DiskKeys.row(cacheTable < 0 ? ~cacheTable : cacheTable, key);
        return cacheTable < 0
                ? new FetchRequest(from, Keys.endOfPrefix(from), USUAL_ROWS)
                : new FetchRequest(from, null, 1);
    }

    /** Whether this holds every row of a prefix, and is small enough to keep. */
    static boolean canKeep(FetchResult found) {
        FetchRequest wanted = found.wanted();
        return wanted.sieve() == null
                && isPrefix(wanted.from(), wanted.to())
                && !found.page().more()
                && found.bytes() <= MOST_BYTES;
    }

    /** @param rows all that have the prefix, under their keys in the table store */
    void offer(byte[] storePrefix, RowChanges.Source rows) {
        ByteSink packed = new ByteSink();
        boolean whole = rows.scan(row -> packed.writeBytes(DiskKeys.keyOf(row.key()))
                        .writeBytes(row.value())
                        .size()
                <= MOST_BYTES);
        if (whole) {
            cache.offer(~DiskKeys.tableOf(storePrefix), new RowKey(DiskKeys.keyOf(storePrefix)), packed.toByteArray());
        }
    }

    /** Null if the prefix is not cached. */
    RowChanges.@Nullable Source get(TableAccess access, int tableId, byte[] prefix) {
        ByteSink packed = new ByteSink();
        if (cache.get(access, ~tableId, new RowKey(prefix), packed) == RowCache.UNKNOWN) {
            return null;
        }
        return consumer -> {
            for (ByteSource in = new ByteSource(packed.array(), 0, packed.size()); in.hasRemaining(); ) {
                if (!consumer.test(new StoredRow(in.readBytes(), in.readBytes()))) {
                    return false;
                }
            }
            return true;
        };
    }

    void follow(Writes write) {
        if (cache.holdsAnyOf(~write.tableId())) {
            byte[] key = write.key();
            for (int end = 0; end < key.length; ) {
                end = Keys.columnEnd(key, end);
                cache.forget(~write.tableId(), new RowKey(key, 0, end));
            }
        }
    }
}

package io.twinlog.core.manager;

import io.twinlog.core.transactions.LeaseOperations;
import io.twinlog.core.transactions.Operation;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.LongHashSet;

/** Rows of closed leases that one small transaction is to delete. */
final class LeasedRows {
    private static final int MOST_ROWS = 512;
    private static final int MOST_BYTES = 256 << 10;

    private final Map<Table, List<byte[]>> keys = new LinkedHashMap<>();
    private int count;
    private long bytes;

    void add(Table table, byte[] key, int valueLength) {
        keys.computeIfAbsent(table, _ -> new ArrayList<>()).add(key);
        count++;
        bytes += key.length + valueLength;
    }

    int count() {
        return count;
    }

    boolean isFull() {
        return count >= MOST_ROWS || bytes >= MOST_BYTES;
    }

    Operation delete(LongHashSet leases) {
        return LeaseOperations.deleteRows(keys, leases::contains);
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;

/** The keys that a step has found and has yet to read or delete. They lie in one array, which serves step after step. */
final class KeyList {
    private static final int PREFETCHED = 64;

    private final RowKey current = new RowKey();
    private final ByteSink currentBytes = new ByteSink(0);
    private RowKey[] ahead = {};
    private ByteSink bytes = new ByteSink(0);

    /** Key {@code i} lies from element {@code i} to the next. */
    private int[] bounds = new int[1];

    private int size;

    int size() {
        return size;
    }

    void clear() {
        bytes.truncate(0);
        size = 0;
    }

    /** Lets go of its arrays if the keys took more than this. */
    void shrink(int keptBytes) {
        if (bytes.array().length > keptBytes) {
            bytes = new ByteSink(0);
            bounds = new int[1];
            ahead = new RowKey[0];
            currentBytes.clear(0);
            current.set(currentBytes.array(), 0, 0, RowKey.UNHASHED);
            size = 0;
        }
    }

    void add(byte[] array, int from, int to) {
        if (++size == bounds.length) {
            bounds = Arrays.copyOf(bounds, 4 * size);
        }
        bounds[size] = bytes.writeRaw(array, from, to - from).size();
    }

    /** The key starts its array, and is good until the next call. */
    RowKey get(int index) {
        int length = bounds[index + 1] - bounds[index];
        currentBytes.truncate(0);
        return current.set(
                currentBytes.writeRaw(bytes.array(), bounds[index], length).array(), 0, length, RowKey.UNHASHED);
    }

    /** Call this before each key is used, in order. Now and then it brings the next rows into the cache together. */
    void prefetchFrom(int index, TableRef table, Workspace workspace) {
        int count = Math.min(PREFETCHED, size - index);
        if (index % PREFETCHED != 0 || count < 2 || table.onDisk()) {
            return;
        }
        if (ahead.length < count) {
            ahead = new RowKey[count];
            Arrays.setAll(ahead, _ -> new RowKey());
        }
        MemoryTable rows = workspace.tables.table(table.id());
        for (int i = 0; i < count; i++) {
            int from = bounds[index + i];
            workspace.access.willNeed(
                    rows, ahead[i].set(bytes.array(), from, bounds[index + i + 1] - from, RowKey.UNHASHED));
        }
        workspace.access.prefetch();
    }
}

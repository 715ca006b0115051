package io.twinlog.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkDeleteDetectorTest {
    private final MemoryStore store = new MemoryStore(1);
    private final MemoryTable table = store.createHashed();
    private final BulkDeleteDetector bulkDeletes = new BulkDeleteDetector(0);
    private long nowNanos;
    private int first;
    private int end;

    @BeforeEach
    void fill() {
        put(10_000, 1000);
        assertThat(isFastAfter(20)).isFalse();
    }

    @AfterEach
    void close() {
        store.close();
    }

    @Test
    void itEndsWithTheDeletes() {
        delete(1000);
        assertThat(isFastAfter(20)).isTrue();
        assertThat(isFastAfter(10)).isTrue();
        assertThat(isFastAfter(10)).isFalse();
    }

    @Test
    void slowDeletesDoNotCount() {
        delete(1000);
        assertThat(isFastAfter(200)).isFalse();
    }

    @Test
    void itEndsAtOnceIfTheTablesTakeMoreMemory() {
        delete(6000);
        assertThat(isFastAfter(20)).isTrue();
        put(1000, 4000);
        assertThat(isFastAfter(0)).isFalse();
    }

    @Test
    void whatUpkeepFreesDoesNotCount() {
        long before = store.usedBytes();
        delete(1000);
        bulkDeletes.disregard(before - store.usedBytes());
        assertThat(isFastAfter(20)).isFalse();
    }

    private boolean isFastAfter(int millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        return bulkDeletes.isFast(store, nowNanos);
    }

    private void put(int rows, int bytes) {
        for (int i = 0; i < rows; i++) {
            table.put(key(end++), new byte[bytes], 0, bytes, new ByteSink());
        }
    }

    private void delete(int rows) {
        for (int i = 0; i < rows; i++) {
            table.remove(key(first++), new ByteSink());
        }
    }

    private static RowKey key(int number) {
        return new RowKey(new ByteSink().writeLong(number).toByteArray());
    }
}

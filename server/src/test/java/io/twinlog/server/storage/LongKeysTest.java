package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

class LongKeysTest {
    @Test
    void theFilesOfLongKeysHoldLittleMemory(@TempDir Path data) throws Exception {
        RocksLibrary.load();
        try (RocksOptions options = new RocksOptions(StoreKind.TABLES, 16 << 20);
                RocksDB tables = RocksDB.open(
                        options.options().setCreateIfMissing(true),
                        data.resolve("tables").toString());
                FlushOptions waiting = new FlushOptions().setWaitForFlush(true)) {
            for (int row = 0; row < 3000; row++) {
                tables.put(bytes("k".repeat(7000) + row), bytes("v"));
            }
            tables.flush(waiting);
            tables.compactRange();

            assertThat(tables.get(bytes("k".repeat(7000) + 1))).isEqualTo(bytes("v"));
            assertThat(tables.getLongProperty("rocksdb.block-cache-pinned-usage")
                            + tables.getLongProperty("rocksdb.estimate-table-readers-mem"))
                    .isLessThan(1 << 20);
        }
    }
}

package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class MergeTriggerTest {
    @Test
    void flushesGatherDuringALoadAndAreMergedWhenItEnds(@TempDir Path folder) throws Exception {
        Database.create(folder, StoreKind.TABLES, 64 << 20);
        try (RocksOptions options = new RocksOptions(StoreKind.TABLES, 64 << 20);
                ColumnFamilies families = new ColumnFamilies(folder, options.options(), options.passing(), true);
                FlushOptions flush = new FlushOptions()) {
            RocksDB rocks = families.rocks;
            MergeTrigger trigger = new MergeTrigger(families, options.options().writeBufferSize());
            trigger.noteWritten(MergeTrigger.BYTES_OF_A_LOAD);
            trigger.review();
            for (int i = 1; i < MergeTrigger.IN_A_LOAD.flushes(); i++) {
                rocks.put(new byte[1], new byte[i]);
                rocks.flush(flush);
            }
            assertThat(unmerged(rocks)).isEqualTo(MergeTrigger.IN_A_LOAD.flushes() - 1);

            trigger.review();
            assertThat(unmerged(rocks)).isZero();
        }
    }

    /** Once the merges that are due have ended. */
    private static int unmerged(RocksDB rocks) throws RocksDBException {
        rocks.pauseBackgroundWork();
        rocks.continueBackgroundWork();
        return Integer.parseInt(rocks.getProperty("rocksdb.num-files-at-level0"));
    }
}

package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The log's entries lie in blob files that nothing collects, so RocksDB must delete each once all of it is cut. */
class LogSpaceTest {
    private static final int ENTRY_BYTES = 64 << 10;
    private static final int WRITTEN = 4_096;
    private static final int KEPT = 128;

    @TempDir
    Path data;

    @Test
    void aLogThatIsCutGivesItsRoomBackThoughItsOldestFileHoldsALastingRecord() throws IOException {
        String identity = "i".repeat(200);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.put("a-identity", identity, true);
            for (int index = 0; index < WRITTEN; index++) {
                WriteBatch batch = new WriteBatch().put(entryKey(index), new byte[ENTRY_BYTES]);
                if (index > KEPT && index % KEPT == 0) {
                    batch.put(bytes("a-start"), entryKey(index)).deleteRange(entryKey(0), entryKey(index - KEPT));
                }
                log.write(batch, false);
            }
            assertThat(log.get("a-identity")).contains(identity);
        }

        assertThat(blobBytes()).isBetween((long) KEPT * ENTRY_BYTES / 2, (long) WRITTEN * ENTRY_BYTES / 2);
    }

    @Test
    void aCutGivesItsRoomBackThoughNothingMoreIsWritten() throws IOException, InterruptedException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            for (int index = 0; index < 8 * KEPT; index++) {
                log.write(new WriteBatch().put(entryKey(index), new byte[ENTRY_BYTES]), false);
            }
            log.write(new WriteBatch().deleteRange(entryKey(0), entryKey(7 * KEPT)), false);

            long most = 2L * KEPT * ENTRY_BYTES;
            for (int waits = 0; waits < 600 && blobBytes() > most; waits++) {
                Thread.sleep(100);
            }
            assertThat(blobBytes()).isLessThanOrEqualTo(most);
            assertThat(log.scan("entry", "f", WRITTEN, Integer.MAX_VALUE).rows())
                    .hasSize(KEPT);
        }
    }

    private static byte[] entryKey(int index) {
        return bytes("entry" + (1_000_000 + index));
    }

    private long blobBytes() throws IOException {
        long bytes = 0;
        for (Path file : Folders.list(data.resolve("log/current"))) {
            bytes += file.toString().endsWith(".blob") ? file.toFile().length() : 0;
        }
        return bytes;
    }
}

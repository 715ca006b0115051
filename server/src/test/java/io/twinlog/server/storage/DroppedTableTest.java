package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.port.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class DroppedTableTest {
    private static final int DROPPED_ROWS = 20;
    private static final int ROW_BYTES = 100_000;

    @TempDir
    Path data;

    private static void fillAndDrop(DrivenStore tables, boolean sync) {
        Random random = new Random(1);
        tables.put("a-kept", "1", false);
        tables.put("z-kept", "2", false);
        for (int row = 0; row < DROPPED_ROWS; row++) {
            byte[] value = new byte[ROW_BYTES];
            random.nextBytes(value);
            tables.write(new WriteBatch().put(bytes("dropped" + row), value), row == DROPPED_ROWS - 1);
        }
        tables.write(new WriteBatch().deleteRange(bytes("d"), bytes("e")), sync);
    }

    @Test
    void itsRoomComesBackWithNoFurtherWriteEvenAfterARestart() throws IOException, InterruptedException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            fillAndDrop(tables, true);
        }
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            while (tableFileBytes() > ROW_BYTES) {
                Thread.sleep(100);
            }
            assertThat(tables.scan("", "zz", 10, 1000).rows()).hasSize(2);
        }
    }

    @Test
    void theNextBackupHoldsNoneOfItsRows() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            fillAndDrop(tables, false);
            tables.awaitDone(tables.store::prepareBackup);
            assertThat(tables.checkpointParts().stream()
                            .mapToInt(part -> part.length)
                            .sum())
                    .isLessThan(ROW_BYTES);
            assertThat(tables.get("z-kept")).contains("2");
        }
    }

    private long tableFileBytes() throws IOException {
        return Folders.list(data.resolve("tables/current")).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }
}

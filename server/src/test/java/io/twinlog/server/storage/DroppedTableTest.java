package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class DroppedTableTest {
    private static final int DROPPED_ROWS = 20;
    private static final int ROW_BYTES = 100_000;

    @TempDir
    Path data;

    private static void fill(DrivenStore tables) {
        Random random = new Random(1);
        tables.put("a-kept", "1", false);
        tables.put("z-kept", "2", false);
        for (int row = 0; row < DROPPED_ROWS; row++) {
            byte[] value = new byte[ROW_BYTES];
            random.nextBytes(value);
            tables.write(new WriteBatch().put(bytes("dropped" + row), value), row == DROPPED_ROWS - 1);
        }
    }

    private static void drop(DrivenStore tables, boolean sync) {
        tables.write(new WriteBatch().deleteRange(bytes("d"), bytes("e")), sync);
    }

    @Test
    void itsRoomComesBackWithNoFurtherWriteEvenAfterARestart() throws IOException, InterruptedException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            fill(tables);
            drop(tables, true);
        }
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            while (tableFileBytes() > ROW_BYTES) {
                Thread.sleep(100);
            }
            assertThat(tables.scan("", "zz", 10, 1000).rows()).hasSize(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theNextBackupHoldsNoneOfItsRows(boolean whileVerifying) throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            fill(tables);
            if (whileVerifying) {
                var _ = tables.<Store.Snapshot>await(tables.store::snapshot);
            }
            drop(tables, false);
            List<byte[]> parts = tables.partsOf(tables.await(
                    done -> tables.store.checkpointForBackup(true, FeatureLevel.HIGHEST, 0, done, Assertions::fail)));
            assertThat(parts.stream().mapToInt(part -> part.length).sum()).isLessThan(ROW_BYTES);
            assertThat(tables.get("z-kept")).contains("2");

            Path backup = data.resolve("backup");
            BackupFile.write(
                    backup, FeatureLevel.HIGHEST, number -> number < parts.size() ? parts.get(number) : new byte[0]);
            Restore.from(() -> backup, data.resolve("restored"), 0, _ -> {});
        }
        try (DrivenStore restored = new DrivenStore(data.resolve("restored"), StoreKind.TABLES)) {
            assertThat(restored.scan("a", "zz", 10, 1000).rows()).hasSize(2);
        }
    }

    @Test
    void itsRoomComesBackOnceASnapshotThatSawItHasGone() throws IOException {
        Path folder = data.resolve("tables/current");
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            fill(tables);
        }
        try (Database tables = Database.open(folder, StoreKind.TABLES, 16 << 20)) {
            var snapshot = tables.takeSnapshot();
            tables.write(List.of(new WriteBatch().deleteRange(bytes("d"), bytes("e"))), true);
            tables.reclaim();
            tables.release(snapshot);
            tables.reclaim();
            assertThat(tableFileBytes()).isLessThan(ROW_BYTES);
        }
    }

    @Test
    void noFileKeepsOneOfItsKeys() throws IOException {
        Path folder = data.resolve("tables/current");
        String key = "dropped-zed@example.com";
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put(key, "", true);
        }
        try (Database tables = Database.open(folder, StoreKind.TABLES, 16 << 20)) {
            tables.write(List.of(new WriteBatch().deleteRange(bytes("d"), bytes("e"))), true);
            tables.reclaim();
        }

        List<Path> holders = new ArrayList<>();
        for (Path file : Folders.list(folder)) {
            if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(key)) {
                holders.add(file.getFileName());
            }
        }
        assertThat(holders).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void noFileOfTheLogKeepsAnEntryThatWasCut(boolean restarts) throws IOException {
        String dropped = "q8Zr2LxV0mKe";
        String kept = "k".repeat(200);
        for (int start = 0; start < (restarts ? 2 : 1); start++) {
            try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
                log.store.useRedoLog();
                if (start == 0) {
                    log.put("a-kept", kept, true);
                    log.put("dropped", dropped.repeat(100), true);
                }
                if (start == 1 || !restarts) {
                    drop(log, false);
                    assertThat(log.<Boolean>await(log.store::scrub)).isTrue();
                    log.put("z-later", "2", true);
                }
            }
        }
        for (Path file : Folders.list(data.resolve("log/current"))) {
            assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(dropped))
                    .as("%s has it", file)
                    .isFalse();
        }
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(List.of("a-kept", "z-later"))
                    .map(key -> log.get(key).orElse(""))
                    .containsExactly(kept, "2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", ".blob"})
    void aLogWithOldDamageIsNotRewrittenAndGoesOnTakingWrites(String suffix) throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.put("a-kept", "k".repeat(200), true);
        }
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.put("b", "1", true);
            Path old = Folders.list(data.resolve("log/current")).stream()
                    .filter(file -> file.toString().endsWith(suffix))
                    .findFirst()
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(old);
            bytes[suffix.equals(".sst") ? 5 : 100] ^= 1;
            Files.write(old, bytes);
            List<Boolean> done = new ArrayList<>();
            log.store.scrub(done::add);
            log.runUntil(() -> !done.isEmpty());
            log.put("z-later", "2", true);
            assertThat(done).containsExactly(false);
            assertThat(log.faults).containsExactly(Store.Fault.UNREAD_DAMAGE);
        }
    }

    private long tableFileBytes() throws IOException {
        return Folders.list(data.resolve("tables/current")).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    @Test
    void norDoesAFileKeepTheOutboxThatCarriedItsRow() throws IOException {
        byte[] outbox = {StoreKeys.ENGINE, 'b'};
        byte[] row = new byte[2 * ROW_BYTES];
        new Random(1).nextBytes(row);
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.write(new WriteBatch().put(outbox, row), true);
        }
        try (Database tables = Database.open(data.resolve("tables/current"), StoreKind.TABLES, 16 << 20)) {
            tables.write(List.of(new WriteBatch().delete(outbox)), true);
            tables.write(List.of(new WriteBatch().deleteRange(bytes("d"), bytes("e"))), true);
            tables.reclaim();
            assertThat(tableFileBytes()).isLessThan(ROW_BYTES);
        }
    }
}

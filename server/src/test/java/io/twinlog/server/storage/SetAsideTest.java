package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.cluster.disk.RestoreMark;
import io.twinlog.core.port.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files that were set aside may be the only copy of the data. */
class SetAsideTest {
    @TempDir
    Path data;

    @BeforeEach
    void makeFolder() throws IOException {
        DataFolder.lock(data).close();
    }

    @Test
    void recoverGoesOnFromTheFirstOfTwoSetsOfFilesAndDeletesNothing() throws IOException {
        fill("first", 5, 9);
        setBothAside();
        fill("second", 2, 3);
        setBothAside();

        assertThat(Restore.fromSurvivor(data)).hasSize(2);

        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(tables.get("row")).contains("first");
            assertThat(log.get("row")).contains("first");
            tables.store.discardSetAside();
        }
        assertThat(namesInTables()).containsExactly("current", "kept", "kept-2");
    }

    @Test
    void recoverCountsTheLogThatTheTablesHaveYetToFlush() throws IOException {
        fill("first", 5, 9);
        setBothAside();
        fill("second", 2, 12);

        Restore.fromSurvivor(data);

        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.get("row")).contains("second");
        }
    }

    @Test
    void recoverRefusesAFolderWithNoData() throws IOException {
        setBothAside();
        assertThatThrownBy(() -> Restore.fromSurvivor(data)).hasMessageContaining("holds no data");
    }

    @Test
    void aMarkKeepsOnlyTheFilesOfThatRebuild() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.awaitDone(tables.store::keepSetAside);
        }
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            for (int rebuild = 0; rebuild < 2; rebuild++) {
                tables.awaitDone(tables.store::setAside);
                tables.store.discardSetAside();
            }
        }
        assertThat(namesInTables()).containsExactly("current", "kept");
    }

    private void fill(String row, int applied, long lastEntry) throws IOException {
        WriteBatch entries = new WriteBatch().put(bytes("row"), bytes(row));
        LongStream.rangeClosed(applied, lastEntry)
                .forEach(index -> entries.put(RestoreMark.entryKey(index), bytes(row)));
        WriteBatch rows = new WriteBatch()
                .put(bytes("row"), bytes(row))
                .put(RestoreMark.appliedKey(), new byte[] {(byte) applied, 1, 0});
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            tables.awaitDone(done -> tables.store.write(rows, true, done));
            log.awaitDone(done -> log.store.write(entries, true, done));
        }
    }

    private void setBothAside() throws IOException {
        for (StoreKind kind : StoreKind.values()) {
            try (DrivenStore store = new DrivenStore(data, kind)) {
                store.awaitDone(store.store::setAside);
            }
        }
    }

    private List<String> namesInTables() throws IOException {
        return Folders.list(data.resolve("tables")).stream()
                .map(path -> path.getFileName().toString())
                .toList();
    }
}

package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.port.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

@EnabledOnOs(OS.LINUX)
class UnreadableFileTest {
    /** Reading this from its start gives EIO, as a bad block does. */
    private static final Path BAD_BLOCK = Path.of("/proc/self/mem");

    @TempDir
    Path data;

    /** Puts a bad block in the place of a file, whose content is moved to {@code sound}. */
    private Path spoil(StoreKind kind, String namePattern) throws IOException {
        try (DrivenStore store = new DrivenStore(data, kind)) {
            store.put("row", "1", true);
        }
        Path file = Folders.list(data.resolve(kind.label()).resolve("current")).stream()
                .filter(path -> path.getFileName().toString().matches(namePattern))
                .toList()
                .getLast();
        Files.move(file, data.resolve("sound"));
        return Files.createSymbolicLink(file, BAD_BLOCK);
    }

    @ParameterizedTest
    @CsvSource({"TABLES, MANIFEST-.*", "TABLES, SYNCED", "LOG, .*\\.log"})
    void aFileThatStaysUnreadableIsDamage(StoreKind kind, String name) throws IOException {
        spoil(kind, name);
        try (DrivenStore store = new DrivenStore(data, kind)) {
            store.awaitFault();
            store.store.reopen(() -> {});
            store.runUntil(() -> store.faults.size() == 2);
            assertThat(store.faults.getLast()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    @Test
    void aReadErrorThatPassesCostsNoData() throws IOException {
        Path file = spoil(StoreKind.TABLES, "MANIFEST-.*");
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            assertThat(tables.awaitFault()).isEqualTo(Store.Fault.WRITE_FAILED);
            Files.delete(file);
            Files.move(data.resolve("sound"), file);
            tables.awaitDone(tables.store::reopen);
            assertThat(tables.get("row")).contains("1");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "Undefined, Datei oder Verzeichnis nicht gefunden, CORRUPT",
        "NoSpace, /data/No such file/1.sst: Kein Speicherplatz, WRITE_FAILED",
        "None, /data/does not exist/1.sst: Zu viele offene Dateien, WRITE_FAILED"
    })
    void theWordsOfAnErrorDecideNothing(Status.SubCode subCode, String words, Store.Fault fault) {
        RocksDBException error = new RocksDBException(words, new Status(Status.Code.IOError, subCode, words));
        assertThat(DamageException.faultOf(DamageException.from(error))).isEqualTo(fault);
    }
}

package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.twinlog.ports.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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

    /** A link to itself fails every look-up, as a lost path to the disk does. */
    @ParameterizedTest
    @EnumSource(StoreKind.class)
    void aDatabaseThatCannotBeLookedUpIsNotReplacedByAnEmptyOne(StoreKind kind) throws IOException {
        try (DrivenStore store = new DrivenStore(data, kind)) {
            store.put("row", "1", true);
        }
        Path current = data.resolve(kind.label()).resolve("current");
        Files.move(current, data.resolve("sound"));
        Files.createSymbolicLink(current, current);
        try (DrivenStore store = new DrivenStore(data, kind)) {
            List<Store.Page> pages = new ArrayList<>();
            store.store.scan(new byte[0], new byte[] {-1}, 1, 1, pages::add);
            store.runUntil(() -> !pages.isEmpty() || !store.faults.isEmpty());
            assertThat(store.faults).containsExactly(Store.Fault.WRITE_FAILED);
            Files.delete(current);
            Files.move(data.resolve("sound"), current);
            store.awaitDone(store.store::reopen);
            assertThat(store.get("row")).contains("1");
        }
    }

    @Test
    void aFailedLookUpIsNotAbsence() throws IOException {
        Path loop = Files.createSymbolicLink(data.resolve("loop"), data.resolve("loop"));
        assertThatIOException().isThrownBy(() -> Folders.exists(loop.resolve("file")));
        assertThat(Folders.exists(data.resolve("absent/file"))).isFalse();
    }

    /** The system opens this folder of a process that has ended and is not yet reaped, and then fails to list it. */
    @Test
    void aListingThatFailsHalfWayIsAnOrdinaryFailureOfTheDisk() throws IOException {
        Process parent = new ProcessBuilder("sh", "-c", "sleep 600 & echo $!; exec cat").start();
        try {
            long child = Long.parseLong(parent.inputReader().readLine());
            // The shell would reap its child, and cat does not.
            parent.getOutputStream().write('\n');
            parent.getOutputStream().flush();
            assertThat(parent.inputReader().readLine()).isEmpty();
            ProcessHandle.of(child).orElseThrow().destroyForcibly();
            while (!Files.readString(Path.of("/proc/" + child + "/stat")).contains(") Z ")) {
                Thread.onSpinWait();
            }
            assertThatIOException().isThrownBy(() -> Folders.list(Path.of("/proc/" + child + "/net")));
        } finally {
            parent.destroyForcibly();
        }
    }
}

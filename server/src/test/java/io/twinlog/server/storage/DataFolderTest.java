package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @TempDir
    Path data;

    private void start(String name, String... seats) throws IOException {
        try (DataFolder folder = DataFolder.lock(data)) {
            folder.claimFor(name, List.of(seats));
        }
    }

    private List<String> content() throws IOException {
        List<String> content = new ArrayList<>();
        for (Path file : Folders.list(data)) {
            content.add(file + " " + Files.getLastModifiedTime(file) + " " + Files.size(file));
        }
        return content;
    }

    private void assertRefusedUntouched(String why, String name, String... seats) throws IOException {
        List<String> before = content();
        assertThatThrownBy(() -> start(name, seats)).hasMessageContaining(why);
        assertThat(content()).isEqualTo(before);
    }

    @Test
    void onlyOneThatBeganEmptyIsKnownToInheritNothing() throws IOException {
        try (DataFolder folder = DataFolder.lock(data.resolve("new"))) {
            folder.claimFor("n1", List.of("n1=a:1"));
            Files.createDirectory(folder.path().resolve(StoreKind.LOG.label()));
            folder.claimFor("n1", List.of("n1=a:1"));
            assertThat(folder.mayBeInherited()).isFalse();
            folder.endRestore();
            folder.claimFor("n1", List.of("n1=a:1"));
            assertThat(folder.mayBeInherited()).as("after a restore").isTrue();
        }
        try (DataFolder folder = DataFolder.lock(data.resolve("old"))) {
            Files.write(folder.path().resolve("seat"), List.of("n1", "n1=a:1"));
            folder.claimFor("n1", List.of("n1=a:1"));
            assertThat(folder.mayBeInherited()).isTrue();
        }
    }

    @Test
    void aNewOneIsItsOwnersAlone() throws IOException {
        try (DataFolder folder = DataFolder.lock(data.resolve("new"))) {
            assertThat(Files.getPosixFilePermissions(folder.path()))
                    .isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }

    @Test
    void oneThatOthersCouldReadIsClosedToThem() throws IOException {
        start("n1", "n1=a:1");
        List<Path> folders = List.of(
                data, Files.createDirectory(data.resolve("tables")), Files.createDirectory(data.resolve("log")));
        for (Path folder : folders) {
            Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
        }
        start("n1", "n1=a:1");
        for (Path folder : folders) {
            assertThat(Files.getPosixFilePermissions(folder)).isEqualTo(PosixFilePermissions.fromString("rwx------"));
        }
    }

    /** Up to release 0.5, every command refuses a folder with any mark but that of format 1. */
    @Test
    void oneWithARedoLogHasAMarkThatOlderReleasesRefuse() throws IOException {
        start("n1", "n1=a:1");
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.awaitDone(done -> log.store.write(new WriteBatch(), true, done));
            assertThat(formatMarks()).containsExactly("twinlog-format-1");

            log.store.useRedoLog();
            log.awaitDone(done -> log.store.write(new WriteBatch(), true, done));
            assertThat(formatMarks()).containsExactlyInAnyOrder("twinlog-format-1", "twinlog-format-1-redo");
        }
        start("n1", "n1=a:1");
    }

    private List<String> formatMarks() throws IOException {
        return DataFolder.contents(data).stream()
                .filter(name -> name.startsWith("twinlog-format-"))
                .toList();
    }

    @Test
    void oneInUseIsRefused() throws IOException {
        try (DataFolder _ = DataFolder.lock(data)) {
            assertRefusedUntouched("in use", "n1", "n1=a:1");
        }
        start("n1", "n1=a:1");
    }

    @Test
    void anotherSeatsOrAnotherClustersIsRefused() throws IOException {
        start("n1", "n1=a:1", "n2=b:1");
        assertRefusedUntouched("belongs to the seat \"n1\"", "n2", "n1=a:1", "n2=b:1");
        assertRefusedUntouched("belongs to another cluster", "n1", "n1=x:1", "n2=y:1");
    }

    @Test
    void theSeatsMayChangeAFewAtATime() throws IOException {
        start("n1", "n1=a:1", "n2=b:1");
        start("n1", "n1=x:1", "n2=b:1");
        start("n1", "n1=x:1", "n3=z:1");
        assertRefusedUntouched("another cluster", "n1", "n1=a:1", "n2=b:1");
    }

    @Test
    void aNewerFormatIsRefused() throws IOException {
        Files.createFile(data.resolve("twinlog-format-2"));
        assertRefusedUntouched("newer format", "n1", "n1=a:1");
    }

    @Test
    void aFolderOfOtherFilesIsRefusedButANewFileSystemIsNot() throws IOException {
        Files.createDirectory(data.resolve("lost+found"));
        Path other = Files.createFile(data.resolve("notes.txt"));
        assertRefusedUntouched("notes.txt", "n1", "n1=a:1");
        Files.delete(other);
        start("n1", "n1=a:1");
    }
}

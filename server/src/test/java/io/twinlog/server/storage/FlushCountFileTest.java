package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlushCountFileTest {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");
    private static final byte[] COUNT = {1, 2, 3};

    @TempDir
    Path data;

    private Path place;

    @BeforeEach
    void makePlace() throws IOException {
        assumeTrue(Files.isWritable(SHARED_MEMORY));
        place = Files.createTempDirectory(SHARED_MEMORY, "twinlog-test-");
    }

    @AfterEach
    void removePlace() throws IOException {
        if (place != null) {
            Folders.delete(place);
        }
    }

    @Test
    void outlivesItsProcessAndBelongsToOneFolderAndSeat() throws IOException {
        write(List.of(place));
        assertThat(read(List.of(place), data, "n1")).isEqualTo(COUNT);
        assertThat(read(List.of(place), data, "n2")).isEmpty();
        assertThat(read(List.of(place), Files.createDirectory(data.resolve("copy")), "n1"))
                .isEmpty();
    }

    @Test
    void isShownToTheMachinesOtherFolders() throws IOException {
        write(List.of(place));
        try (FlushCountFile moved =
                FlushCountFile.open(List.of(place), Files.createDirectory(data.resolve("copy")), "n1")) {
            assertThat(moved.ofOtherFolders()).containsExactly(COUNT);
        }
    }

    @Test
    void isShownOnlyToEarlierFoldersOnceItsOwnIsGone() throws IOException {
        Path earlier = Files.createDirectory(data.resolve("earlier"));
        Path gone = Files.createDirectory(data.resolve("gone"));
        read(List.of(place), earlier, "n1");
        try (FlushCountFile flushCounter = FlushCountFile.open(List.of(place), gone, "n1")) {
            flushCounter.write(COUNT);
        }
        Files.delete(gone);

        try (FlushCountFile fresh = FlushCountFile.open(List.of(place), data, "n1");
                FlushCountFile returning = FlushCountFile.open(List.of(place), earlier, "n1")) {
            assertThat(fresh.ofOtherFolders()).doesNotContain(COUNT);
            assertThat(returning.ofOtherFolders()).contains(COUNT);
        }
    }

    @Test
    void turnsToTheNextPlace() throws IOException {
        write(List.of(place.resolve("missing"), place));
        assertThat(read(List.of(place), data, "n1")).isEqualTo(COUNT);
    }

    @Test
    void isNeverKeptWhereASnapshotCouldBringItBack() throws IOException {
        assumeFalse(Files.getFileStore(data).type().equals("tmpfs"));
        write(List.of(data));
        assertThat(Folders.list(data)).isEmpty();
    }

    @Test
    void isNotBelievedInAFolderThatOthersCanWriteTo() throws IOException {
        write(List.of(place));
        Files.setPosixFilePermissions(Folders.list(place).getFirst(), PosixFilePermissions.fromString("rwxrwxrwx"));
        assertThat(read(List.of(place), data, "n1")).isEmpty();
    }

    @Test
    void isNotBelievedBehindALink() throws IOException {
        write(List.of(place));
        Path folder = Folders.list(place).getFirst();
        Files.createSymbolicLink(folder, Files.move(folder, place.resolve("elsewhere")));
        assertThat(read(List.of(place), data, "n1")).isEmpty();
    }

    @Test
    void isRemovedOnceItsFolderIsGoneAndItHasLongBeenUnused() throws IOException {
        write(List.of(place));
        Path counts = Folders.list(place).getFirst();
        Path gone = Files.createDirectory(data.resolve("gone"));
        read(List.of(place), gone, "n1");
        Files.delete(gone);
        assertThat(read(List.of(place), data, "n1")).isEqualTo(COUNT);
        assertThat(Folders.list(counts)).hasSize(4);

        for (Path file : Folders.list(counts)) {
            if (!Files.isSymbolicLink(file)) {
                Files.setLastModifiedTime(file, FileTime.fromMillis(1000));
            }
        }
        assertThat(read(List.of(place), data, "n1")).isEqualTo(COUNT);
        assertThat(Folders.list(counts)).hasSize(2);
    }

    private void write(List<Path> places) throws IOException {
        try (FlushCountFile flushCounter = FlushCountFile.open(places, data, "n1")) {
            flushCounter.write(COUNT);
            assertThat(flushCounter.read()).isEqualTo(COUNT);
        }
    }

    private static byte[] read(List<Path> places, Path folder, String seat) throws IOException {
        try (FlushCountFile flushCounter = FlushCountFile.open(places, folder, seat)) {
            return flushCounter.read();
        }
    }
}

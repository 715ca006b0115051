package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.server.security.Credential;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreTest {
    private static final String LINE_OF_THE_OLD_COMMAND = "twinlog-backup 2, feature level 5\n";

    @TempDir
    Path folder;

    private List<byte[]> parts;
    private Path backup;
    private Path data;

    @BeforeEach
    void makeBackup() throws IOException {
        try (DrivenStore source = new DrivenStore(folder.resolve("source"), StoreKind.TABLES)) {
            source.put("row", "value", false);
            parts = source.checkpointParts();
        }
        backup = folder.resolve("backup");
        data = folder.resolve("data");
        write(backup, parts);
    }

    private static void write(Path file, List<byte[]> parts) throws IOException {
        BackupFile.write(file, FeatureLevel.LOWEST, number -> number < parts.size() ? parts.get(number) : new byte[0]);
    }

    private void restore(Path file) throws IOException {
        Restore.from(() -> file, data, 0, _ -> {});
    }

    private void startNode() throws IOException {
        try (DataFolder locked = DataFolder.lock(data)) {
            locked.claimFor("n1", List.of("n1=a:1"));
        }
    }

    @Test
    void fillsAnEmptyFolderAndNoOther() throws IOException {
        restore(backup);
        assertThatThrownBy(() -> restore(backup)).hasMessageContaining("restore into an empty folder");
        startNode();
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(tables.get("row")).contains("value");
            assertThat(log.get("\0r")).contains(Character.toString(FeatureLevel.RELEASE_0_7));
        }
    }

    /** Founders compare the cluster that their tables came from, and release 0.4 holds no credentials. */
    @Test
    void tablesWhoseCredentialsAreHeldDoNotPassForTheBackupsOwn() throws IOException {
        Schema schema = new Schema(1, 101, List.of(new Table(100, Credential.TABLE, List.of())));
        Path secured = folder.resolve("secured");
        try (DrivenStore source = new DrivenStore(folder.resolve("secured-source"), StoreKind.TABLES)) {
            source.write(
                    new WriteBatch()
                            .put(new byte[] {StoreKeys.ENGINE, 's'}, schema.encode())
                            .put(RestoreMark.headerKey(), DrivenStore.bytes("cluster1, and the rest")),
                    true);
            write(secured, source.checkpointParts());
        }
        assertThat(Restore.from(() -> secured, data, 0, _ -> {})).isTrue();
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            String header = tables.get(new String(RestoreMark.headerKey(), StandardCharsets.UTF_8))
                    .orElseThrow();
            assertThat(header).doesNotStartWith("cluster1").endsWith(", and the rest");
        }
    }

    @Test
    void theFolderIsMarkedWithTheLevelOfTheBackup() throws IOException {
        Path newest = folder.resolve("newest");
        BackupFile.write(
                newest, FeatureLevel.HIGHEST, number -> number < parts.size() ? parts.get(number) : new byte[0]);
        assertRestoresAt(FeatureLevel.HIGHEST, newest);
        assertThat(DataFolder.contents(data))
                .as("the marks that earlier releases refuse")
                .contains("twinlog-format-1-families", "twinlog-format-1-level-8");
    }

    private void assertRestoresAt(int level, Path file) throws IOException {
        restore(file);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.get("\0r")).as("the restored level").contains(Character.toString(level));
        }
    }

    @Test
    void noFlippedBitInTheFirstLineGivesAnotherLevel() throws IOException {
        for (int level = FeatureLevel.LOWEST; level <= FeatureLevel.HIGHEST; level++) {
            Path file = folder.resolve("level-" + level);
            BackupFile.write(file, level, number -> number < parts.size() ? parts.get(number) : new byte[0]);
            byte[] sound = Files.readAllBytes(file);
            int lineBytes = new String(sound, StandardCharsets.ISO_8859_1).indexOf('\n') + 1;
            for (int bit = 0; bit < 8 * lineBytes; bit++) {
                byte[] copy = sound.clone();
                copy[bit / 8] ^= (byte) (1 << (bit % 8));
                Files.write(file, copy);
                // One flip gives the very file that release 0.5 writes if the level rises during its backup.
                if (!new String(copy, StandardCharsets.ISO_8859_1).startsWith(LINE_OF_THE_OLD_COMMAND)) {
                    assertThatThrownBy(() -> BackupFile.positionOf(file))
                            .hasMessageContaining("is not a Twinlog backup");
                }
            }
        }
    }

    @Test
    void anyChangeOrCutIsFoundAndNoNodeStartsOnTheRemains() throws IOException {
        byte[] sound = Files.readAllBytes(backup);
        Path damaged = folder.resolve("damaged");
        Random random = new Random(1);
        for (int i = 0; i < 60; i++) {
            byte[] copy = sound.clone();
            copy[i < 30 ? i : random.nextInt(copy.length)] ^= (byte) (1 << random.nextInt(8));
            Files.write(damaged, copy);
            assertThatThrownBy(() -> restore(damaged)).isInstanceOf(IOException.class);
        }
        int lastPart = Integer.BYTES + parts.getLast().length;
        for (int cut : new int[] {1, lastPart, sound.length - 17}) {
            Files.write(damaged, Arrays.copyOf(sound, sound.length - cut));
            assertThatThrownBy(() -> restore(damaged)).hasMessageContaining("cut short");
        }
        assertThatThrownBy(this::startNode).hasMessageContaining("did not finish");
        restore(backup);
        startNode();
    }

    @Test
    void aBackupThatEndsEarlyLeavesNoFile() throws IOException {
        List<Path> before = Folders.list(folder);
        assertThatThrownBy(() -> write(folder.resolve("short"), parts.subList(0, 1)))
                .hasMessageContaining("cut short");
        assertThat(Folders.list(folder)).isEqualTo(before);
    }

    @Test
    void aBackupThatOverlapsAnotherToTheSameFileLeavesItWhole() throws IOException {
        Path shared = folder.resolve("shared");
        BackupFile.write(shared, FeatureLevel.LOWEST, number -> {
            if (number == 1) {
                assertThatThrownBy(() -> write(shared, parts.subList(0, 1))).hasMessageContaining("cut short");
            }
            return number < parts.size() ? parts.get(number) : new byte[0];
        });
        restore(shared);
    }

    @Test
    void aBackupNeverReplacesOneThatWasFinishedMeanwhile() throws IOException {
        List<Path> before = Folders.list(folder);
        assertThatThrownBy(() -> write(backup, parts)).hasMessageContaining("exists already");
        assertThat(Folders.list(folder)).isEqualTo(before);
    }

    @Test
    void aBackupDeletesTheDraftOfOneThatWasKilled() throws IOException {
        Path left = Files.createDirectory(folder.resolve("killed.partial1"));
        Files.createFile(left.resolve(DraftFolder.LOCK));
        BackupFile.write(
                folder.resolve("next"),
                FeatureLevel.HIGHEST,
                number -> number < parts.size() ? parts.get(number) : new byte[0]);
        assertThat(Folders.list(folder)).noneMatch(path -> path.toString().contains(".partial"));
    }

    @Test
    void onlyItsOwnerMayReadABackup() throws IOException {
        assertThat(Files.getPosixFilePermissions(backup)).isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void aPipeOrDeviceIsRefusedAsSuch() {
        assertThatThrownBy(() -> restore(Path.of("/dev/null"))).hasMessageContaining("is not a plain file");
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevel.RELEASE_0_5, FeatureLevel.RELEASE_0_6})
    void aFirstLineWithoutAChecksumHasNoSayInTheLevel(int named) throws IOException {
        assertRestoresAt(FeatureLevel.RELEASE_0_7, withFirstLine("twinlog-backup 2, feature level " + named + "\n"));
    }

    @Test
    void norInABackupWhoseNodeNamedItsLevel() throws IOException {
        assertRestoresAt(FeatureLevel.RELEASE_0_7, servedAt(FeatureLevel.RELEASE_0_5, FeatureLevel.RELEASE_0_5));
    }

    private Path withFirstLine(String line) throws IOException {
        String text = Files.readString(backup, StandardCharsets.ISO_8859_1);
        return Files.writeString(backup, line + text.substring(text.indexOf('\n') + 1), StandardCharsets.ISO_8859_1);
    }

    @Test
    void aBackupByTheLastReleasesCommandKeepsItsNodesLevel() throws IOException {
        assertRestoresAt(FeatureLevel.RELEASE_0_8, servedAt(FeatureLevel.RELEASE_0_8, FeatureLevel.RELEASE_0_7));
    }

    private Path servedAt(int level, int levelInFirstLine) throws IOException {
        Path file = folder.resolve("served");
        try (DrivenStore source = new DrivenStore(folder.resolve("source"), StoreKind.TABLES)) {
            Store.Checkpoint made =
                    source.await(done -> source.store.checkpointForBackup(true, level, 0, done, Assertions::fail));
            BackupFile.write(file, levelInFirstLine, number -> source.await(done -> made.read(number, done)));
        }
        return file;
    }

    @Test
    void aStoreThatRefusesWritesGivesABackupThatHasThem() throws IOException {
        Path file = folder.resolve("of-rows");
        String large = "x".repeat(3 * CheckpointPart.CONTENT_BYTES);
        try (DrivenStore full = new DrivenStore(folder.resolve("full"), StoreKind.TABLES)) {
            full.put("row1", large, true);
            full.put("row2", "unflushed", false);
            full.put("row3", "deleted", false);
            full.store.install().write(new byte[8], () -> {});
            var _ = full.awaitFault();
            full.store.write(
                    new WriteBatch()
                            .delete(DrivenStore.bytes("row3"))
                            .put(DrivenStore.bytes("row4"), DrivenStore.bytes("refused")),
                    false,
                    () -> {});
            assertThat(full.get("row4")).isEmpty();
            Store.Checkpoint rows = full.await(done -> full.store.rowsForBackup(0, done));
            BackupFile.writeFromRows(file, FeatureLevel.HIGHEST, number -> full.await(done -> rows.read(number, done)));
        }
        restore(file);
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            assertThat(List.of("row1", "row2", "row3", "row4"))
                    .map(key -> tables.get(key).orElse(""))
                    .containsExactly(large, "unflushed", "", "refused");
        }
    }
}

package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The entries of the log's large writes lie in files of their own, and no user of the store can tell. */
class LargeValuesTest {
    private static final int LARGE = 200_000;
    private static final byte[] END = {2};

    @TempDir
    Path data;

    private final Random random = new Random(1);

    /** The hash of each entry that the log should have. */
    private final NavigableMap<Long, Integer> entries = new TreeMap<>();

    private long lastIndex;

    private DrivenStore open() throws IOException {
        DataFolder.markFamilies(data);
        DrivenStore log = new DrivenStore(data, StoreKind.LOG);
        log.store.useRedoLog();
        return log;
    }

    private static byte[] keyOf(long index) {
        return new ByteSink().writeByte(1).writeLong(index).toByteArray();
    }

    private WriteBatch add(WriteBatch batch, byte[] entry) {
        entries.put(++lastIndex, Arrays.hashCode(entry));
        return batch.put(keyOf(lastIndex), entry);
    }

    private WriteBatch add(WriteBatch batch, int length) {
        byte[] entry = new byte[length];
        random.nextBytes(entry);
        return add(batch, entry);
    }

    private void append(DrivenStore log, int count) {
        for (int i = 0; i < count; i++) {
            log.write(add(new WriteBatch(), LARGE), true);
        }
    }

    private void cutThrough(DrivenStore log, long index) {
        entries.headMap(index, true).clear();
        log.write(new WriteBatch().deleteRange(keyOf(0), keyOf(index + 1)), false);
    }

    private WriteBatch dropAfter(long index) {
        entries.tailMap(index, false).clear();
        lastIndex = index;
        return new WriteBatch().deleteRange(keyOf(index + 1), END);
    }

    private void assertHasItsEntries(DrivenStore log) {
        Store.Page page = log.await(done -> log.store.scan(keyOf(0), END, 100_000, Integer.MAX_VALUE, done));
        assertAreTheEntries(page.rows());
    }

    private void assertAreTheEntries(List<StoredRow> rows) {
        assertThat(rows.stream().map(row -> Arrays.hashCode(row.value())).toList())
                .isEqualTo(List.copyOf(entries.values()));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aLogKeepsItsEntriesThroughCutsReplacedTailsScrubsAndRestarts(int seed) throws IOException {
        random.setSeed(seed);
        for (int life = 0; life < 4; life++) {
            try (DrivenStore log = open()) {
                assertHasItsEntries(log);
                for (int step = 0; step < 150; step++) {
                    int kind = random.nextInt(50);
                    long some = lastIndex - random.nextInt(entries.size() + 1);
                    if (kind == 0) {
                        cutThrough(log, some);
                    } else if (kind == 1) {
                        assertThat(log.<Boolean>await(log.store::scrub)).isTrue();
                    } else {
                        WriteBatch batch = kind < 5 ? dropAfter(Math.max(some, lastIndex - 20)) : new WriteBatch();
                        random.ints(1 + random.nextInt(3), 0, random.nextBoolean() ? 2 * LARGE : 2000)
                                .forEach(length -> add(batch, length));
                        log.write(batch, true);
                    }
                }
                assertHasItsEntries(log);
            }
        }
    }

    @Test
    void entriesAreWrittenOnceAndGoWhenTheyAreCut() throws IOException {
        try (DrivenStore log = open()) {
            append(log, 300);
            assertThat(bytesOf(files(""))).isBetween(300L * LARGE, 301L * LARGE + RedoLog.FILE_BYTES);
            assertThat(bytesOf(files(".values"))).isEqualTo(300L * LARGE);
            cutThrough(log, 290);
            assertHasItsEntries(log);
        }
        assertThat(files(".values")).hasSize(1);
    }

    @Test
    void aFolderThatTheLastReleaseMayOpenHasNoSuchFiles() throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            append(log, 3);
        }
        assertThat(files(".values")).isEmpty();
    }

    @Test
    void aPageCountsTheSizeOfTheEntriesThemselves() throws IOException {
        try (DrivenStore log = open()) {
            append(log, 5);
            Store.Page page = log.await(done -> log.store.scan(keyOf(0), END, 100, LARGE + LARGE / 2, done));

            assertThat(page.rows()).hasSize(2);
            assertThat(page.more()).isTrue();
        }
    }

    @Test
    void aScrubLeavesNothingOfWhatWasCutOrReplacedBeforeTheCut() throws IOException {
        byte[] secret = DrivenStore.bytes("secret".repeat(LARGE / 4));
        try (DrivenStore log = open()) {
            log.write(add(add(add(new WriteBatch(), secret), secret), secret), true);
            log.write(add(dropAfter(1), LARGE), true);
            append(log, 3);
            cutThrough(log, 2);

            assertThat(log.<Boolean>await(log.store::scrub)).isTrue();

            assertHasItsEntries(log);
            for (Path file : files("")) {
                assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains("secret"))
                        .as("%s has it", file)
                        .isFalse();
            }
        }
    }

    @Test
    void whatAPowerCutLeavesOfAnUnfinishedWriteDoesNoHarm() throws IOException {
        try (DrivenStore log = open()) {
            append(log, 3);
        }
        Files.write(files(".values").getFirst(), new byte[777], StandardOpenOption.APPEND);
        Files.write(data.resolve("log/current/2.values"), new byte[777]);

        try (DrivenStore log = open()) {
            append(log, 3);
            assertHasItsEntries(log);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"changed", "short", "missing"})
    void damageToAConfirmedEntryIsReported(String harm) throws IOException {
        try (DrivenStore log = open()) {
            append(log, 3);
        }
        Path file = files(".values").getFirst();
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1]++;
        Files.write(file, harm.equals("short") ? Arrays.copyOf(bytes, bytes.length - 1) : bytes);
        if (harm.equals("missing")) {
            Files.delete(file);
        }

        try (DrivenStore log = open()) {
            log.store.get(List.of(keyOf(3)), _ -> {});
            assertThat(log.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    @Test
    void aRecoveryReadsEntriesWhoseReferencesAreOnlyInTheRedoLog() throws IOException {
        try (DrivenStore log = open()) {
            log.write(add(new WriteBatch(), 10), true);
            Path unsynced = files(".log").getLast();
            byte[] synced = Files.readAllBytes(unsynced);
            append(log, 3);
            Files.write(unsynced, synced);
        }
        try (Database log = Database.openToRead(data.resolve("log/current"), StoreKind.LOG, 16 << 20)) {
            assertThat(log.scan(keyOf(0), END, 10, Integer.MAX_VALUE, null).rows())
                    .hasSize(1);
            assertAreTheEntries(new RedoneRows(log).scan(keyOf(0), END, 10));
        }
        try (DrivenStore log = open()) {
            assertHasItsEntries(log);
        }
    }

    @Test
    void aCopyThatIsKeptOutlastsTheCutOfItsEntries() throws IOException {
        try (DrivenStore log = open()) {
            append(log, 3);
            log.awaitDone(log.store::keepCopy);
            log.write(new WriteBatch().deleteRange(keyOf(0), END), true);
        }
        assertThat(files(".values")).isEmpty();
        try (Database kept = Database.open(data.resolve("log/kept"), StoreKind.LOG, 16 << 20)) {
            assertAreTheEntries(
                    kept.scan(keyOf(0), END, 10, Integer.MAX_VALUE, null).rows());
        }
    }

    private List<Path> files(String suffix) throws IOException {
        return Folders.list(data.resolve("log/current")).stream()
                .filter(file -> file.toString().endsWith(suffix))
                .toList();
    }

    private static long bytesOf(List<Path> files) {
        return files.stream().mapToLong(file -> file.toFile().length()).sum();
    }
}

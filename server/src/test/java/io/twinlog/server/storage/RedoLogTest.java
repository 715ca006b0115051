package io.twinlog.server.storage;

import static io.twinlog.server.storage.RedoLog.SECTOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power cut is played by taking back any part of what was not flushed. */
class RedoLogTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final byte[] FIRST = {};
    private static final byte[] END = {100};

    private final Random random = new Random(1);

    /** The hash of each key's value. */
    private final TreeMap<Byte, Integer> model = new TreeMap<>();

    @TempDir
    Path folder;

    private Path redo;
    private int syncedBytes;

    @BeforeEach
    void create() throws IOException {
        Database.create(folder, StoreKind.LOG, MEMORY_BYTES);
        redo = folder.resolve(RedoLog.FILE);
    }

    private Database open() throws IOException {
        Database log = Database.open(folder, StoreKind.LOG, MEMORY_BYTES);
        assertThat(rowsOf(log)).isEqualTo(model);
        log.useRedoLog();
        write(log, 100, true);
        syncedBytes = (int) Files.size(writeAheadFile());
        return log;
    }

    private Path writeAheadFile() throws IOException {
        return Folders.list(folder).stream()
                .filter(path -> path.toString().endsWith(".log"))
                .toList()
                .getLast();
    }

    private void write(Database log, int bytes, boolean sync) throws IOException {
        WriteBatch batch = new WriteBatch();
        byte from = (byte) random.nextInt(40);
        byte to = (byte) (from + 1 + random.nextInt(3));
        var _ = to == from + 1
                ? batch.delete(new byte[] {from})
                : batch.deleteRange(new byte[] {from}, new byte[] {to});
        model.subMap(from, to).clear();
        byte key = (byte) random.nextInt(40);
        byte[] value = new byte[bytes];
        random.nextBytes(value);
        model.put(key, Arrays.hashCode(value));
        log.write(List.of(batch.put(new byte[] {key}, value)), sync);
    }

    private void writeSome(Database log, int least) throws IOException {
        for (int left = least + random.nextInt(5); left > 0; left--) {
            write(log, random.nextInt(9000), random.nextBoolean());
        }
    }

    private static Map<Byte, Integer> rowsOf(Database log) throws IOException {
        return new RedoneRows(log)
                .scan(FIRST, END, 100).stream()
                        .collect(
                                Collectors.toMap((StoredRow row) -> row.key()[0], row -> Arrays.hashCode(row.value())));
    }

    private Map<Byte, Integer> readOnly() throws IOException {
        try (Database log = Database.openToRead(folder, StoreKind.LOG, MEMORY_BYTES)) {
            return rowsOf(log);
        }
    }

    private void loseUnsyncedWrites() throws IOException {
        byte[] bytes = Files.readAllBytes(writeAheadFile());
        int from = random.nextInt(syncedBytes, bytes.length + 1);
        Arrays.fill(bytes, from, Math.min(bytes.length, from + SECTOR), (byte) 0);
        Files.write(writeAheadFile(), Arrays.copyOf(bytes, random.nextBoolean() ? from : bytes.length));
    }

    @Test
    void aPowerCutKeepsAllButTheWriteThatItTears() throws IOException {
        int torn = 0;
        for (int round = 0; round < 40; round++) {
            Map<Byte, Integer> confirmed;
            byte[] before;
            try (Database log = open()) {
                writeSome(log, 0);
                confirmed = new TreeMap<>(model);
                before = Files.readAllBytes(redo);
                write(log, random.nextInt(9000), true);
            }
            byte[] after = Files.readAllBytes(redo);
            for (int at = 0; at < after.length; at += SECTOR) {
                if (random.nextInt(10) == 0) {
                    System.arraycopy(before, at, after, at, SECTOR);
                }
            }
            Files.write(redo, after);
            loseUnsyncedWrites();

            Map<Byte, Integer> found = readOnly();
            assertThat(found).isIn(confirmed, model);
            torn += found.equals(model) ? 0 : 1;
            model.clear();
            model.putAll(found);
        }
        assertThat(torn).isBetween(5, 35);
    }

    @Test
    void damageIsReportedOrCostsNothing() throws IOException {
        byte[] blank;
        int lastRecord;
        try (Database log = open()) {
            blank = Files.readAllBytes(redo);
            writeSome(log, 3);
            byte[] before = Files.readAllBytes(redo);
            write(log, 3000, true);
            lastRecord = Arrays.mismatch(before, Files.readAllBytes(redo));
        }
        Files.write(writeAheadFile(), Arrays.copyOf(Files.readAllBytes(writeAheadFile()), syncedBytes));
        byte[] sound = Files.readAllBytes(redo);
        int reported = 0;
        for (int round = 0; round < 100; round++) {
            byte[] bytes = sound.clone();
            int at = random.nextInt(random.nextBoolean() ? 0 : lastRecord, lastRecord + RedoLog.PAGE);
            int sector = at - at % SECTOR;
            int earlier = random.nextInt(lastRecord / SECTOR) * SECTOR;
            switch (round % 5) {
                case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
                case 1 -> Arrays.fill(bytes, sector, random.nextBoolean() ? sector + SECTOR : bytes.length, (byte) 0);
                case 2 -> bytes = Arrays.copyOf(bytes, sector);
                case 3 -> System.arraycopy(sound, earlier, bytes, sector, SECTOR);
                default -> System.arraycopy(blank, earlier, bytes, earlier, SECTOR);
            }
            Files.write(redo, bytes);
            try {
                assertThat(readOnly()).as("round %d", round).isEqualTo(model);
            } catch (DamageException seen) {
                reported++;
            }
        }
        assertThat(reported).isGreaterThan(50);
    }

    @Test
    void aMissingFileIsDamage() throws IOException {
        open().close();
        Files.delete(redo);
        assertThatThrownBy(this::readOnly).isInstanceOf(DamageException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aLargeWriteIsNotUndoneByEarlierSmallOnes(boolean sync) throws IOException {
        for (int round = 0; round < 3; round++) {
            try (Database log = open()) {
                writeSome(log, 3);
                log.write(List.of(new WriteBatch().put(FIRST, new byte[200_000]).deleteRange(FIRST, END)), sync);
                model.clear();
            }
        }
        assertThat(readOnly()).isEmpty();
    }

    @Test
    void recordsFromBeforeTheFileFilledAreNotReplayed() throws IOException {
        try (Database log = open()) {
            for (int i = 0; i < 100; i++) {
                write(log, 100_000, true);
            }
        }
        open().close();
    }

    @Test
    void aSmallWriteFlushesThisFileAndNotTheMark(@TempDir Path events) throws IOException {
        try (Database log = open();
                Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            write(log, 1000, true);
            recording.dump(events.resolve("flushes.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(events.resolve("flushes.jfr")))
                .extracting(flush -> String.valueOf(flush.getString("path")))
                .filteredOn(path -> path.startsWith(folder.toString()))
                .containsExactly(redo.toString());
    }
}

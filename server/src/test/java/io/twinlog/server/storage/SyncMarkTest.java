package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The mark never claims more than was synced, although the reclaimer writes from a thread of its own. */
class SyncMarkTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final int DROPS = 8;

    @TempDir
    Path folder;

    @BeforeEach
    void create() throws IOException {
        Database.create(folder, StoreKind.TABLES, MEMORY_BYTES);
    }

    private Database open() throws IOException {
        return Database.open(folder, StoreKind.TABLES, MEMORY_BYTES);
    }

    private static void dropTables(Database tables) throws IOException {
        WriteBatch drops = new WriteBatch();
        for (int table = 0; table < DROPS; table++) {
            drops.deleteRange(bytes("table" + table), bytes("table" + table + "~"));
        }
        tables.write(List.of(drops), true);
    }

    @Test
    void aStopAfterAnyFlushBesideTheReclaimerIsNoDamage() throws IOException {
        for (int round = 0; round < 10; round++) {
            try (Database tables = open()) {
                dropTables(tables);
                CompletableFuture<Void> reclaiming = CompletableFuture.runAsync(() -> {
                    try {
                        tables.reclaim();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                });
                do {
                    tables.write(List.of(new WriteBatch().put(bytes("row"), bytes("" + round))), true);
                } while (!reclaiming.isDone());
                reclaiming.join();
            }
        }
        try (Database tables = open()) {
            assertThat(tables.get(List.of(bytes("row")), 100).getFirst()).hasValue(bytes("9"));
        }
    }

    @Test
    void anOlderBuildsMarkMayCountTheReclaimersWritesButNoMore() throws IOException {
        try (Database tables = open()) {
            dropTables(tables);
        }
        long synced =
                ByteBuffer.wrap(Files.readAllBytes(folder.resolve("SYNCED"))).getLong();

        writeOldMark(synced + DROPS + 1);
        assertThatThrownBy(this::open).isInstanceOf(DamageException.class);
        writeOldMark(synced + DROPS);
        open().close();

        try (SyncMark mark = new SyncMark(folder)) {
            mark.advance(synced + 1);
        }
        assertThatThrownBy(this::open).isInstanceOf(DamageException.class);
    }

    @Test
    void aSectorThatAPowerCutLeftUnwrittenIsNoDamage(@TempDir Path log) throws IOException {
        changeLogBehindItsMark(log, (bytes, at) -> Arrays.fill(bytes, (at | 511) + 1, (at | 511) + 513, (byte) 0));
        try (Database opened = Database.open(log, StoreKind.LOG, MEMORY_BYTES)) {
            assertThat(opened.get(List.of(bytes("first")), 100).getFirst()).isPresent();
        }
    }

    @Test
    void aMarkWithABadBitIsDamage() throws IOException {
        try (Database tables = open()) {
            dropTables(tables);
        }
        byte[] mark = Files.readAllBytes(folder.resolve("SYNCED"));
        mark[3] ^= 1;
        Files.write(folder.resolve("SYNCED"), mark);
        assertThatThrownBy(this::open).isInstanceOf(DamageException.class);
    }

    @Test
    void aRecordThatFollowsAFlushShowsDamageThoughTheMarkWentBack(@TempDir Path log) throws IOException {
        Database.create(log, StoreKind.LOG, MEMORY_BYTES);
        try (Database database = Database.open(log, StoreKind.LOG, MEMORY_BYTES)) {
            database.write(List.of(new WriteBatch().put(bytes("first"), bytes("v"))), true);
            byte[] early = Files.readAllBytes(log.resolve("SYNCED"));
            database.write(List.of(new WriteBatch().put(bytes("second"), new byte[100_000])), true);
            database.write(List.of(new WriteBatch().put(bytes("third"), bytes("v"))), false);
            Files.write(log.resolve("SYNCED"), early);
        }
        changeLog(log, (bytes, second) -> bytes[second] ^= 1);
        assertThatThrownBy(() -> Database.open(log, StoreKind.LOG, MEMORY_BYTES))
                .isInstanceOf(DamageException.class);
    }

    @Test
    void aTornRowThatHoldsAnotherLogIsNoDamage(@TempDir Path other, @TempDir Path log) throws IOException {
        tearRowThatHoldsAnotherLog(other, log, 0);
        Database.open(log, StoreKind.LOG, MEMORY_BYTES).close();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void norIsItBehindAMarkOfRelease04(int bytesBefore, @TempDir Path other, @TempDir Path log) throws IOException {
        tearRowThatHoldsAnotherLog(other, log, bytesBefore);
        makeMarkUnreliable(log, true);
        assertThatCode(() -> Database.open(log, StoreKind.LOG, MEMORY_BYTES).close())
                .doesNotThrowAnyException();
    }

    private static void tearRowThatHoldsAnotherLog(Path other, Path log, int bytesBefore) throws IOException {
        changeLogBehindItsMark(other, (_, _) -> {});
        byte[] value = Files.readAllBytes(newestFile(other));
        Database.create(log, StoreKind.LOG, MEMORY_BYTES);
        try (Database database = Database.open(log, StoreKind.LOG, MEMORY_BYTES)) {
            database.write(List.of(new WriteBatch().put(bytes("confirmed"), bytes("v"))), true);
            database.write(
                    List.of(new WriteBatch()
                            .put(bytes("before"), new byte[bytesBefore])
                            .put(bytes("torn"), value)),
                    false);
        }
        byte[] whole = Files.readAllBytes(newestFile(log));
        Files.write(newestFile(log), Arrays.copyOf(whole, whole.length - 100));
    }

    /** The harms are in the key and the length of the last record but one, and in the value of the last. */
    @ParameterizedTest
    @CsvSource({"true, 0", "true, -16", "true, 3000", "false, 0", "false, -16", "false, 3000"})
    void withoutAMarkThatWasFlushedABadBitIsDamage(boolean markOfRelease04, int offset, @TempDir Path log)
            throws IOException {
        changeLogBehindItsMark(log, (bytes, second) -> bytes[second + offset] ^= 0x40);
        makeMarkUnreliable(log, markOfRelease04);
        assertThatThrownBy(() -> Database.open(log, StoreKind.LOG, MEMORY_BYTES))
                .isInstanceOf(DamageException.class);
    }

    /** Every bit of a record's checksum and length, alone and with a length that leads past the end of the file. */
    @Test
    void behindAMarkOfRelease04NoHarmToARecordsHeaderPassesForATear(@TempDir Path log) throws IOException {
        int[] header = new int[1];
        changeLogBehindItsMark(log, (_, second) -> header[0] = second - 21);
        byte[] sound = Files.readAllBytes(newestFile(log));
        for (int bit = 0; bit < 6 * Byte.SIZE; bit++) {
            byte[] harmed = sound.clone();
            harmed[header[0] + bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            harmed[header[0] + 5] |= 0x20;
            Files.write(newestFile(log), harmed);
            assertThatThrownBy(() -> WriteAheadFile.checkAll(log, WriteAheadFile.sealOf(log), false, 2))
                    .as("bit " + bit)
                    .isInstanceOf(DamageException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void withoutAMarkThatWasFlushedWhatAPowerCutLeavesIsStillNoDamage(boolean cutShort, @TempDir Path log)
            throws IOException {
        changeLogBehindItsMark(log, (bytes, _) -> Arrays.fill(bytes, 1024, cutShort ? 1024 : 1536, (byte) 0));
        if (cutShort) {
            Files.write(newestFile(log), Arrays.copyOf(Files.readAllBytes(newestFile(log)), 3000));
        }
        makeMarkUnreliable(log, true);
        Database.open(log, StoreKind.LOG, MEMORY_BYTES).close();
    }

    @Test
    void behindAMarkOfRelease04ZerosAreATornTail(@TempDir Path log) throws IOException {
        changeLogBehindItsMark(log, (bytes, second) -> Arrays.fill(bytes, second, bytes.length, (byte) 0));
        makeMarkUnreliable(log, true);
        assertThatCode(() -> Database.open(log, StoreKind.LOG, MEMORY_BYTES).close())
                .doesNotThrowAnyException();
    }

    private static void makeMarkUnreliable(Path log, boolean asOfRelease04) throws IOException {
        byte[] mark = Files.readAllBytes(log.resolve("SYNCED"));
        mark[2 * Long.BYTES] = 1;
        Files.write(log.resolve("SYNCED"), asOfRelease04 ? mark : new byte[0]);
    }

    private static void changeLogBehindItsMark(Path log, ObjIntConsumer<byte[]> change) throws IOException {
        Database.create(log, StoreKind.LOG, MEMORY_BYTES);
        try (Database database = Database.open(log, StoreKind.LOG, MEMORY_BYTES)) {
            database.write(List.of(new WriteBatch().put(bytes("first"), bytes("v"))), true);
            database.write(List.of(new WriteBatch().put(bytes("between"), bytes("v"))), false);
            for (String key : List.of("second", "third")) {
                database.write(List.of(new WriteBatch().put(bytes(key), bytes("v".repeat(2000)))), false);
            }
        }
        changeLog(log, change);
    }

    private static Path newestFile(Path log) throws IOException {
        return Folders.list(log).stream()
                .filter(path -> path.toString().endsWith(".log"))
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }

    private static void changeLog(Path log, ObjIntConsumer<byte[]> change) throws IOException {
        Path file = newestFile(log);
        byte[] content = Files.readAllBytes(file);
        change.accept(content, new String(content, StandardCharsets.ISO_8859_1).indexOf("second"));
        Files.write(file, content);
    }

    @Test
    void theMarkIsFlushedBeforeAWriteIsConfirmed(@TempDir Path events) throws IOException {
        try (Database tables = open();
                Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            tables.write(List.of(new WriteBatch().put(bytes("row"), bytes("v"))), true);
            recording.dump(events.resolve("flushes.jfr"));
        }
        assertThat(RecordingFile.readAllEvents(events.resolve("flushes.jfr")))
                .anyMatch(flush -> folder.resolve("SYNCED").toString().equals(flush.getString("path")));
    }

    private void writeOldMark(long sequence) throws IOException {
        Files.write(
                folder.resolve("SYNCED"),
                ByteBuffer.allocate(16).putLong(sequence).putLong(~sequence).array());
    }
}

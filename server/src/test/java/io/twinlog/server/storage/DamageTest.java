package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

class DamageTest {
    @TempDir
    Path data;

    private long syncedBytes;

    private Path file(StoreKind kind, String suffix) throws IOException {
        return Folders.list(data.resolve(kind.label()).resolve("current")).stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList()
                .getLast();
    }

    private static void flip(Path file, long offset) throws IOException {
        byte[] content = Files.readAllBytes(file);
        content[(int) offset] ^= 0x40;
        Files.write(file, content);
    }

    /** Ten synced entries, then two that are not. */
    private Path writeLog() throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            IntStream.range(0, 10).forEach(i -> log.put("entry" + i, "x".repeat(100), true));
            syncedBytes = Files.size(file(StoreKind.LOG, ".log"));
            log.put("tail1", "x".repeat(100), false);
            log.put("tail2", "x".repeat(100), false);
        }
        return file(StoreKind.LOG, ".log");
    }

    private void assertLogHasOnlyWhatWasSynced() throws IOException {
        for (int start = 0; start < 2; start++) {
            try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
                assertThat(log.scan("", "z", 100, 1 << 20).rows()).hasSize(10);
            }
        }
    }

    @Test
    void aCopyHasTheContentIdOfItsSourceUntilItIsSetAside(@TempDir Path first, @TempDir Path second)
            throws IOException {
        try (DrivenStore source = new DrivenStore(first, StoreKind.TABLES);
                DrivenStore copy = new DrivenStore(second, StoreKind.TABLES)) {
            String id = source.await(source.store::contentId);
            assertThat(copy.<String>await(copy.store::contentId)).isNotEqualTo(id);

            Store.Installation installation = copy.store.install();
            source.checkpointParts().forEach(part -> installation.write(part, () -> {}));
            copy.awaitDone(installation::finish);
            assertThat(copy.<String>await(copy.store::contentId)).isEqualTo(id);

            copy.awaitDone(copy.store::setAside);
            assertThat(copy.<String>await(copy.store::contentId)).isNotEqualTo(id);
        }
    }

    @Test
    void aTailThatIsCutShortIsNoDamage() throws IOException {
        Path log = writeLog();
        Files.write(log, Arrays.copyOf(Files.readAllBytes(log), (int) syncedBytes + 30));
        assertLogHasOnlyWhatWasSynced();
    }

    @Test
    void aTailWhosePagesReachedTheDiskOutOfOrderIsNoDamage() throws IOException {
        flip(writeLog(), syncedBytes + 30);
        assertLogHasOnlyWhatWasSynced();
    }

    /** Offset 5 is in a record's length, which RocksDB's strictest mode that allows a torn tail takes for one. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 50})
    void damageAmongSyncedEntriesIsReportedAndTheFileKept(int offsetInRecord) throws IOException {
        Path file = writeLog();
        flip(file, syncedBytes / 10 * 6 + offsetInRecord);
        byte[] damaged = Files.readAllBytes(file);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
            log.awaitDone(log.store::setAside);
            assertThat(log.get("entry0")).isEmpty();
            assertThat(data.resolve("log/set-aside").resolve(file.getFileName()))
                    .hasBinaryContent(damaged);
            log.store.discardSetAside();
            log.put("fresh", "1", true);
            assertThat(data.resolve("log/set-aside")).doesNotExist();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".log", "MANIFEST-"})
    @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void everyWrongTypeOfARecordIsDamageAndLeavesALogsEarlierEntriesReadable(String name) throws IOException {
        Path wal = writeLog();
        Files.write(wal, Arrays.copyOf(Files.readAllBytes(wal), (int) syncedBytes));
        StoreKind kind = name.equals(".log") ? StoreKind.LOG : StoreKind.TABLES;
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put("entry0", "x", true);
            tables.put("entry1", "x", true);
        }
        Path folder = data.resolve(kind.label()).resolve("current");
        Path file = Folders.list(folder).stream()
                .filter(path -> path.getFileName().toString().contains(name))
                .toList()
                .getLast();
        ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
        int last = 0;
        for (int at = 0; at < content.limit(); at = LogRecords.endOf(content, at)) {
            last = at;
        }

        for (int type = 2; type < 256; type++) {
            Files.write(
                    file, content.put(last + LogRecords.TYPE_AT, (byte) type).array());

            assertThatThrownBy(() -> Database.openToRead(folder, kind, 16 << 20).close())
                    .isInstanceOf(DamageException.class);
            if (kind == StoreKind.LOG) {
                Path standIn = LogRecords.standInFor(folder, data.resolve("type" + type));
                try (Database remains = Database.openRemains(standIn, kind, 16 << 20)) {
                    assertThat(remains.get(List.of(bytes("entry8")), 1).getFirst())
                            .isPresent();
                }
            }
        }
    }

    @Test
    void aLogCutAtASyncedEntryIsDamaged() throws IOException {
        Path file = writeLog();
        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) syncedBytes / 2));
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    /** Two files of the write-ahead log, as when a node dies before a full memtable is written out. Returns the older. */
    private Path writeTwoLogFiles(boolean syncTheNewer) throws IOException, RocksDBException {
        new DrivenStore(data, StoreKind.LOG).close();
        Path folder = data.resolve("log/current");
        try (RocksOptions options = new RocksOptions(StoreKind.LOG, 16 << 20);
                RocksDB rocks = RocksDB.open(options.options(), folder.toString());
                SyncMark mark = new SyncMark(folder);
                WriteOptions how = new WriteOptions();
                FlushOptions flush = new FlushOptions()) {
            rocks.pauseBackgroundWork();
            for (int i = 0; i < 10; i++) {
                rocks.put(how.setSync(true), bytes("entry" + i), bytes("x".repeat(100)));
            }
            mark.advance(rocks.getLatestSequenceNumber());
            Path older = file(StoreKind.LOG, ".log");
            syncedBytes = Files.size(older);
            rocks.put(how.setSync(false), bytes("tail1"), bytes("x"));
            rocks.flush(flush.setWaitForFlush(false).setAllowWriteStall(true));
            rocks.put(how.setSync(syncTheNewer), bytes("tail2"), bytes("x"));
            if (syncTheNewer) {
                mark.advance(rocks.getLatestSequenceNumber());
            }
            assertThat(file(StoreKind.LOG, ".log")).isNotEqualTo(older);
            return older;
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5, 10})
    void anOlderLogFileCutBetweenTwoRecordsIsDamaged(int recordsLeft) throws IOException, RocksDBException {
        Path older = writeTwoLogFiles(true);
        Files.write(older, Arrays.copyOf(Files.readAllBytes(older), (int) syncedBytes / 10 * recordsLeft));
        assertLogIsDamaged();
    }

    @Test
    void aMissingOlderLogFileIsDamage() throws IOException, RocksDBException {
        Files.delete(writeTwoLogFiles(true));
        assertLogIsDamaged();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void twoLogFilesThatHoldAllThatWasSyncedAreNoDamage(boolean allSynced) throws IOException, RocksDBException {
        Path older = writeTwoLogFiles(allSynced);
        if (!allSynced) {
            Files.write(older, Arrays.copyOf(Files.readAllBytes(older), (int) syncedBytes));
        }
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.scan("entry", "f", 100, 1 << 20).rows()).hasSize(10);
        }
    }

    private void assertLogIsDamaged() throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            List<Store.Page> pages = new ArrayList<>();
            log.store.scan(bytes(""), bytes("z"), 100, 1 << 20, pages::add);
            log.runUntil(() -> !pages.isEmpty() || !log.faults.isEmpty());
            assertThat(log.faults).containsExactly(Store.Fault.CORRUPT);
        }
    }

    /** Opening a log moves its entries from the write-ahead log into a file of their own. */
    private Path writeOlderEntries() throws IOException {
        writeLog();
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.get("entry9")).isPresent();
        }
        return file(StoreKind.LOG, ".blob");
    }

    @ParameterizedTest
    @ValueSource(strings = {"flipped", "cut short", "deleted"})
    void anOlderEntryThatIsDamagedIsNeverLeftOutOrChanged(String harm) throws IOException {
        Path file = writeOlderEntries();
        byte[] content = Files.readAllBytes(file);
        switch (harm) {
            case "flipped" -> flip(file, new String(content, ISO_8859_1).indexOf("entry5") + 50);
            case "cut short" -> Files.write(file, Arrays.copyOf(content, content.length / 2));
            default -> Files.delete(file);
        }
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.store.scan(
                    bytes(""),
                    bytes("z"),
                    100,
                    1 << 20,
                    page -> assertThat(page).isNull());
            assertThat(log.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    private void writeTables() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            WriteBatch batch = new WriteBatch();
            IntStream.range(1000, 9000).forEach(i -> batch.put(bytes("row" + i), bytes("value" + i)));
            tables.write(batch, true);
        }
    }

    /** Tables that do not open cost their disk its vote at once, though the others may need it. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void tablesOpenWhicheverRowIsDamaged(int damaged) throws IOException {
        Random random = new Random(1);
        byte[][] values = new byte[3][100_000];
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.store.keepPassingRowsApart();
            WriteBatch batch = new WriteBatch().put(new byte[] {StoreKeys.ENGINE, 's'}, new byte[100_000]);
            for (byte row = 0; row < values.length; row++) {
                random.nextBytes(values[row]);
                batch.put(new byte[] {StoreKeys.ROWS, row}, values[row]);
            }
            tables.write(batch, true);
        }
        Path file = file(StoreKind.TABLES, ".sst");
        flip(file, Files.readString(file, ISO_8859_1).indexOf(new String(values[damaged], 50_000, 16, ISO_8859_1)));

        try (Database tables = Database.open(file.getParent(), StoreKind.TABLES, 16 << 20)) {
            assertThatThrownBy(() -> tables.get(List.of(new byte[] {StoreKeys.ROWS, (byte) damaged}), Long.MAX_VALUE))
                    .isInstanceOf(DamageException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDamagedBlockIsNeverTakenForAnAbsentRow(boolean byKey) throws IOException {
        writeTables();
        flip(file(StoreKind.TABLES, ".sst"), 20);
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            if (byKey) {
                tables.store.get(
                        List.of(bytes("row1000")), values -> assertThat(values).isNull());
            } else {
                tables.store.scan(
                        bytes(""),
                        bytes("z"),
                        10,
                        1000,
                        page -> assertThat(page).isNull());
            }
            assertThat(tables.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    @Test
    void aDamagedBlockOfSpareRowsLeavesTheStoreWorking() throws IOException {
        writeTables();
        flip(file(StoreKind.TABLES, ".sst"), 20);
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.store.scanSpare(
                    bytes(""),
                    bytes("z"),
                    10,
                    1000,
                    page -> assertThat(page.rows()).isEmpty());

            assertThat(tables.awaitFault()).isEqualTo(Store.Fault.UNREAD_DAMAGE);
            tables.write(new WriteBatch().put(bytes("zz"), bytes("later")), false);
            assertThat(tables.faults).containsOnly(Store.Fault.UNREAD_DAMAGE);
        }
    }

    @Test
    void damageThatItsOwnNodeHasNotReadIsNotCopiedToAnother(@TempDir Path other) throws IOException {
        writeTables();
        flip(file(StoreKind.TABLES, ".sst"), 20);
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore joiner = new DrivenStore(other, StoreKind.TABLES)) {
            joiner.put("own", "1", true);
            Store.Installation installation = joiner.store.install();
            source.checkpointParts().forEach(part -> installation.write(part, () -> {}));
            List<Boolean> installed = new ArrayList<>();
            installation.finish(() -> installed.add(true));
            joiner.runUntil(() -> !installed.isEmpty() || !joiner.faults.isEmpty());
            assertThat(joiner.faults).containsExactly(Store.Fault.BAD_COPY);
            joiner.awaitDone(joiner.store::reopen);
            assertThat(joiner.get("own")).contains("1");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "CURRENT"})
    void aMissingFileIsDamage(String suffix) throws IOException {
        writeTables();
        Files.delete(file(StoreKind.TABLES, suffix));
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            assertThat(tables.awaitFault()).isEqualTo(Store.Fault.CORRUPT);
        }
    }

    @Test
    void aCopyThatCannotBeOpenedReplacesNothing(@TempDir Path other) throws IOException {
        writeTables();
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore joiner = new DrivenStore(other, StoreKind.TABLES)) {
            joiner.put("own", "1", true);
            Store.Installation installation = joiner.store.install();
            for (byte[] encoded : source.checkpointParts()) {
                CheckpointPart part = CheckpointPart.decode(encoded);
                if (part.file().startsWith("MANIFEST")) {
                    part.content()[40] ^= 1;
                }
                installation.write(part.encode(), () -> {});
            }
            installation.finish(() -> {});
            assertThat(joiner.awaitFault()).isEqualTo(Store.Fault.BAD_COPY);
            joiner.awaitDone(joiner.store::reopen);
            assertThat(joiner.get("own")).contains("1");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anExaminationFindsDamageThatTheRunningStoreHasNotMet(boolean inManifest) throws IOException {
        writeTables();
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            assertThat(tables.get("row8999")).isPresent();
            flip(inManifest ? manifest() : file(StoreKind.TABLES, ".sst"), 20);
            tables.store.examine();
            assertThat(tables.awaitFault()).isEqualTo(Store.Fault.UNREAD_DAMAGE);
            assertThat(tables.get("row8999")).contains("value8999");
        }
    }

    /** Damage to the length of a record would pass for a torn tail, and so for an older database. */
    @Test
    void noBackupIsMadeOfTablesWhoseListOfFilesIsDamaged() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put("earlier", "1", true);
            long lastRecord = Files.size(manifest());
            tables.put("acknowledged", "1", true);
            for (long offset : new long[] {40, lastRecord + 5}) {
                flip(manifest(), offset);
                List<Object> outcomes = new ArrayList<>();
                tables.store.checkpointForBackup(true, FeatureLevel.HIGHEST, 0, outcomes::add, outcomes::add);
                tables.runUntil(() -> !outcomes.isEmpty());
                assertThat(outcomes).singleElement().isInstanceOf(String.class);
                flip(manifest(), offset);
            }
            assertThat(tables.faults).containsOnly(Store.Fault.UNREAD_DAMAGE);
        }
    }

    private Path manifest() throws IOException {
        Path folder = data.resolve("tables/current");
        return folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    }
}

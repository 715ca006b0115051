package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

        assertThat(Restore.fromSurvivor(data, 0, false)).hasSize(2);

        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(tables.get("row")).contains("first");
            assertThat(log.get("row")).contains("first");
            tables.store.discardSetAside();
        }
        assertThat(namesInTables()).containsExactly("current", "kept", "kept-2");
    }

    @Test
    void aKeptCopyOutlivesLaterWritesAndTheDiscardingOfOtherFiles() throws IOException {
        fill("first", 5, 9);
        for (StoreKind kind : StoreKind.values()) {
            try (DrivenStore driven = new DrivenStore(data, kind)) {
                driven.awaitDone(driven.store::keepCopy);
                driven.store.discardSetAside();
                driven.put("row", "later", true);
            }
            try (Database kept = Database.openToRead(data.resolve(kind.label()).resolve("kept"), kind, 16 << 20)) {
                assertThat(kept.get(List.of(DrivenStore.bytes("row")), 100).getFirst())
                        .hasValue(DrivenStore.bytes("first"));
            }
        }
    }

    @Test
    void recoverCountsTheLogThatTheTablesHaveYetToFlush() throws IOException {
        fill("first", 5, 9);
        setBothAside();
        fill("second", 2, 12);

        Restore.fromSurvivor(data, 0, false);

        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(log.get("row")).contains("second");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoverUsesFilesThatEndShortOfWhatWasSynced(boolean setAside) throws IOException {
        fill("first", 5, 9);
        for (StoreKind kind : StoreKind.values()) {
            try (SyncMark mark = new SyncMark(current(kind))) {
                mark.advance(1000);
            }
        }
        if (setAside) {
            setBothAside();
        }

        assertThat(Restore.fromSurvivor(data, 0, false)).anyMatch(note -> note.contains("is damaged"));

        assertHolds(5, 9);
    }

    @Test
    void recoverUsesALogUpToItsFirstBadEntry() throws IOException {
        fill("first", 5, 9);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            for (long index = 10; index <= 14; index++) {
                log.write(new WriteBatch().put(RestoreMark.entryKey(index), bytes(("#" + index).repeat(50))), true);
            }
        }
        new DrivenStore(data, StoreKind.LOG).close();
        spoil(StoreKind.LOG, ".blob", "#13");

        assertThat(Restore.fromSurvivor(data, 0, false)).anyMatch(note -> note.contains("up to entry 12"));

        assertHolds(5, 12);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoverGoesOnWithoutAFileOfLargeEntriesThatTheTablesHaveApplied(boolean isMissing) throws IOException {
        fill("first", 5, 9);
        DataFolder.markFamilies(data);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.write(new WriteBatch().put(RestoreMark.entryKey(4), new byte[200_000]), true);
        }
        Path file = Files.write(current(StoreKind.LOG).resolve("1.values"), new byte[100_000]);
        if (isMissing) {
            Files.delete(file);
        }

        assertThat(Restore.fromSurvivor(data, 0, false)).anyMatch(note -> note.contains("up to entry 9"));

        assertHolds(5, 9);
    }

    /** It guards a process that may open 16,384 files or more. */
    @Test
    void recoverKeepsLargeEntriesWhenTheWriteAheadFileIsEmpty() throws IOException {
        fill("first", 5, 4);
        replaceLog(5, 6, 7, 8, 9);
        for (Path file : Folders.list(current(StoreKind.LOG))) {
            if (file.toString().endsWith(".log")) {
                Files.write(file, new byte[0]);
            }
        }
        try (SyncMark mark = new SyncMark(current(StoreKind.LOG))) {
            mark.advance(1000);
        }

        Restore.fromSurvivor(data, 0, false);

        assertHolds(5, 9);
    }

    @Test
    void recoverReportsAGapInTheLogAndKeepsWhatFollowsIt() throws IOException {
        fill("first", 5, 4);
        replaceLog(5, 6, 7, 9);

        assertThat(Restore.fromSurvivor(data, 0, false)).anyMatch(note -> note.contains("lacks entry 8"));

        assertHolds(5, 7);
        try (Database kept = Database.openToRead(
                new StoreFolder(data, StoreKind.LOG, 16 << 20).listSetAside().getFirst(), StoreKind.LOG, 16 << 20)) {
            assertThat(kept.get(List.of(RestoreMark.entryKey(9)), 1000).getFirst())
                    .isPresent();
        }
    }

    @Test
    void recoverRefusesToDropALogThatBeginsAfterTheTablesEnd() throws IOException {
        fill("first", 5, 4);
        replaceLog(8, 9);

        assertThatThrownBy(() -> Restore.fromSurvivor(data, 0, false))
                .hasMessageContainingAll("lacks entry 6", "nothing was changed");
    }

    /** Leaves a log of one table file and one blob file. */
    private void replaceLog(long... indexes) throws IOException {
        Folders.delete(data.resolve(StoreKind.LOG.label()));
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            for (long index : indexes) {
                log.write(new WriteBatch().put(RestoreMark.entryKey(index), bytes("#".repeat(100))), true);
            }
        }
        new DrivenStore(data, StoreKind.LOG).close();
    }

    @Test
    void recoverUsesTheTablesAloneOnlyOnceAnUnreadableLogIsMovedAway(@TempDir Path elsewhere) throws IOException {
        fill("first", 5, 9);
        Files.delete(current(StoreKind.LOG).resolve("CURRENT"));

        assertThatThrownBy(() -> Restore.fromSurvivor(data, 0, false))
                .hasMessageContainingAll("cannot be read", "to entry 5");
        Files.move(current(StoreKind.LOG), elsewhere.resolve("log"));
        Restore.fromSurvivor(data, 0, false);

        assertHolds(5, 4);
    }

    @Test
    void recoverFindsDamageInWhatALogHoldsBeforeItsEntries() throws IOException {
        fill("first", 5, 9);
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.put("\0i", "identity".repeat(20), true);
        }
        new DrivenStore(data, StoreKind.LOG).close();
        spoil(StoreKind.LOG, ".blob", "identity");

        assertThatThrownBy(() -> Restore.fromSurvivor(data, 0, false)).hasMessageContaining("cannot be read");
    }

    @Test
    void recoverPassesOverPresentTablesThatAreDamaged() throws IOException {
        fill("first", 5, 9);
        setBothAside();
        fill("second", 20, 21);
        spoil(StoreKind.TABLES, ".sst", "second");

        Restore.fromSurvivor(data, 0, false);

        assertHolds(5, 9);
    }

    private Path current(StoreKind kind) {
        return data.resolve(kind.label()).resolve("current");
    }

    private void spoil(StoreKind kind, String suffix, String text) throws IOException {
        Path file = Folders.list(current(kind)).stream()
                .filter(path -> path.toString().endsWith(suffix))
                .toList()
                .getLast();
        byte[] content = Files.readAllBytes(file);
        content[new String(content, ISO_8859_1).indexOf(text)] ^= 0x40;
        Files.write(file, content);
    }

    private void assertHolds(long firstEntry, long lastEntry) throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(tables.get("row")).contains("first");
            assertThat(log.scan("\1", "\2", 100, 1 << 20).rows())
                    .map(StoredRow::key)
                    .containsExactlyElementsOf(LongStream.rangeClosed(firstEntry, lastEntry)
                            .mapToObj(RestoreMark::entryKey)
                            .toList());
        }
    }

    @Test
    void recoverRefusesAFolderWithNoData() throws IOException {
        setBothAside();
        assertThatThrownBy(() -> Restore.fromSurvivor(data, 0, false)).hasMessageContaining("holds no data");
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

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recoverUsesTablesThatMayBeWrongOnlyOnTheOperatorsWord(boolean outvoted) throws IOException {
        fill("first", 5, 9);
        Disputes disputes = new Disputes(List.of(new Disputes.Dispute(new TableRef(8, true), false, List.of("n2"))));
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.write(
                    outvoted
                            ? new WriteBatch().put(RestoreMark.tablesVerdictKey(), new byte[Long.BYTES])
                            : new WriteBatch()
                                    .put(
                                            Disputes.KEY,
                                            disputes.write(new ByteSink()).toByteArray()),
                    true);
        }
        setBothAside();
        assertThatThrownBy(() -> Restore.fromSurvivor(data, 0, false)).hasMessageContaining("--accept-disputed-rows");
        Restore.fromSurvivor(data, 0, true);
        assertHolds(5, 9);
    }
}

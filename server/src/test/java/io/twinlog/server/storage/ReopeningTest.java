package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A store whose disk refused a write, and then has room again. */
class ReopeningTest {
    @TempDir
    Path data;

    /** The store is also probed while its disk still refuses. */
    private static void refuseAWrite(DrivenStore driven) {
        try (RefusedWrites _ = new RefusedWrites()) {
            driven.store.write(new WriteBatch().put(bytes("refused"), bytes("1")), true, () -> {});
            assertThat(driven.awaitFault()).isEqualTo(Store.Fault.WRITE_FAILED);
            assertThat(probe(driven)).isZero();
        }
    }

    private static long probe(DrivenStore driven) {
        return driven.<Long>await(done -> driven.store.probe(done::accept));
    }

    @ParameterizedTest
    @EnumSource
    void itKeepsWhatWasSyncedAndTakesWritesAgain(StoreKind kind) throws IOException {
        try (DrivenStore driven = new DrivenStore(data, kind)) {
            driven.put("synced", "1", true);
            refuseAWrite(driven);
            assertThat(probe(driven)).isPositive();

            driven.awaitDone(driven.store::reopen);
            driven.put("later", "2", true);
            assertThat(driven.get("synced")).contains("1");
            assertThat(driven.get("refused")).isEmpty();
            assertThat(driven.get("later")).contains("2");
        }
    }

    @Test
    void checkpointsFromBeforeTheFailureFreeTheirRoomAndCauseNoSecondFailure() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put("row", "1", true);
            Store.Checkpoint checkpoint = tables.await(tables.store::checkpoint);
            refuseAWrite(tables);
            probe(tables);
            assertThat(Folders.list(data.resolve("tables"))).containsExactly(data.resolve("tables/current"));

            tables.awaitDone(tables.store::reopen);
            List<byte[]> parts = new ArrayList<>();
            checkpoint.read(0, parts::add);
            assertThat(tables.checkpointParts()).isNotEmpty();
            assertThat(parts).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void itCanBeReadWhileItTakesNoWrites(StoreKind kind) throws IOException {
        try (DrivenStore driven = new DrivenStore(data, kind)) {
            driven.put("synced", "1", true);
            refuseAWrite(driven);
            assertThat(driven.get("synced")).contains("1");
            assertThat(driven.scan("s", "t", 10, 1000).rows()).hasSize(1);
            assertThat(driven.store.slowestReadNanos()).isZero();
        }
    }

    @Test
    void aDataFolderThatWasEmptiedStaysEmptyForTheNextStart() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put("row", "1", true);
            Folders.delete(data.resolve("tables"));
            tables.store.write(new WriteBatch().put(bytes("row"), bytes("2")), true, () -> {});
            tables.awaitFault();
            assertThat(probe(tables)).isZero();
            assertThat(data).isEmptyDirectory();
        }
    }

    @Test
    void aVolumeThatWasEmptiedButForItsOwnFolderIsTakenAtTheNextStart() throws IOException {
        Files.createDirectory(data.resolve("lost+found"));
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.put("row", "1", true);
            Folders.delete(data.resolve("tables"));
            tables.store.write(new WriteBatch().put(bytes("row"), bytes("2")), true, () -> {});
            tables.awaitFault();
            assertThat(probe(tables)).isZero();
        }
        DataFolder.lock(data).close();
    }

    /** A disk that is given no entries tries itself with one. */
    @Test
    void anEmptyWriteShowsAFullDiskAndHarmsNothing() throws IOException {
        try (DrivenStore log = new DrivenStore(data, StoreKind.LOG)) {
            log.write(new WriteBatch(), true);
            log.put("synced", "1", true);
            log.write(new WriteBatch(), true);
            log.put("later", "2", true);
            try (RefusedWrites _ = new RefusedWrites()) {
                log.store.write(new WriteBatch(), true, () -> {});
                assertThat(log.awaitFault()).isEqualTo(Store.Fault.WRITE_FAILED);
            }
            log.awaitDone(log.store::reopen);
            assertThat(log.get("later")).contains("2");
        }
    }
}

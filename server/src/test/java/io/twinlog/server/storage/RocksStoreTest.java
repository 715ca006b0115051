package io.twinlog.server.storage;

import static io.twinlog.server.storage.DrivenStore.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RocksStoreTest {
    @TempDir
    Path data;

    @TempDir
    Path other;

    @ParameterizedTest
    @EnumSource
    void keepsWhatWasSyncedAndAllBeforeIt(StoreKind kind) throws IOException {
        try (DrivenStore disk = new DrivenStore(data, kind)) {
            disk.put("a", "1", false);
            assertThat(disk.get("a")).contains("1");
            disk.put("b", "2", false);
            disk.put("c", "3", false);
            disk.write(
                    new WriteBatch()
                            .deleteRange(bytes("b"), bytes("c"))
                            .deleteRange(bytes("z"), bytes("a"))
                            .put(bytes("d"), bytes("")),
                    true);
        }
        try (DrivenStore disk = new DrivenStore(data, kind)) {
            assertThat(List.of("a", "b", "c", "d").stream().map(disk::get))
                    .containsExactly(Optional.of("1"), Optional.empty(), Optional.of("3"), Optional.of(""));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aBatchLeavesTheHeapOnceItIsWritten(StoreKind kind) throws IOException {
        try (DrivenStore disk = new DrivenStore(data, kind)) {
            WeakReference<byte[]> value = writeAValue(disk);
            System.gc();
            assertThat(value.get()).isNull();
        }
    }

    private static WeakReference<byte[]> writeAValue(DrivenStore disk) {
        byte[] value = bytes("1");
        disk.write(new WriteBatch().put(bytes("a"), value), true);
        return new WeakReference<>(value);
    }

    @Test
    void writesThatWaitShareOneFlushAndFinishInOrder() throws IOException {
        Semaphore safepoint = new Semaphore(0);
        AtomicInteger flushes = new AtomicInteger();
        Runnable slow = () -> {
            if (Thread.currentThread().getName().startsWith("log-writer")) {
                safepoint.acquireUninterruptibly();
                flushes.incrementAndGet();
            }
        };
        try (DrivenStore disk = new DrivenStore(data, StoreKind.LOG, slow)) {
            List<Integer> finished = new ArrayList<>();
            IntStream.range(0, 500)
                    .forEach(i -> disk.store.write(
                            new WriteBatch().put(bytes("k"), bytes("" + i)), true, () -> finished.add(i)));
            assertThat(disk.get("k")).as("reads pass a writer that hangs").isEmpty();
            safepoint.release(501);
            disk.runUntil(() -> finished.size() == 500);
            assertThat(finished).isSorted();
            assertThat(flushes).as("the opening and one flush").hasValue(2);
            assertThat(disk.get("k")).contains("499");
        }
    }

    @Test
    void readsManyKeysInTheirOrderAndScansByPage() throws IOException {
        try (DrivenStore disk = new DrivenStore(data, StoreKind.TABLES)) {
            WriteBatch batch = new WriteBatch();
            List<byte[]> keys =
                    IntStream.range(1000, 1500).mapToObj(i -> bytes("" + i)).toList();
            IntStream.range(0, 250).forEach(i -> batch.put(keys.get(2 * i), keys.get(2 * i)));
            disk.write(batch, true);

            List<Optional<byte[]>> values = disk.await(done -> disk.store.get(keys, done));
            for (int i = 0; i < keys.size(); i++) {
                assertThat(values.get(i).orElse(null)).isEqualTo(i % 2 == 0 ? keys.get(i) : null);
            }
            assertThat(disk.<List<Optional<byte[]>>>await(done -> disk.store.get(List.of(), done)))
                    .isEmpty();
            assertThat(disk.scan("1000", "1010", 5, 1000))
                    .returns(5, page -> page.rows().size())
                    .returns(false, Store.Page::more);
            assertThat(disk.scan("1000", "1011", 5, 1000).more()).isTrue();
            assertThat(disk.scan("1000", "2", 100, 9).rows()).hasSize(2);
            assertThat(disk.scan("1002", "1002", 100, 9).rows()).isEmpty();
            assertThat(disk.scan("1006", "1002", 100, 1000).rows())
                    .map(StoredRow::key)
                    .containsExactly(bytes("1004"), bytes("1002"));
            assertThat(disk.scan("1006", "1002", 1, 1000).more()).isTrue();
        }
    }

    @Test
    void aFailedWriteIsReportedOnceAndNothingFollowsIt() throws IOException {
        List<String> finished = new ArrayList<>();
        DrivenStore full = new DrivenStore(data, StoreKind.LOG);
        try (full) {
            full.put("kept", "1", true);
            try (RefusedWrites _ = new RefusedWrites()) {
                full.store.write(new WriteBatch().put(bytes("lost"), bytes("")), true, () -> finished.add("lost"));
                assertThat(full.awaitFault()).isEqualTo(Store.Fault.WRITE_FAILED);
            }
            full.store.write(new WriteBatch().put(bytes("later"), bytes("")), true, () -> finished.add("later"));
        }
        assertThat(finished).isEmpty();
        assertThat(full.faults).hasSize(1);
        try (DrivenStore disk = new DrivenStore(data, StoreKind.LOG)) {
            assertThat(disk.scan("", "z", 10, 100).rows()).hasSize(1);
        }
    }

    @Test
    void aCheckpointReplacesAnotherStoresContentOnlyWhenFinished() throws IOException {
        List<byte[]> parts = partsOfAFewMegabytes();
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            target.put("old", "1", true);
            Store.Installation unfinished = target.store.install();
            parts.forEach(part -> target.awaitDone(done -> unfinished.write(part, done)));
        }
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            assertThat(target.get("old")).contains("1");
            Store.Installation superseded = target.store.install();
            target.awaitDone(done -> superseded.write(parts.getFirst(), done));
            Store.Installation installation = target.store.install();
            parts.forEach(part -> target.awaitDone(done -> installation.write(part, done)));
            target.awaitDone(installation::finish);
            assertThat(target.get("old")).isEmpty();
            assertThat(target.scan("row", "rox", 10_000, 1 << 30).rows()).hasSize(3000);
        }
        assertThat(Folders.list(other.resolve("tables"))).containsExactly(other.resolve("tables/current"));
    }

    @Test
    void aCrashAfterAnInstallWasDecidedFinishesIt() throws IOException {
        List<byte[]> parts = partsOfAFewMegabytes();
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            target.put("old", "1", true);
        }
        CheckpointWriter next = new CheckpointWriter(other.resolve("tables/next"));
        for (byte[] part : parts) {
            next.write(part);
        }
        Files.delete(other.resolve("tables/current/CURRENT"));
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            assertThat(target.get("old")).isEmpty();
            assertThat(target.get("row7")).isPresent();
        }
    }

    @Test
    void anIncompleteCheckpointIsNotInstalled() throws IOException {
        List<byte[]> parts = partsOfAFewMegabytes();
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            target.put("old", "1", true);
            Store.Installation installation = target.store.install();
            parts.subList(0, parts.size() - 1).forEach(part -> installation.write(part, () -> {}));
            installation.finish(() -> {});
            assertThat(target.awaitFault()).isEqualTo(Store.Fault.WRITE_FAILED);
        }
        try (DrivenStore target = new DrivenStore(other, StoreKind.TABLES)) {
            assertThat(target.get("old")).contains("1");
        }
    }

    /** The rows are never synced, so the checkpoint has to flush them. */
    private List<byte[]> partsOfAFewMegabytes() throws IOException {
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES)) {
            Random random = new Random(1);
            WriteBatch batch = new WriteBatch();
            for (int i = 0; i < 3000; i++) {
                byte[] value = new byte[1000];
                random.nextBytes(value);
                batch.put(bytes("row" + i), value);
            }
            source.store.write(batch, false, () -> {});
            return source.checkpointParts();
        }
    }
}

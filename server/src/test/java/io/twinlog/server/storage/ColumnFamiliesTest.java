package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.bugs.KnownBug;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The outbox and the change log have files of their own, and no user of the store can tell. */
class ColumnFamiliesTest {
    private static final long MEMORY_BYTES = 16 << 20;
    private static final byte[] START = {};
    private static final byte[] END = {StoreKeys.CHANGES + 1};
    private static final List<byte[]> PREFIXES = List.of(
            new byte[] {StoreKeys.ENGINE, 'a'},
            StoreKeys.outbox(),
            new byte[] {StoreKeys.ENGINE, 'c'},
            new byte[] {StoreKeys.ROWS},
            new byte[] {StoreKeys.CHANGES});

    @TempDir
    Path data;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void itReadsLikeOneMapBeforeAndAfterTheFamilyIsMade(int seed) throws IOException {
        random.setSeed(seed);
        NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
        for (int life = 0; life < 5; life++) {
            try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
                for (int step = 0; step < 300; step++) {
                    if (life == 1 && step == 100) {
                        tables.store.keepPassingRowsApart();
                    }
                    tables.write(anyChange(model), false);
                    assertReadsLike(model, tables);
                }
                tables.awaitDone(tables.store::flush);
            }
        }
        assertThat(blobFiles()).isNotEmpty();
    }

    private byte[] anyKey() {
        return new ByteSink()
                .writeRaw(PREFIXES.get(random.nextInt(PREFIXES.size())))
                .writeByte(random.nextInt(20))
                .toByteArray();
    }

    private byte[] anyValue(int length) {
        byte[] value = new byte[length];
        random.nextBytes(value);
        return value;
    }

    private WriteBatch anyChange(NavigableMap<byte[], byte[]> model) {
        byte[] key = anyKey();
        byte[] end = anyKey();
        int kind = random.nextInt(40);
        if (kind == 0 && !Store.descends(key, end)) {
            model.subMap(key, end).clear();
            return new WriteBatch().deleteRange(key, end);
        } else if (kind < 12) {
            model.remove(key);
            return new WriteBatch().delete(key);
        }
        byte[] value = anyValue(random.nextInt(600));
        model.put(key, value);
        return new WriteBatch().put(key, value);
    }

    private void assertReadsLike(NavigableMap<byte[], byte[]> model, DrivenStore tables) {
        byte[] from = anyKey();
        byte[] to = anyKey();
        int most = 1 + random.nextInt(40);
        List<Optional<byte[]>> found = tables.await(done -> tables.store.get(List.of(from), done));
        assertThat(found.getFirst().orElse(null)).isEqualTo(model.get(from));

        Store.Page page = tables.await(done -> tables.store.scan(from, to, most, Integer.MAX_VALUE, done));
        NavigableMap<byte[], byte[]> range = Store.descends(from, to)
                ? model.subMap(to, true, from, false).descendingMap()
                : model.subMap(from, true, to, false);
        assertThat(textOf(page.rows()))
                .isEqualTo(textOf(range.entrySet().stream()
                        .limit(most)
                        .map(row -> new StoredRow(row.getKey(), row.getValue()))
                        .toList()));
        assertThat(page.more()).isEqualTo(range.size() > most);
    }

    private static List<String> textOf(List<StoredRow> rows) {
        return rows.stream()
                .map(row -> HexFormat.of().formatHex(row.key()) + "=" + Arrays.hashCode(row.value()))
                .toList();
    }

    @Test
    void aSnapshotFromBeforeTheFamilyKeepsItsOutbox() throws IOException {
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.write(new WriteBatch().put(StoreKeys.outbox(), anyValue(1)), false);
            Store.Snapshot snapshot = tables.await(tables.store::snapshot);
            tables.write(new WriteBatch().delete(StoreKeys.outbox()), false);
            tables.store.keepPassingRowsApart();
            tables.write(new WriteBatch(), false);

            Store.Page page = tables.await(done -> snapshot.scan(START, END, 10, 1000, done));

            assertThat(page.rows()).hasSize(1);
        }
    }

    @Test
    void aCrashFindsBothFamiliesAtTheSameWrite() throws IOException {
        byte[] count = {StoreKeys.CLUSTER, 'a'};
        try (DrivenStore tables = new DrivenStore(data, StoreKind.TABLES)) {
            tables.store.keepPassingRowsApart();
            for (int commit = 1; commit <= 200; commit++) {
                tables.write(
                        new WriteBatch()
                                .put(change(0, 5, commit), anyValue(64 << 10))
                                .put(count, new byte[commit]),
                        false);
            }
        }
        try (Database tables = open()) {
            int changes = tables.scan(change(0, 0, 0), END, 1000, Integer.MAX_VALUE, null)
                    .rows()
                    .size();
            assertThat(changes).isBetween(1, 199);
            assertThat(tables.get(List.of(count), Long.MAX_VALUE).getFirst().orElseThrow())
                    .hasSize(changes);
        }
    }

    @Test
    void changesAreWrittenOnceAndGoWithTheirSegment() throws IOException {
        try (Database tables = openWithChanges()) {
            List<Path> written = blobFiles();
            tables.write(List.of(new WriteBatch().deleteRange(segmentStart(0), segmentStart(2))), false);
            tables.reclaim();

            assertThat(blobFiles()).isEqualTo(written.subList(2, 4));
        }
    }

    @Test
    void aSegmentThatNoSnapshotSeesLeavesTheFilesWhenItIsCut() throws IOException {
        try (Database tables = open()) {
            tables.keepPassingRowsApart();
            tables.takeSnapshot();
            tables.write(List.of(new WriteBatch().put(change(0, 5, 1), anyValue(500))), true);
            tables.write(List.of(new WriteBatch().deleteRange(segmentStart(0), segmentStart(1))), false);
            tables.reclaim();

            assertThat(blobFiles()).as("the blob files after the cut").isEmpty();
        }
    }

    @Test
    @KnownBug(journal = "a-comparison-keeps-the-cut-change-log", failsWith = "the blob files after the cut")
    void soDoesOneThatIsOlderThanASnapshot() throws IOException {
        try (Database tables = open()) {
            tables.keepPassingRowsApart();
            tables.write(List.of(new WriteBatch().put(change(0, 5, 1), anyValue(500))), true);
            tables.takeSnapshot();
            tables.write(List.of(new WriteBatch().deleteRange(segmentStart(0), segmentStart(1))), false);
            tables.reclaim();

            assertThat(blobFiles()).as("the blob files after the cut").isEmpty();
        }
    }

    @Test
    void theChangesOfADroppedTableLeaveTheFiles() throws IOException {
        try (Database tables = openWithChanges()) {
            WriteBatch purge = new WriteBatch();
            for (int segment = 0; segment < 4; segment++) {
                purge.deleteRange(start(segment, 5), start(segment, 6));
            }
            tables.write(List.of(purge), false);
            tables.reclaim();

            assertThat(allFiles()).doesNotContain("of table 5").contains("of table 6");
        }
    }

    @Test
    void anyDamageToABlobFileIsFound() throws IOException {
        openWithChanges().close();
        Path file = blobFiles().getFirst();
        byte[] sound = Files.readAllBytes(file);
        BlobFile.check(file);
        for (int round = 0; round < 400; round++) {
            byte[] bad = Arrays.copyOf(sound, round % 4 == 0 ? random.nextInt(sound.length) : sound.length);
            if (bad.length == sound.length) {
                // The number of the family has no checksum, and reads do not need it.
                bad[random.nextInt(12, bad.length)] ^= (byte) (1 << random.nextInt(8));
            }
            Files.write(file, bad);
            assertThatThrownBy(() -> BlobFile.check(file)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void aDamagedChangeFailsAVerificationAndACopy() throws IOException {
        openWithChanges().close();
        byte[] bytes = Files.readAllBytes(blobFiles().getFirst());
        bytes[bytes.length / 2]++;
        Files.write(blobFiles().getFirst(), bytes);

        try (Database tables = open()) {
            assertThatThrownBy(tables::verify).isInstanceOf(DamageException.class);
        }
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore joiner = new DrivenStore(data.resolve("joiner"), StoreKind.TABLES)) {
            source.store.examine();
            assertThat(source.awaitFault()).isEqualTo(Store.Fault.UNREAD_DAMAGE);
            Store.Installation installation = joiner.store.install();
            source.checkpointParts().forEach(part -> installation.write(part, () -> {}));
            assertThat(joiner.awaitFault()).isEqualTo(Store.Fault.BAD_COPY);
        }
    }

    @Test
    void aCopyHasBothFamiliesWhetherItIsWholeOrSalvaged() throws IOException {
        try (Database tables = openWithChanges()) {
            byte[] row = {StoreKeys.ROWS, 1};
            tables.write(
                    List.of(new WriteBatch()
                            .put(StoreKeys.outbox(), anyValue(500))
                            .put(row, anyValue(3 << 20))),
                    true);
            tables.merge(row, new byte[] {StoreKeys.ROWS + 1});
        }
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES);
                DrivenStore whole = new DrivenStore(data.resolve("whole"), StoreKind.TABLES);
                DrivenStore cut = new DrivenStore(data.resolve("cut"), StoreKind.TABLES)) {
            List<byte[]> parts = source.checkpointParts();
            Store.Installation all = whole.store.install();
            parts.forEach(part -> all.write(part, () -> {}));
            whole.awaitDone(all::finish);
            Store.Installation some = cut.store.install();
            parts.subList(0, parts.size() - 1).forEach(part -> some.write(part, () -> {}));
            Optional<Store.Remains> remains = cut.await(some::salvage);

            assertThat(rowsOf(whole)).hasSize(10).isEqualTo(rowsOf(source));
            assertThat(textOf(remains.orElseThrow().state()))
                    .isEqualTo(rowsOf(source).subList(0, 1));
        }
    }

    private static List<String> rowsOf(DrivenStore tables) {
        Store.Page page = tables.await(done -> tables.store.scan(START, END, 1000, Integer.MAX_VALUE, done));
        return textOf(page.rows());
    }

    private Database open() throws IOException {
        StoreFolder folder = new StoreFolder(data, StoreKind.TABLES, MEMORY_BYTES);
        folder.clean();
        return folder.open();
    }

    /** Four segments, each in a flush of its own, with a change to the tables 5 and 6. */
    private Database openWithChanges() throws IOException {
        Database tables = open();
        tables.keepPassingRowsApart();
        for (int segment = 0; segment < 4; segment++) {
            WriteBatch batch = new WriteBatch();
            for (int table = 5; table <= 6; table++) {
                batch.put(change(segment, table, 1), DrivenStore.bytes(("of table " + table).repeat(50)));
            }
            tables.write(List.of(batch), true);
        }
        return tables;
    }

    private static byte[] segmentStart(int segment) {
        return start(segment, 0);
    }

    private static byte[] start(int segment, int table) {
        return new ByteSink()
                .writeByte(StoreKeys.CHANGES)
                .writeInt(segment)
                .writeInt(table)
                .toByteArray();
    }

    private static byte[] change(int segment, int table, long commit) {
        return new ByteSink().writeRaw(start(segment, table)).writeLong(commit).toByteArray();
    }

    private List<Path> blobFiles() throws IOException {
        return Folders.list(data.resolve("tables/current")).stream()
                .filter(BlobFile::is)
                .toList();
    }

    private String allFiles() throws IOException {
        List<String> contents = new ArrayList<>();
        for (Path file : Folders.list(data.resolve("tables/current"))) {
            contents.add(Files.readString(file, StandardCharsets.ISO_8859_1));
        }
        return String.join("", contents);
    }
}

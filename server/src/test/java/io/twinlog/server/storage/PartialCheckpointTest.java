package io.twinlog.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class PartialCheckpointTest {
    private static final byte[] STATE = {StoreKeys.CLUSTER, 'a'};
    private static final byte[] END = {StoreKeys.ROWS + 1};
    private static final byte[] CHANGES_END = {StoreKeys.CHANGES + 1};
    private static final int KEYS = 4000;

    @TempDir
    Path data;

    private final Random random = new Random(1);

    @Test
    void theStartOfACheckpointKeepsExactlyTheRowsBeforeItsEnd() throws Exception {
        writeSmallFilesInSeveralLevels();
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES)) {
            List<byte[]> parts = source.checkpointParts();
            for (int tenths = 1; tenths <= 10; tenths++) {
                try (DrivenStore joiner = new DrivenStore(data.resolve("joiner" + tenths), StoreKind.TABLES)) {
                    Store.Installation installation = joiner.store.install();
                    parts.subList(0, parts.size() * tenths / 10).forEach(part -> installation.write(part, () -> {}));
                    Optional<Store.Remains> remains = joiner.await(installation::salvage);
                    if (tenths >= 5 || remains.isPresent()) {
                        joiner.awaitDone(installation::finish);
                        List<Integer> kept = rowsBefore(joiner, END);
                        assertThat(kept)
                                .isEqualTo(
                                        rowsBefore(source, remains.orElseThrow().end()));
                        assertThat(kept.size())
                                .isGreaterThan(rowsBefore(source, END).size() * (tenths - 4) / 10);
                    }
                }
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "0, 8", "60, 1"})
    void aCopyWithALongChangeLogKeepsWhatHasCome(int megabytesOfRows, int firstSegmentApart) throws Exception {
        writeLargeRow(megabytesOfRows);
        try (DrivenStore source = new DrivenStore(data, StoreKind.TABLES)) {
            writeChanges(source, firstSegmentApart);
            List<byte[]> parts = source.checkpointParts();
            int all = rowsBefore(source, CHANGES_END).size();
            for (int count = parts.size() / 2; count < parts.size(); count += parts.size() / 8) {
                try (DrivenStore joiner = new DrivenStore(data.resolve("joiner" + count), StoreKind.TABLES)) {
                    Store.Installation installation = joiner.store.install();
                    parts.subList(0, count).forEach(part -> installation.write(part, () -> {}));
                    Optional<Store.Remains> remains = joiner.await(installation::salvage);
                    assertThat(remains)
                            .as("%d parts of %d", count, parts.size())
                            .isPresent();
                    joiner.awaitDone(installation::finish);

                    List<Integer> kept = rowsBefore(joiner, remains.get().end());
                    assertThat(kept).isEqualTo(rowsBefore(source, remains.get().end()));
                    assertThat(kept.size()).isGreaterThanOrEqualTo(all * (count - (parts.size() - 30)) / 40);
                    joiner.awaitDone(joiner.store::verify);
                    assertThat(joiner.checkpointParts()).isNotEmpty();
                }
            }
        }
    }

    /** One row, which takes many parts. */
    private void writeLargeRow(int megabytes) throws IOException {
        StoreFolder folder = new StoreFolder(data, StoreKind.TABLES, 16 << 20);
        folder.clean();
        try (Database tables = folder.open()) {
            byte[] value = new byte[megabytes << 20];
            random.nextBytes(value);
            tables.write(List.of(new WriteBatch().put(key(1), value)), true);
            tables.merge(key(1), key(2));
        }
    }

    /** Each later segment has a blob file, which also has a commit of the outbox that the next one deletes. */
    private void writeChanges(DrivenStore tables, int firstSegmentApart) {
        tables.write(new WriteBatch().put(STATE, anyValue()), true);
        for (int segment = 1; segment <= 40; segment++) {
            if (segment == firstSegmentApart) {
                tables.store.keepPassingRowsApart();
            }
            WriteBatch batch = new WriteBatch().delete(commit(segment - 1)).put(commit(segment), anyValue());
            for (int number = 0; number < 20; number++) {
                ByteSink change = new ByteSink().writeByte(StoreKeys.CHANGES).writeInt(segment);
                batch.put(change.writeInt(number).toByteArray(), anyValue());
            }
            tables.write(batch, true);
        }
    }

    private static byte[] commit(int number) {
        return new ByteSink().writeRaw(StoreKeys.outbox()).writeInt(number).toByteArray();
    }

    private byte[] anyValue() {
        byte[] value = new byte[500];
        random.nextBytes(value);
        return value;
    }

    private static List<Integer> rowsBefore(DrivenStore tables, byte[] end) {
        Store.Page page = tables.await(done -> tables.store.scan(new byte[0], end, 2 * KEYS, Integer.MAX_VALUE, done));
        return page.rows().stream()
                .map((StoredRow row) -> Arrays.deepHashCode(new byte[][] {row.key(), row.value()}))
                .toList();
    }

    private void writeSmallFilesInSeveralLevels() throws IOException, RocksDBException {
        new DrivenStore(data, StoreKind.TABLES).close();
        try (RocksOptions options = new RocksOptions(StoreKind.TABLES, 16 << 20);
                RocksDB rocks = RocksDB.open(
                        options.options().setTargetFileSizeBase(16 << 10).setMaxBytesForLevelBase(256 << 10),
                        data.resolve("tables/current").toString());
                FlushOptions flush = new FlushOptions()) {
            for (int round = 0; round < 40; round++) {
                int first = random.nextInt(KEYS);
                rocks.deleteRange(key(first), key(first + 20));
                for (int i = 0; i < 300; i++) {
                    byte[] value = anyValue();
                    rocks.put(i == 0 ? STATE : key(random.nextInt(KEYS)), value);
                }
                rocks.delete(key(random.nextInt(KEYS)));
                rocks.flush(flush);
                // Otherwise the machine's speed would decide which files there are.
                while (rocks.getLongProperty("rocksdb.compaction-pending")
                                + rocks.getLongProperty("rocksdb.num-running-compactions")
                        > 0) {
                    Thread.onSpinWait();
                }
                if (round == 29) {
                    rocks.compactRange();
                }
            }
        }
    }

    private static byte[] key(int number) {
        return new ByteSink().writeByte(StoreKeys.ROWS).writeInt(number).toByteArray();
    }
}

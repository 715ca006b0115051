package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.TestThreads;
import io.twinlog.transactions.diskrows.DiskRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CopyReadersTest {
    private static final int TABLES = 3;
    private static final int ROWS = 40_000;
    private static final int PART_BYTES = 128 << 10;

    /** A tenth of the rows are of one group, and a few are large, so some runs are full long before their ends. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1, 1", "3, 1", "3, 3"})
    void thePartsOfAllStripesHaveEveryRowOnce(int helpers, int stripes) {
        try (Source source = new Source(helpers)) {
            byte[] start = source.cursorBeforeRows();
            List<String> seen = new ArrayList<>();
            int mostRuns = 0;
            for (int stripe = 0; stripe < stripes; stripe++) {
                for (byte[] cursor = start; cursor != null; ) {
                    MemoryCopy part = source.readers.readNow(new ByteSink()
                            .writeRaw(cursor)
                            .writeByte(stripe)
                            .writeByte(stripes)
                            .toByteArray());
                    ByteSource content = new ByteSource(part.content());
                    content.skip(1);
                    for (Writes row = new Writes(content); row.next(); ) {
                        seen.add(name(row.tableId(), row.key(), row.valueLength()));
                    }
                    mostRuns = Math.max(mostRuns, part.runs().size());
                    cursor = part.next();
                }
            }
            assertThat(seen.stream().sorted().toList())
                    .isEqualTo(source.written.stream().sorted().toList());
            assertThat(mostRuns).isEqualTo(helpers + 1);
        }
    }

    @Test
    void workersMayReadBesideACopyAndNoSafepointWaitsForASleepingHelper() {
        try (Source source = new Source(1)) {
            byte[] cursor =
                    Objects.requireNonNull(source.readers.readNow(new byte[0]).next());
            CountDownLatch held = new CountDownLatch(1);
            source.threads.onWorker(0, () -> assertDoesNotThrow(() -> held.await()));
            source.readers.readBesideWorkers(cursor, _ -> {});

            source.safepoint.resumeWorkers();
            Safepoint.Entry meanwhile = source.safepoint.enter(1);
            source.safepoint.leave(1);
            source.safepoint.stopWorkers();
            held.countDown();

            assertThat(meanwhile).isEqualTo(Safepoint.Entry.FREE);
        }
    }

    private static String name(int table, byte[] key, int valueLength) {
        return table + " " + HexFormat.of().formatHex(key) + " " + valueLength;
    }

    private static final class Source implements AutoCloseable, ApplyBacklog.Listener {
        final TestThreads threads;
        final Safepoint safepoint;
        final DiskRows diskRows;
        final MemoryState memory;
        final CopyReaders readers;
        final List<String> written = new ArrayList<>();

        Source(int helpers) {
            threads = new TestThreads(helpers);
            safepoint = new Safepoint(threads, threads);
            diskRows = new DiskRows(safepoint, 1, 1000, 1000);
            memory = new MemoryState(safepoint, new HistoryId(1, 1), 1, diskRows);
            readers = new CopyReaders(memory, safepoint, threads, PART_BYTES);
            ByteSink first = new ByteSink();
            MemoryEntry.begin(first, 1, 0);
            MemoryEntry.register(first, "n1", 0, schema());
            new ApplyBacklog(memory, safepoint, threads, threads, PART_BYTES, this)
                    .add(1, ByteBuffer.wrap(first.toByteArray()));
            Random random = new Random(helpers);
            for (int row = 0; row < TABLES * ROWS; row++) {
                int table = Schema.FIRST_TABLE_ID + row % TABLES;
                byte[] key = Keys.encode(List.of(Value.of(random.nextInt(10) == 0 ? -1 : row), Value.of(row)));
                byte[] value = new byte[1 + random.nextInt(random.nextInt(20_000) == 0 ? 2 * PART_BYTES : 20)];
                memory.tables().owned(table).put(new RowKey(key), value, 0, value.length, new ByteSink());
                written.add(name(table, key, value.length));
            }
        }

        /** In a table of the store's own, which is empty. */
        byte[] cursorBeforeRows() {
            return new ByteSink()
                    .writeVarLong(1L << Integer.SIZE)
                    .writeBytes(new byte[1])
                    .toByteArray();
        }

        private static Schema schema() {
            List<Column> columns = List.of(new Column("group", ColumnType.INT64), new Column("id", ColumnType.INT64));
            return new Schema(
                    1,
                    Schema.FIRST_TABLE_ID + TABLES,
                    IntStream.range(0, TABLES)
                            .mapToObj(number -> new Table(
                                    Schema.FIRST_TABLE_ID + number,
                                    new TableDefinition(
                                            "t" + number, Storage.MEMORY, columns, List.of("group", "id"), number == 1),
                                    List.of()))
                            .toList());
        }

        @Override
        public void onApplied(long index, ByteBuffer entry, OldRows oldRows, long lastPosition, long published) {}

        @Override
        public void onMark(byte[] mark) {}

        @Override
        public void close() {
            memory.tables().store(safepoint.stopWorkers()).close();
            diskRows.close();
            threads.close();
        }
    }
}

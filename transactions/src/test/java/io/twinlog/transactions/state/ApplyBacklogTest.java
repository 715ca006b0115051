package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.TestThreads;
import io.twinlog.transactions.diskrows.DiskRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real threads apply the same entries as the loop alone does. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ApplyBacklogTest {
    private static final int TABLE = Schema.FIRST_TABLE_ID;
    private static final int LARGE_ENTRY_BYTES = 8 << 10;
    /** Enough for a hashed table to have segments of one part, and then to lose them again. */
    private static final int GROUPS = 30_000;

    enum Kind {
        HASHED,
        ORDERED,
        INDEXED
    }

    private final Random random = new Random(1);
    private long position;

    @ParameterizedTest
    @EnumSource
    void manyAppliersLeaveTheRowsAndOldRowsOfOne(Kind kind) {
        try (Follower alone = new Follower(kind, 0);
                Follower shared = new Follower(kind, Appliers.MOST)) {
            for (int phase = 0; phase < 6; phase++) {
                for (int left = 150; left > 0; left--) {
                    byte[] entry = phase % 2 == 0 ? mostlyPuts() : deletesOfEvery(150, left - 1);
                    boolean endsPass = random.nextInt(6) == 0;
                    alone.take(entry, endsPass);
                    shared.take(entry, endsPass);
                }
                alone.backlog.finishAll();
                shared.backlog.finishAll();

                assertThat(shared.oldRowHashes).isEqualTo(alone.oldRowHashes);
                assertThat(shared.rows(TABLE)).isEqualTo(alone.rows(TABLE));
                assertThat(shared.rows(TABLE).isEmpty()).isEqualTo(phase % 2 == 1);
                if (kind == Kind.INDEXED) {
                    assertThat(shared.rows(TABLE + 1)).isEqualTo(alone.rows(TABLE + 1));
                }
            }
            assertThat(shared.mostShares).isEqualTo(Appliers.MOST);
        }
    }

    @Test
    void noWorkerRunsUntilTheRoundHasEnded() {
        try (Follower follower = new Follower(Kind.HASHED, Appliers.MOST)) {
            CountDownLatch held = new CountDownLatch(1);
            follower.threads.onWorker(0, () -> assertDoesNotThrow(() -> held.await()));
            follower.take(mostlyPuts(), true);

            follower.safepoint.resumeWorkers();
            Safepoint.Entry meanwhile = follower.safepoint.enter(1);
            long positionMeanwhile = follower.memory.position();
            held.countDown();
            follower.safepoint.leave(1);
            follower.backlog.finishAll();
            follower.safepoint.resumeWorkers();

            assertThat(meanwhile).isEqualTo(Safepoint.Entry.REFUSED);
            assertThat(positionMeanwhile).isZero();
            assertThat(follower.safepoint.enter(1)).isEqualTo(Safepoint.Entry.FREE);
            assertThat(follower.memory.position()).isOne();
            follower.safepoint.leave(1);
        }
    }

    @Test
    void theLoopAppliesWhatHelpersHaveLeftForTooLong() {
        try (Follower follower = new Follower(Kind.HASHED, 1)) {
            CountDownLatch held = new CountDownLatch(1);
            follower.threads.onWorker(0, () -> assertDoesNotThrow(() -> held.await()));
            follower.take(mostlyPuts(), true);

            follower.backlog.poll(follower.threads.nowNanos() + TimeUnit.MILLISECONDS.toNanos(20), false);
            held.countDown();

            assertThat(follower.memory.position()).isOne();
        }
    }

    @Test
    void smallDeletesOfLargeRowsDoNotPileUpTheirOldRows() {
        try (Follower follower = new Follower(Kind.HASHED, 0)) {
            byte[] large = new byte[1 << 20];
            for (byte[] value : Arrays.asList(large, null)) {
                for (int group = 0; group < 40; group++) {
                    byte[] key = key(group, 0);
                    follower.take(
                            entry(out -> Writes.append(out, new TableRef(TABLE, false), key, value, null)), false);
                }
                follower.backlog.finishAll();
            }

            assertThat(follower.largestOldRowsArray).isBetween(1 << 20, 17 << 20);
        }
    }

    /** A tenth are of one group, which so becomes a tree. */
    private byte[] mostlyPuts() {
        return entry(out -> {
            for (int left = random.nextInt(200, 1000); left > 0; left--) {
                byte[] key = random.nextInt(10) == 0
                        ? key(0, random.nextInt(GROUPS / 10))
                        : key(random.nextInt(GROUPS), random.nextInt(2));
                ByteSink value = new ByteSink().writeByte(0);
                Values.write(Value.of("v".repeat(random.nextInt(60))), value);
                Writes.append(
                        out,
                        new TableRef(TABLE, false),
                        key,
                        random.nextInt(8) == 0 ? null : value.toByteArray(),
                        null);
            }
        });
    }

    private byte[] deletesOfEvery(int stride, int first) {
        return entry(out -> {
            for (int number = first; number < GROUPS; number += stride) {
                for (byte[] key : List.of(key(number, 0), key(number, 1), key(0, number))) {
                    Writes.append(out, new TableRef(TABLE, false), key, null, null);
                }
            }
        });
    }

    private byte[] entry(Consumer<ByteSink> writes) {
        ByteSink out = new ByteSink();
        MemoryEntry.begin(out, 1, position++);
        int start = MemoryEntry.beginCommit(out);
        writes.accept(out);
        MemoryEntry.endCommit(out, start, 0, 0, new ByteSink());
        return out.toByteArray();
    }

    private static byte[] key(int group, int id) {
        return Keys.encode(List.of(Value.of(group), Value.of(id)));
    }

    private static Schema schemaOf(Kind kind) {
        List<Column> columns = List.of(
                new Column("group", ColumnType.INT64),
                new Column("id", ColumnType.INT64),
                new Column("text", ColumnType.STRING));
        Index index = new Index(TABLE + 1, new IndexDefinition("i", List.of("text"), false), Index.State.READY, "");
        Table table = new Table(
                TABLE,
                new TableDefinition("t", Storage.MEMORY, columns, List.of("group", "id"), kind == Kind.ORDERED),
                kind == Kind.INDEXED ? List.of(index) : List.of());
        return new Schema(1, TABLE + 2, List.of(table));
    }

    private static final class Follower implements ApplyBacklog.Listener, AutoCloseable {
        final TestThreads threads;
        final Safepoint safepoint;
        final DiskRows diskRows;
        final MemoryState memory;
        final ApplyBacklog backlog;
        final List<Integer> oldRowHashes = new ArrayList<>();
        int mostShares;
        int largestOldRowsArray;
        /** Passes are dated to the start, so that nothing depends on how fast this machine is. */
        private final long startNanos = System.nanoTime();

        private long index;

        Follower(Kind kind, int helpers) {
            threads = new TestThreads(helpers);
            safepoint = new Safepoint(threads, threads);
            diskRows = new DiskRows(safepoint, 1, 1000, 1000);
            memory = new MemoryState(safepoint, new HistoryId(1, 1), 1, diskRows);
            backlog = new ApplyBacklog(memory, safepoint, threads, threads, LARGE_ENTRY_BYTES, this);
            ByteSink first = new ByteSink();
            MemoryEntry.begin(first, 1, 0);
            MemoryEntry.register(first, "n1", 0, schemaOf(kind));
            take(first.toByteArray(), false);
        }

        void take(byte[] entry, boolean endsPass) {
            // As in the log, the entry lies among other bytes.
            byte[] around =
                    new ByteSink().writeInt(-1).writeRaw(entry).writeInt(-1).toByteArray();
            backlog.add(++index, ByteBuffer.wrap(around, Integer.BYTES, entry.length));
            if (endsPass) {
                backlog.poll(startNanos, true);
            }
        }

        List<ByteBuffer> rows(int table) {
            List<ByteBuffer> rows = new ArrayList<>();
            memory.tables()
                    .owned(table)
                    .scan(
                            new byte[0],
                            null,
                            null,
                            (row, keyLength, valueLength) ->
                                    rows.add(ByteBuffer.wrap(Arrays.copyOf(row, keyLength + valueLength))));
            return rows;
        }

        @Override
        public void onApplied(long logIndex, ByteBuffer entry, OldRows oldRows, long lastPosition, long published) {
            mostShares = Math.max(mostShares, oldRows.shares().size());
            largestOldRowsArray =
                    Math.max(largestOldRowsArray, oldRows.shares().getFirst().array().length);
            int hash = 0;
            for (int image = 0; oldRows.shares().stream().anyMatch(ByteSource::hasRemaining); image++) {
                ByteSource share = oldRows.shareOf(image);
                int length = share.readInt();
                hash = Objects.hash(hash, length, Arrays.hashCode(share.readRaw(Math.max(length, 0))));
            }
            oldRowHashes.add(hash);
        }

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

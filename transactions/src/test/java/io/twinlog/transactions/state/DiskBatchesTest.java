package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.StoredRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A batch is its commits one after another, whenever the node restarts and however much of it is settled. */
class DiskBatchesTest {
    private static final TableRef TABLE = new TableRef(100, true);

    private static final class Seat {
        final NavigableMap<byte[], byte[]> store = new TreeMap<>(Arrays::compareUnsigned);
        final DiskState state = new DiskState();

        Seat() {
            state.load(List.of());
            reset();
        }

        void reset() {
            WriteBatch effects = new WriteBatch();
            state.reset(state.applied() + 1, state.epoch() + 1, effects);
            write(effects);
            apply(new DiskCommand.Register(state.registration() + 1));
        }

        void apply(DiskCommand command) {
            applyAt(state.applied() + 1, command);
        }

        void applyAt(long index, DiskCommand command) {
            WriteBatch effects = new WriteBatch();
            state.apply(index, command.encode(), effects);
            write(effects);
        }

        void write(WriteBatch effects) {
            for (WriteBatch.Change change : effects.changes()) {
                switch (change) {
                    case WriteBatch.Put put -> store.put(put.key(), put.value());
                    case WriteBatch.Delete delete -> store.remove(delete.key());
                    case WriteBatch.DeleteRange range ->
                        store.subMap(range.from(), range.to()).clear();
                }
            }
        }

        List<StoredRow> engineState() {
            byte engine = DiskKeys.state(DiskKeys.HEAD).toByteArray()[0];
            return store.subMap(new byte[] {engine}, new byte[] {(byte) (engine + 1)}).entrySet().stream()
                    .map(row -> new StoredRow(row.getKey(), row.getValue()))
                    .toList();
        }

        /** It learns its last entry's index from the next. */
        void restart() {
            long applied = state.applied();
            state.load(engineState());
            applyAt(applied, new DiskCommand.Register(0));
        }

        List<String> rows() {
            return texts(store.subMap(DiskKeys.tableStart(TABLE.id()), DiskKeys.tableStart(TABLE.id() + 1)));
        }

        List<String> outcomes() {
            return state.outcomes().entrySet().stream()
                    .map(each -> each.getKey() + " " + each.getValue().diskIndex() + " "
                            + each.getValue().position() + " "
                            + Arrays.hashCode(each.getValue().result()))
                    .sorted()
                    .toList();
        }
    }

    private static List<String> texts(Map<byte[], byte[]> rows) {
        return rows.entrySet().stream()
                .map(row -> Arrays.toString(row.getKey()) + Arrays.hashCode(row.getValue()))
                .toList();
    }

    private static DiskCommand.Commit commit(long registration, CallId call, SplittableRandom random) {
        byte[] result = new byte[random.nextInt(10) == 0 ? random.nextInt(6000) : random.nextInt(8)];
        random.nextBytes(result);
        ByteSink writes = new ByteSink();
        byte[] value = random.nextInt(4) == 0 ? null : new byte[] {1, (byte) random.nextInt()};
        Writes.append(writes, TABLE, new byte[] {(byte) random.nextInt(20)}, value, null);
        Author author = new Author(List.of("", "ada", "bob").get(random.nextInt(3)), List.of());
        return new DiskCommand.Commit(
                registration, call, result, null, writes.toByteArray(), new CommitTime(1, 2, 3), author);
    }

    static LongStream seeds() {
        return LongStream.range(0, 40);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itEqualsLoneCommits(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Seat lone = new Seat();
        Seat batching = new Seat();
        Seat restarting = new Seat();
        List<Seat> seats = List.of(lone, batching, restarting);
        List<CallId> open = new ArrayList<>();
        long sequence = 0;
        long position = 0;
        for (int round = 0; round < 60; round++) {
            long registration = lone.state.registration();
            List<DiskCommand.Commit> commits = new ArrayList<>();
            for (int left = 1 + random.nextInt(12); left > 0; left--) {
                open.add(new CallId(random.nextInt(4), ++sequence));
                commits.add(commit(registration, open.getLast(), random));
            }
            commits.forEach(lone::apply);
            DiskCommand batch = commits.size() == 1 ? commits.getFirst() : new DiskCommand.Batch(registration, commits);
            batching.apply(batch);
            restarting.apply(batch);
            if (random.nextBoolean()) {
                restarting.restart();
            }

            List<Long> positions = LongStream.range(
                            position + 1,
                            position + 1 + random.nextInt(lone.state.outbox().size() + 1))
                    .boxed()
                    .toList();
            position += positions.size();
            List<CallId> leaving =
                    open.stream().filter(_ -> random.nextInt(3) == 0).toList();
            open.removeAll(leaving);
            DiskCommand settle = random.nextBoolean()
                    ? new DiskCommand.Settle(registration, positions, leaving, List.of())
                    : new DiskCommand.Settle(registration, positions, List.of(), leaving);
            seats.forEach(seat -> seat.apply(settle));
            restarting.restart();
            if (random.nextInt(10) == 0) {
                seats.forEach(Seat::reset);
            }

            assertThat(texts(restarting.store)).isEqualTo(texts(batching.store));
            assertAlike(restarting, lone);
        }
        assertThat(finishedForABackup(batching)).isEqualTo(finishedForABackup(lone));
    }

    private static void assertAlike(Seat seat, Seat lone) {
        assertThat(seat.rows()).isEqualTo(lone.rows());
        assertThat(seat.outcomes()).isEqualTo(lone.outcomes());
        assertThat(seat.state.outbox().keySet()).isEqualTo(lone.state.outbox().keySet());
        assertThat(seat.state.outbox().values().stream().map(DiskCommand::encode))
                .containsExactlyElementsOf(lone.state.outbox().values().stream()
                        .map(DiskCommand::encode)
                        .toList());
        assertThat(seat.state.lastDiskIndex()).isEqualTo(lone.state.applied());
        assertThat(seat.state.abandonedThrough()).isEqualTo(lone.state.abandonedThrough());
        assertThat(seat.state.outcomeBytes()).isEqualTo(lone.state.outcomeBytes());
        assertThat(seat.state.outboxBytes()).isEqualTo(lone.state.outboxBytes());
    }

    private static List<Object> finishedForABackup(Seat seat) {
        StoredState stored = new StoredState();
        List<StoredRow> rows = seat.engineState();
        rows.forEach(stored::add);
        WriteBatch effects = new WriteBatch();
        List<UnsettledCommit> unsettled = stored.unsettledCommits();
        rows.forEach(row -> stored.finish(row, effects));
        seat.write(effects);
        seat.restart();
        assertThat(seat.state.outbox()).isEmpty();
        assertThat(seat.state.outcomes()).isEmpty();
        return List.of(unsettled, seat.rows(), seat.state.settledThrough());
    }

    @Test
    void aCopyResumesBeforeTheEntryOfItsOldestUnsettledCommit() {
        SplittableRandom random = new SplittableRandom(1);
        Seat seat = new Seat();
        for (int batch = 0; batch < 2; batch++) {
            int first = 10 * batch;
            seat.apply(new DiskCommand.Batch(
                    1,
                    IntStream.range(first, first + 10)
                            .mapToObj(sequence -> commit(1, new CallId(1, sequence), random))
                            .toList()));
        }
        long second = seat.state.applied();
        seat.apply(new DiskCommand.Settle(1, LongStream.range(1, 14).boxed().toList(), List.of(), List.of()));

        assertThat(seat.state.firstHeldBack(seat.engineState())).isEqualTo(second);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aBatchThatIsCutShortIsMalformed(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        byte[] whole = new DiskCommand.Batch(
                        1, List.of(commit(1, new CallId(1, 1), random), commit(1, new CallId(1, 2), random)))
                .encode();

        assertThat(DiskCommand.decode(whole).encode()).isEqualTo(whole);
        assertThatThrownBy(() -> DiskCommand.decode(Arrays.copyOf(whole, random.nextInt(whole.length))))
                .isInstanceOf(MalformedException.class);
    }
}

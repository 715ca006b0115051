package io.twinlog.cluster.disklog;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.StoredRow;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a {@link DiskImage}, one store call after another. */
final class DiskLoader {
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 4 << 20;

    private final Store logStore;
    private final Store tableStore;
    private final DiskMachine machine;
    private final Consumer<DiskImage> loaded;
    private final Consumer<String> damaged;

    /** The tables are seldom further behind the log than this, unless they were lost. */
    private final long mostTailBytes;

    private long tailBytes;
    private boolean tailIsPartial;

    DiskLoader(ClusterContext context, DiskMachine machine, Consumer<DiskImage> loaded, Consumer<String> damaged) {
        this.logStore = context.ports.logStore();
        this.tableStore = context.ports.tableStore();
        ClusterSettings.Sizes sizes = context.settings.sizes();
        this.mostTailBytes = sizes.tableFlushBytes() + 4L * sizes.inFlightBytes();
        this.machine = machine;
        this.loaded = loaded;
        this.damaged = damaged;
    }

    void start() {
        List<byte[]> logKeys = List.of(
                LogKeys.IDENTITY,
                LogKeys.RESTORE_MARK,
                LogKeys.BALLOT,
                LogKeys.WITNESSED,
                LogKeys.LOG_START,
                LogKeys.FLUSH_COUNT,
                LogKeys.FORK,
                LogKeys.COMMITTED,
                LogKeys.CONDEMNED,
                LogKeys.SUSPECT,
                LogKeys.EPOCH_ABOVE,
                LogKeys.HOLDS_DROPPED_ROWS);
        logStore.get(
                logKeys,
                log -> tableStore.get(
                        List.of(DiskTables.APPLIED, DiskTables.HEADER, StoreKeys.disputes(), DiskTables.CONDEMNED),
                        tables -> readRows(log, tables)));
    }

    private void readRows(List<Optional<byte[]>> log, List<Optional<byte[]>> tables) {
        LogMark applied = decode(tables.getFirst(), LogMark::read).orElse(LogMark.START);
        // A survivor that starts a new cluster applies its whole log.
        long applicable = log.get(1).isPresent()
                ? Long.MAX_VALUE
                : decode(log.get(7), ByteSource::readLong).orElse(0L);
        byte[] engineEnd = {StoreKeys.ENGINE + 1};
        List<StoredRow> state = new ArrayList<>();
        tables.get(2).ifPresent(disputes -> state.add(new StoredRow(StoreKeys.disputes(), disputes)));
        scan(
                tableStore,
                new byte[] {StoreKeys.ENGINE},
                engineEnd,
                state,
                _ -> false,
                engine -> scan(
                        logStore,
                        LogKeys.entry(applied.index()),
                        LogKeys.ENTRIES_END,
                        new ArrayList<>(),
                        page -> cutsTail(page, applicable),
                        entries -> {
                            DiskImage image;
                            try {
                                machine.check(engine);
                                LogMark logStart =
                                        decode(log.get(4), LogMark::read).orElse(LogMark.START);
                                image = new DiskImage(
                                        decode(log.get(0), DiskIdentity::read).orElse(null),
                                        decode(log.get(1), ByteSource::readByte).orElse(0),
                                        decode(log.get(10), ByteSource::readLong)
                                                .orElse(0L),
                                        decode(log.get(2), RaftCodec::readBallot)
                                                .orElse(Ballot.NONE),
                                        decode(log.get(5), ByteSource::readLong).orElse(0L),
                                        decode(log.get(7), ByteSource::readLong).orElse(0L),
                                        decode(log.get(6), Fork::read).orElse(null),
                                        decode(log.get(3), in -> in.readList(Sighting::read))
                                                .orElse(List.of()),
                                        logStart,
                                        applied,
                                        decode(tables.get(1), DiskTables.Header::read)
                                                .orElse(null),
                                        engine,
                                        tailAfter(applied.position(), logStart.position(), entries),
                                        tailIsPartial,
                                        decode(log.get(8).or(tables::getLast), ByteSource::readLong)
                                                .orElse(0L),
                                        decode(log.get(9), ByteSource::readVarLong)
                                                .orElse(0L),
                                        log.get(11).map(value -> !Arrays.equals(value, LogEraser.DONE)));
                            } catch (MalformedException malformed) {
                                damaged.accept(String.valueOf(malformed.getMessage()));
                                return;
                            }
                            loaded.accept(image);
                        }));
    }

    /**
     * Returns null if the stored log does not contain the applied entry. That can happen because the tables also take
     * checkpoints, and committed entries that this node's log has not yet flushed.
     */
    private static @Nullable List<Entry> tailAfter(Position applied, Position logStart, List<StoredRow> rows) {
        List<Entry> entries = rows.stream()
                .map(row -> RaftCodec.readEntry(new ByteSource(row.value())))
                .toList();
        if (!applied.equals(logStart)) {
            if (entries.isEmpty() || !entries.getFirst().position().equals(applied)) {
                return null;
            }
            entries = entries.subList(1, entries.size());
        }
        if (!entries.isEmpty() && entries.getLast().index() != applied.index() + entries.size()) {
            throw new MalformedException("entries are missing from the log");
        }
        return entries;
    }

    private boolean cutsTail(List<StoredRow> page, long applicable) {
        // The first entry of a tail may have been applied, so its size alone must not end the reading.
        tailBytes += page.stream()
                        .skip(tailBytes == 0 ? 1 : 0)
                        .mapToLong(row -> row.value().length)
                        .sum()
                + 1;
        tailIsPartial = tailBytes > mostTailBytes
                && Arrays.compareUnsigned(page.getLast().key(), LogKeys.entry(applicable)) <= 0;
        return tailIsPartial;
    }

    /** @param enough is shown each page that others follow */
    private void scan(
            Store store,
            byte[] from,
            byte[] to,
            List<StoredRow> rows,
            Predicate<List<StoredRow>> enough,
            Consumer<List<StoredRow>> done) {
        store.scan(from, to, PAGE_ROWS, (int) Math.min(PAGE_BYTES, mostTailBytes), page -> {
            rows.addAll(page.rows());
            if (page.more() && !enough.test(page.rows())) {
                byte[] last = rows.getLast().key();
                scan(store, Arrays.copyOf(last, last.length + 1), to, rows, enough, done);
            } else {
                done.accept(rows);
            }
        });
    }

    private static <T> Optional<T> decode(Optional<byte[]> value, Function<ByteSource, T> reader) {
        return value.map(ByteSource::new).map(reader);
    }
}

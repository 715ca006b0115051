package io.twinlog.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.ChangeLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the rows of dropped tables and indexes from the files. Left alone, RocksDB only hides a deleted range until
 * other writes happen to merge those files, which may be never. A note is written together with each such deletion and
 * removed after the merge, so the work survives a crash and travels with a checkpoint.
 *
 * <p>It also merges the files where a scan has had to step over many deleted rows, as at the head of a queue.
 */
final class Reclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
    private static final byte[] NOTES = {StoreKeys.STORE};
    /** Drops that come close together share one flush and one merge. */
    private static final long PERIOD_SECONDS = 5;

    /** A bulk load cuts the change log every few seconds, and its own merges remove most of that. */
    private static final int PERIODS_FOR_CHANGE_LOG = 60;

    private static final int MOST_GAPS = 64;

    final MergeTrigger trigger;

    private final ColumnFamilies families;
    private final RocksDB rocks;
    private final BlockingQueue<RangeScan.Gap> gaps = new ArrayBlockingQueue<>(MOST_GAPS);
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tables-reclaimer", true));

    private final Set<ByteBuffer> mergedCuts = new HashSet<>();
    private int periodsWaited;

    Reclaimer(ColumnFamilies families, long memtableBytes) {
        this.families = families;
        this.rocks = families.rocks;
        this.trigger = new MergeTrigger(families, memtableBytes);
        var _ = thread.scheduleWithFixedDelay(this::tryToReclaim, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    static void note(WriteBatch.DeleteRange range, org.rocksdb.WriteBatch batch) throws RocksDBException {
        ByteSink key = new ByteSink().writeRaw(NOTES).writeBytes(range.from()).writeBytes(range.to());
        batch.put(key.toByteArray(), new byte[0]);
    }

    /** From any thread. A gap that finds no room is noted again by the next scan. */
    void noteGap(RangeScan.Gap gap) {
        if (gaps.stream().noneMatch(known -> known.covers(gap))) {
            var _ = gaps.offer(gap);
        }
    }

    /** A merge that fails also fails the store's next write, and is reported then. */
    private void tryToReclaim() {
        try {
            trigger.review();
            if (++periodsWaited >= PERIODS_FOR_CHANGE_LOG
                    || !notes(rocks).stream().allMatch(Reclaimer::isOfChangeLog)) {
                periodsWaited = 0;
                reclaim();
            }
            closeGaps();
        } catch (RocksDBException e) {
            LOG.debug("Deleted rows are still to be removed from the files", e);
        }
    }

    /**
     * Returns once the files hold nothing of any range that was deleted before the call. While there is a snapshot, a merge keeps the
     * rows that it can see. Then only the change log's later segments go.
     */
    synchronized void reclaim() throws RocksDBException {
        List<byte[]> notes = notes(rocks);
        if (notes.isEmpty()) {
            return;
        } else if (rocks.getLongProperty("rocksdb.num-snapshots") > 0) {
            mergeNewCuts(notes);
            return;
        }
        mergedCuts.clear();
        try (FlushOptions flush = new FlushOptions();
                WriteOptions how = new WriteOptions()) {
            rocks.flush(flush.setWaitForFlush(true), families.all());
            if (!notes.stream().allMatch(Reclaimer::isCut)) {
                erasePassedValues();
            }
            // Rows pass through the engine's outbox on their way to their table.
            merge(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ROWS});
            for (byte[] note : notes) {
                ByteSource range = rangeIn(note);
                merge(range.readBytes(), range.readBytes());
                rocks.delete(how.setDisableWAL(true), note);
            }
            // The list of files has the first and last key of each that it ever had. This flush begins a new list.
            rocks.setDBOptions(RocksOptions.newListOfFilesAtEachChange(true));
            try {
                rocks.flush(flush, families.all());
            } finally {
                rocks.setDBOptions(RocksOptions.newListOfFilesAtEachChange(false));
            }
        }
    }

    /** Their notes stay, for what the snapshot still holds. */
    private void mergeNewCuts(List<byte[]> notes) throws RocksDBException {
        for (byte[] note : notes) {
            if (isCut(note) && mergedCuts.add(ByteBuffer.wrap(note))) {
                ByteSource range = rangeIn(note);
                merge(range.readBytes(), range.readBytes());
            }
        }
    }

    private static ByteSource rangeIn(byte[] note) {
        return new ByteSource(note, NOTES.length, note.length - NOTES.length);
    }

    private static boolean isOfChangeLog(byte[] note) {
        byte[] from = rangeIn(note).readBytes();
        return from.length > 0 && from[0] == StoreKeys.CHANGES;
    }

    /** Whole segments of the change log take their blob files with them. */
    private static boolean isCut(byte[] note) {
        return isOfChangeLog(note) && startsSegment(rangeIn(note).readBytes());
    }

    private static boolean startsSegment(byte[] key) {
        ByteSource afterKind = new ByteSource(key, 1, key.length - 1);
        return afterKind.remaining() == 2 * Integer.BYTES && (int) afterKind.readLong() == ChangeLog.COMMITS;
    }

    private void closeGaps() throws RocksDBException {
        for (RangeScan.Gap gap : List.copyOf(gaps)) {
            merge(gap.from(), gap.to());
            gaps.remove(gap);
        }
    }

    /** Leaves in the files only the newest form of each row in the range, unless there is a snapshot. */
    synchronized void erase(byte[] from, byte[] to) throws RocksDBException {
        merge(from, to);
        if (families.holding(from, to).size() > 1) {
            erasePassedValues();
        }
    }

    private void erasePassedValues() throws RocksDBException {
        for (ColumnFamilyHandle family : families.passing()) {
            moveLiveValues(rocks, family);
        }
    }

    /** A merge leaves blob files as they are, unless it is told to write all their live values anew. */
    static void moveLiveValues(RocksDB rocks, ColumnFamilyHandle family) throws RocksDBException {
        rocks.setOptions(family, RocksOptions.movingValuesInMerges(true));
        try {
            merge(rocks, family, null, null);
        } finally {
            rocks.setOptions(family, RocksOptions.movingValuesInMerges(false));
        }
    }

    private void merge(byte[] from, byte[] to) throws RocksDBException {
        for (ColumnFamilyHandle family : families.holding(from, to)) {
            merge(rocks, family, from, to);
        }
    }

    static void merge(RocksDB rocks, ColumnFamilyHandle family, byte @Nullable [] from, byte @Nullable [] to)
            throws RocksDBException {
        try (CompactRangeOptions how = new CompactRangeOptions()) {
            // Otherwise a file that holds only deletes may be moved to the last level as it is.
            how.setBottommostLevelCompaction(CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
            rocks.compactRange(family, from, to, how);
        }
    }

    /** One for each range that is still to be removed. */
    static List<byte[]> notes(RocksDB rocks) throws RocksDBException {
        List<byte[]> notes = new ArrayList<>();
        try (RocksIterator cursor = rocks.newIterator()) {
            for (cursor.seek(NOTES); cursor.isValid(); cursor.next()) {
                notes.add(cursor.key());
            }
            cursor.status();
        }
        return notes;
    }

    /** Breaks off any merge. The database can then only be closed. */
    @Override
    public void close() {
        rocks.cancelAllBackgroundWork(false);
        thread.close();
    }
}

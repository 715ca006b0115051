package io.twinlog.server.storage;

import io.twinlog.ports.Store.Page;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.WriteOptions;

/** One open RocksDB folder. Every call blocks. One thread writes, and any number read. */
final class Database implements AutoCloseable {
    /** A scan steps over this many deleted rows in about a millisecond. */
    private static final int SHORT_GAP = 5_000;

    /** A gap this long is worth a merge of its files. */
    private static final int LONG_GAP = 20_000;

    private static final int PAGE_BYTES = 256 << 10;
    private static final int CHANGE_BYTES = 32;
    private static final int KEPT_BATCH_BYTES = 2 << 20;

    private final Path home;
    private final StoreKind kind;
    private final RocksOptions options;
    private final SyncMark mark;
    private final byte[] seal;
    private final ColumnFamilies families;
    private final RocksDB rocks;
    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    /** Only for the tables. */
    private final @Nullable Reclaimer reclaimer;

    private final @Nullable LogReclaimer logReclaimer;

    /** Writes that fit use this again, since fresh pages cost more than the copy into them. */
    private final org.rocksdb.WriteBatch keptBatch;

    /** Guarded by the mark. */
    private long flushed;

    /** The tables have none. */
    private final @Nullable LargeValues largeValues;

    private boolean takesOutLargeValues;
    private boolean allSynced;
    private @Nullable RedoLog redo;
    private volatile @Nullable RedoReserve reserve;

    /** What the redo log held at the opening, until that has been replayed. */
    private RedoLog.Tail tail;

    private Database(Path home, StoreKind kind, RocksOptions options, SyncMark mark, boolean writable)
            throws IOException, RocksDBException {
        this.home = home;
        this.kind = kind;
        this.options = options;
        this.mark = mark;
        seal = kind == StoreKind.LOG ? WriteAheadFile.sealOf(home) : new byte[0];
        tail = kind == StoreKind.LOG ? RedoLog.read(home, mark) : RedoLog.Tail.NONE;
        families = new ColumnFamilies(
                home, writable ? options.options() : options.readOnly(), options.passing(), writable);
        rocks = families.rocks;
        reclaimer = writable && kind == StoreKind.TABLES
                ? new Reclaimer(families, options.options().writeBufferSize())
                : null;
        logReclaimer = writable && kind == StoreKind.LOG ? new LogReclaimer(families) : null;
        largeValues = kind == StoreKind.LOG ? new LargeValues(home) : null;
        keptBatch = new org.rocksdb.WriteBatch(writable ? KEPT_BATCH_BYTES : 0);
    }

    static void create(Path folder, StoreKind kind, long memoryBytes) throws IOException {
        RocksLibrary.load();
        try (RocksOptions options = new RocksOptions(kind, memoryBytes)) {
            RocksDB.open(options.options().setCreateIfMissing(true), folder.toString())
                    .closeE();
        } catch (RocksDBException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** Replays the write-ahead log up to its first bad record, after a dry run that leaves damaged files as they are. */
    static Database open(Path folder, StoreKind kind, long memoryBytes) throws IOException {
        openToRead(folder, kind, memoryBytes).close();
        Database database = open(folder, kind, new RocksOptions(kind, memoryBytes), true);
        try {
            database.replay();
            database.lend(0);
            return database;
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** Confirmed writes that RocksDB's files may lack. There are none unless the database is open only to be read, or has a {@link #refusal}. */
    WriteBatch toReplay() {
        if (reserve != null) {
            return reserve.writes();
        }
        return tail.isNeededAfter(rocks.getLatestSequenceNumber()) ? tail.writes() : new WriteBatch();
    }

    private void replay() throws IOException {
        WriteBatch writes = toReplay();
        if (!writes.changes().isEmpty()) {
            writeAsTheyAre(List.of(writes), true);
        }
        tail = RedoLog.Tail.NONE;
        if (largeValues != null) {
            largeValues.load(
                    scan(LargeValues.LIST_START, LargeValues.LIST_END, Integer.MAX_VALUE, Integer.MAX_VALUE, null)
                            .rows());
        }
    }

    /** From now on release 0.5 must not open the folder, since it would miss writes after a power cut. */
    void useRedoLog() throws IOException {
        redo = RedoLog.open(home);
    }

    /** See {@link ColumnFamilies} for the tables, and {@link LargeValues} for the log. Only the writer may call it. */
    void keepPassingRowsApart() throws IOException {
        takesOutLargeValues = kind == StoreKind.LOG;
        try {
            if (kind == StoreKind.TABLES && !families.hasPassing()) {
                families.addPassing(options.passing(), snapshots);
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** Its memtables may take so much beyond its own memory. */
    void lend(long bytes) throws IOException {
        try {
            if (reclaimer != null) {
                reclaimer.trigger.lend(bytes);
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** Why RocksDB takes no more writes, if a {@link RedoReserve} has taken them in its place. */
    Optional<IOException> refusal() {
        return Optional.ofNullable(reserve).map(RedoReserve::refusal);
    }

    boolean usesRedoLog() {
        return redo != null;
    }

    /** Changes no file. Throws a {@link DamageException} unless all that was synced is there. */
    static Database openToRead(Path folder, StoreKind kind, long memoryBytes) throws IOException {
        RocksLibrary.load();
        Database database = open(folder, kind, new RocksOptions(kind, memoryBytes), false);
        try {
            database.checkWhole(folder);
            return database;
        } catch (IOException e) {
            database.close();
            throw e;
        }
    }

    /** Changes no file, and takes whatever is left of them. */
    static Database openRemains(Path folder, StoreKind kind, long memoryBytes) throws IOException {
        RocksLibrary.load();
        return open(folder, kind, new RocksOptions(kind, memoryBytes, false), false);
    }

    private static Database open(Path folder, StoreKind kind, RocksOptions options, boolean writable)
            throws IOException {
        SyncMark mark = null;
        Database database = null;
        try {
            LogRecords.checkTypes(folder);
            mark = new SyncMark(folder);
            database = new Database(folder, kind, options, mark, writable);
            database.families.findBorders();
            return database;
        } catch (RocksDBException e) {
            if (database != null) {
                database.close();
            }
            throw DamageException.from(e);
        } finally {
            if (database == null) {
                options.close();
                if (mark != null) {
                    mark.close();
                }
            }
        }
    }

    private void checkWhole(Path folder) throws IOException {
        try {
            int notes = kind == StoreKind.TABLES ? Reclaimer.notes(rocks).size() : 0;
            mark.checkReached(rocks.getLatestSequenceNumber(), notes);
            if (!tail.whole() || tail.base() > rocks.getLatestSequenceNumber()) {
                throw new DamageException(folder.resolve(RedoLog.FILE) + " is damaged, or does not continue the log");
            }
            WriteAheadFile.checkAll(folder, seal, mark.isReliable(), rocks.getLatestSequenceNumber());
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    void write(List<WriteBatch> batches, boolean sync) throws IOException {
        if (largeValues == null || reserve != null) {
            writeAsTheyAre(batches, sync);
            return;
        }
        // A write that fits the redo log takes one flush there, and would take two this way.
        boolean isLarge = takesOutLargeValues && encodedBytes(batches) > RedoLog.LARGEST_RECORD;
        writeAsTheyAre(isLarge ? List.of(largeValues.takeFrom(batches)) : batches, sync);
        List<WriteBatch.DeleteRange> cuts = deletedRanges(batches);
        if (!cuts.isEmpty() && mayDeleteFiles()) {
            giveUp(largeValues, new LogCuts(rocks, largeValues).emptied(), new WriteBatch());
            cuts.forEach(Objects.requireNonNull(logReclaimer)::onCut);
        }
    }

    private static List<WriteBatch.DeleteRange> deletedRanges(List<WriteBatch> batches) {
        return batches.stream()
                .flatMap(batch -> batch.changes().stream())
                .filter(WriteBatch.DeleteRange.class::isInstance)
                .map(WriteBatch.DeleteRange.class::cast)
                .toList();
    }

    private boolean mayDeleteFiles() {
        return reserve == null && snapshots.isEmpty();
    }

    /** The write that strikes them off the list also makes the cut durable, before any of them goes. */
    private void giveUp(LargeValues values, List<LargeValues.Listed> files, WriteBatch rescued) throws IOException {
        if (!files.isEmpty()) {
            files.forEach(file -> rescued.delete(file.key()));
            writeAsTheyAre(List.of(rescued), true);
            if (reserve == null) {
                values.delete(files);
            }
        }
    }

    /** Gives up each file of {@link LargeValues} that holds what was cut. Only the writer may call it. Returns false if it cannot now. */
    boolean giveUpCutFiles() throws IOException {
        if (largeValues == null) {
            return true;
        }
        LogCuts cuts = new LogCuts(rocks, largeValues);
        try {
            for (LargeValues.Listed file : cuts.begun()) {
                if (!mayDeleteFiles()) {
                    return false;
                }
                giveUp(largeValues, List.of(file), cuts.rescue(file));
            }
            return true;
        } catch (RocksDBException unreadable) {
            // The reading of the whole log that follows reports it, and does not stop the store.
            return false;
        }
    }

    /** The value for what RocksDB or the redo log holds. */
    byte[] resolve(byte[] stored) throws IOException {
        return largeValues == null ? stored : largeValues.resolve(stored);
    }

    private <T> T keepingFiles(DatabaseSlot.Use<T> read) throws IOException {
        if (largeValues == null) {
            return read.apply(this);
        }
        Lock lock = largeValues.readLock();
        lock.lock();
        try {
            return read.apply(this);
        } finally {
            lock.unlock();
        }
    }

    private void writeAsTheyAre(List<WriteBatch> batches, boolean sync) throws IOException {
        if (reserve != null) {
            reserve.write(batches);
            return;
        }
        int bytes = encodedBytes(batches);
        if (reclaimer != null) {
            reclaimer.trigger.noteWritten(bytes);
        }
        try (org.rocksdb.WriteBatch large = bytes > KEPT_BATCH_BYTES ? new org.rocksdb.WriteBatch(bytes) : null;
                WriteOptions how = new WriteOptions()) {
            org.rocksdb.WriteBatch joined = large == null ? keptBatch : large;
            joined.clear();
            if (allSynced && kind == StoreKind.LOG) {
                WriteAheadFile.noteAllSynced(joined, seal);
            }
            allSynced = false;
            for (WriteBatch batch : batches) {
                for (WriteBatch.Change change : batch.changes()) {
                    add(change, joined);
                }
            }
            // Writes that need no sync go there too, or a replay could undo a part of one.
            long end = rocks.getLatestSequenceNumber() + joined.count();
            if (redo != null && redo.append(batches, end)) {
                try {
                    rocks.write(how.setSync(redo.isNearlyFull()), joined);
                } catch (RocksDBException refused) {
                    reserve = new RedoReserve(redo, batches, end, DamageException.from(refused));
                    return;
                }
                if (redo.isNearlyFull()) {
                    noteSynced(end);
                }
                return;
            }
            if (redo != null && redo.stop()) {
                rocks.syncWal();
            }
            rocks.write(kind == StoreKind.LOG ? how.setSync(sync) : how.setDisableWAL(true), joined);
            if (sync && kind == StoreKind.TABLES) {
                flush(true);
            } else if (sync) {
                noteSynced(rocks.getLatestSequenceNumber());
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /**
     * Makes the tables' finished writes durable. Any thread may call it.
     *
     * @param isUrgent false to wait first for a flush that is under way, so that no write stalls
     */
    void flush(boolean isUrgent) throws IOException {
        // Other threads write too, and the flush may not cover their later writes.
        long written = rocks.getLatestSequenceNumber();
        try (FlushOptions flush = new FlushOptions()) {
            rocks.flush(flush.setWaitForFlush(true).setAllowWriteStall(isUrgent), families.all());
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
        synchronized (mark) {
            if (written >= flushed) {
                mark.advance(written);
                flushed = written;
            }
        }
    }

    private void noteSynced(long sequence) throws IOException {
        mark.advance(sequence, redo != null);
        allSynced = true;
        if (redo != null) {
            redo.restart(sequence);
        }
    }

    /** A batch that grows by doubling would take up to three times its size. */
    private static int encodedBytes(List<WriteBatch> batches) {
        long bytes = 0;
        for (WriteBatch batch : batches) {
            for (WriteBatch.Change change : batch.changes()) {
                bytes += CHANGE_BYTES
                        + (change instanceof WriteBatch.Put put ? put.key().length + put.value().length : 0);
            }
        }
        return Math.clamp(bytes, 0, Integer.MAX_VALUE);
    }

    private void add(WriteBatch.Change change, org.rocksdb.WriteBatch to) throws RocksDBException {
        switch (change) {
            case WriteBatch.Put put -> to.put(families.of(put.key()), put.key(), put.value());
            case WriteBatch.Delete delete -> to.delete(families.of(delete.key()), delete.key());
            case WriteBatch.DeleteRange range -> {
                // RocksDB takes a backward range for an error, and only finds it after it is in the log.
                if (Arrays.compareUnsigned(range.from(), range.to()) < 0) {
                    for (ColumnFamilyHandle family : families.holding(range.from(), range.to())) {
                        to.deleteRange(family, range.from(), range.to());
                    }
                    if (reclaimer != null) {
                        Reclaimer.note(range, to);
                    }
                }
            }
        }
    }

    /** Key by key, because RocksJava's {@code multiGetAsList} reports a failed checksum as an absent key. */
    List<Optional<byte[]>> get(List<byte[]> keys, long maxBytes) throws IOException {
        return get(keys, maxBytes, null);
    }

    List<Optional<byte[]>> get(List<byte[]> keys, long maxBytes, @Nullable Snapshot snapshot) throws IOException {
        return keepingFiles(_ -> getEach(keys, maxBytes, snapshot));
    }

    private List<Optional<byte[]>> getEach(List<byte[]> keys, long maxBytes, @Nullable Snapshot snapshot)
            throws IOException {
        List<Optional<byte[]>> values = new ArrayList<>(keys.size());
        try (ReadOptions how = new ReadOptions().setSnapshot(snapshot)) {
            for (long bytes = 0; values.size() < keys.size() && bytes < maxBytes; ) {
                byte[] key = keys.get(values.size());
                byte[] stored = rocks.get(families.of(key), how, key);
                byte[] value = stored == null ? null : resolve(stored);
                values.add(Optional.ofNullable(value));
                bytes += value == null ? 0 : value.length;
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
        return values;
    }

    Snapshot takeSnapshot() {
        Snapshot snapshot = rocks.getSnapshot();
        snapshots.add(snapshot);
        return snapshot;
    }

    /** False if it was released, or taken of a database that has since been closed. */
    boolean holds(Snapshot snapshot) {
        return snapshots.contains(snapshot);
    }

    void release(Snapshot snapshot) {
        if (snapshots.remove(snapshot)) {
            rocks.releaseSnapshot(snapshot);
        }
    }

    /** @param snapshot null for the present. A snapshot is read whole, so its blocks are kept out of the cache. */
    Page scan(byte[] from, byte[] to, int maxRows, int maxBytes, @Nullable Snapshot snapshot) throws IOException {
        return scan(from, to, null, maxRows, maxBytes, snapshot, false).orElseThrow();
    }

    Page sift(byte[] from, byte[] to, Sieve sieve, int maxRows, int maxBytes) throws IOException {
        return scan(from, to, sieve, maxRows, maxBytes, null, false).orElseThrow();
    }

    Optional<Page> scanBriefly(byte[] from, byte[] to, int maxRows, int maxBytes) throws IOException {
        return scan(from, to, null, maxRows, maxBytes, null, true);
    }

    Optional<Page> siftBriefly(byte[] from, byte[] to, Sieve sieve, int maxRows, int maxBytes) throws IOException {
        return scan(from, to, sieve, maxRows, maxBytes, null, true);
    }

    /** @param briefly whether it gives nothing where it meets a gap */
    private Optional<Page> scan(
            byte[] from,
            byte[] to,
            @Nullable Sieve sieve,
            int maxRows,
            int maxBytes,
            @Nullable Snapshot snapshot,
            boolean briefly)
            throws IOException {
        List<StoredRow> rows = new ArrayList<>();
        long bytes = 0;
        try {
            for (ColumnFamilies.Part part : families.partsOf(from, to)) {
                int bytesLeft = (int) Math.max(0, maxBytes - bytes);
                RangeScan scan = new RangeScan(rocks, this::resolve, part, maxRows - rows.size(), bytesLeft, snapshot)
                        .through(sieve);
                while (!readUntilGap(scan, briefly ? SHORT_GAP : LONG_GAP)) {
                    if (briefly) {
                        return Optional.empty();
                    }
                    RangeScan.Gap gap = scan.crossGap();
                    if (reclaimer != null && snapshot == null) {
                        reclaimer.noteGap(gap);
                    }
                }
                rows.addAll(scan.page().rows());
                bytes += scan.bytes();
                if (scan.page().more()) {
                    return Optional.of(new Page(rows, true));
                }
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
        return Optional.of(new Page(rows, false));
    }

    private boolean readUntilGap(RangeScan scan, int mostSkipped) throws IOException {
        return keepingFiles(_ -> {
            try {
                return scan.readUntilGap(mostSkipped);
            } catch (RocksDBException e) {
                throw DamageException.from(e);
            }
        });
    }

    /**
     * Flushes, then links the live files into a new folder. RocksDB asks for an absolute path. The copy gets a mark of
     * its own, because a list of files that is damaged near its end would otherwise open as an older database.
     */
    void checkpoint(Path folder) throws IOException {
        if (reserve != null) {
            throw reserve.refusal();
        }
        try (Checkpoint checkpoint = Checkpoint.create(rocks)) {
            long written = rocks.getLatestSequenceNumber();
            checkpoint.createCheckpoint(folder.toAbsolutePath().toString());
            if (largeValues != null) {
                largeValues.linkInto(folder);
            }
            try (SyncMark copied = new SyncMark(folder)) {
                copied.advance(written);
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** By the name of each file of the usual family below the first level, whose files all overlap. */
    Map<Path, byte[]> firstKeys() {
        return rocks.getLiveFilesMetaData().stream()
                .filter(file ->
                        file.level() > 0 && Arrays.equals(file.columnFamilyName(), RocksDB.DEFAULT_COLUMN_FAMILY))
                .collect(Collectors.toMap(Database::nameOf, LiveFileMetaData::smallestKey));
    }

    static Path nameOf(LiveFileMetaData file) {
        return Path.of(file.fileName()).getFileName();
    }

    long fileBytesBetween(byte[] from, byte[] to) {
        return sizeOf(from, to, SizeApproximationFlag.INCLUDE_FILES);
    }

    /** With the rows that have yet to reach a file. */
    long bytesBetween(byte[] from, byte[] to) {
        return sizeOf(from, to, SizeApproximationFlag.INCLUDE_FILES, SizeApproximationFlag.INCLUDE_MEMTABLES);
    }

    private long sizeOf(byte[] from, byte[] to, SizeApproximationFlag... parts) {
        try (Slice start = new Slice(from);
                Slice end = new Slice(to)) {
            return rocks.getApproximateSizes(List.of(new Range(start, end)), parts)[0];
        }
    }

    /** Returns once the files hold only the newest form of each row in the range, unless there is a snapshot. */
    void merge(byte[] from, byte[] to) throws IOException {
        try {
            Objects.requireNonNull(reclaimer).erase(from, to);
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** Returns once the files hold no rows of a dropped table, unless there is a snapshot. */
    void reclaim() throws IOException {
        try {
            if (reclaimer != null) {
                reclaimer.reclaim();
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** Only the writer may call it. Returns false if the redo log is standing in for a full disk. */
    boolean blankRedoLog() throws IOException {
        if (redo != null && reserve == null) {
            try {
                rocks.syncWal();
            } catch (RocksDBException e) {
                throw DamageException.from(e);
            }
            noteSynced(rocks.getLatestSequenceNumber());
            redo.blank();
        }
        return reserve == null;
    }

    /** Moves the log's live values to new files, if there is ample room for that. Writes go on meanwhile. */
    boolean rewriteLog(long freeBytes) {
        try (FlushOptions flush = new FlushOptions()) {
            if (freeBytes
                    < 2 * rocks.getLongProperty("rocksdb.total-blob-file-size")
                            + 4 * options.options().writeBufferSize()) {
                return false;
            }
            rocks.flush(flush.setWaitForFlush(true));
            Reclaimer.moveLiveValues(rocks, families.usual);
            return largeValues == null || largeValues.awaitDeletions();
        } catch (RocksDBException e) {
            // A merge that fails also fails the next write, and is reported then.
            return false;
        }
    }

    /** As {@link #verify}, and every live value that has a file of its own. */
    void readAll() throws IOException {
        verify();
        Snapshot snapshot = takeSnapshot();
        try {
            byte[] end = {StoreKeys.STORE};
            Page page = scan(new byte[0], end, Integer.MAX_VALUE, PAGE_BYTES, snapshot);
            while (page.more()) {
                page = scan(Keys.successor(page.rows().getLast().key()), end, Integer.MAX_VALUE, PAGE_BYTES, snapshot);
            }
        } finally {
            release(snapshot);
        }
    }

    /** Reads every block of every file, but for the values of a log. */
    void verify() throws IOException {
        try {
            rocks.verifyChecksum();
            if (families.hasPassing()) {
                verifyBlobFiles();
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    private void verifyBlobFiles() throws IOException, RocksDBException {
        // A database that is open only to be read deletes nothing.
        if (reclaimer != null) {
            rocks.disableFileDeletions();
        }
        try {
            for (String name : rocks.getLiveFiles(false).files) {
                Path file = home.resolve(Path.of(name).getFileName());
                if (BlobFile.is(file)) {
                    BlobFile.check(file);
                }
            }
        } finally {
            if (reclaimer != null) {
                rocks.enableFileDeletions();
            }
        }
    }

    @Override
    public void close() throws IOException {
        // A second call, after one that failed, must not touch a freed handle.
        if (reclaimer != null && rocks.isOwningHandle()) {
            reclaimer.close();
        }
        if (logReclaimer != null && rocks.isOwningHandle()) {
            logReclaimer.close();
        }
        snapshots.forEach(this::release);
        keptBatch.close();
        families.close();
        options.close();
        mark.close();
        if (largeValues != null) {
            largeValues.close();
        }
        if (redo != null) {
            redo.close();
        }
    }
}

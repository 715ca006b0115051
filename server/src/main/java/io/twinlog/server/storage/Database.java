package io.twinlog.server.storage;

import io.twinlog.ports.Store.Page;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Keys;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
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
    private final RocksDB rocks;
    private final Set<Snapshot> snapshots = ConcurrentHashMap.newKeySet();
    /** The log has none: its files are deleted whole as it is cut. */
    private final @Nullable Reclaimer reclaimer;

    /** Writes that fit use this again, since fresh pages cost more than the copy into them. */
    private final org.rocksdb.WriteBatch keptBatch;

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
        rocks = writable
                ? RocksDB.open(options.options(), home.toString())
                : RocksDB.openReadOnly(options.readOnly(), home.toString());
        reclaimer = writable && kind == StoreKind.TABLES
                ? new Reclaimer(rocks, options.options().writeBufferSize())
                : null;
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
            write(List.of(writes), true);
        }
        tail = RedoLog.Tail.NONE;
    }

    /** From now on release 0.5 must not open the folder, since it would miss writes after a power cut. */
    void useRedoLog() throws IOException {
        redo = RedoLog.open(home);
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
            return database;
        } catch (RocksDBException e) {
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
            WriteAheadFile.checkAll(folder, seal, mark.isReliable());
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    void write(List<WriteBatch> batches, boolean sync) throws IOException {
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
            // Read the sequence number before the flush. The reclaimer writes from another thread, and the flush may
            // not cover its later writes.
            long written = rocks.getLatestSequenceNumber();
            if (sync && kind == StoreKind.TABLES) {
                try (FlushOptions flush = new FlushOptions()) {
                    rocks.flush(flush.setWaitForFlush(true).setAllowWriteStall(true));
                }
            }
            if (sync) {
                noteSynced(written);
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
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
            case WriteBatch.Put put -> to.put(put.key(), put.value());
            case WriteBatch.Delete delete -> to.delete(delete.key());
            case WriteBatch.DeleteRange range -> {
                // RocksDB takes a backward range for an error, and only finds it after it is in the log.
                if (Arrays.compareUnsigned(range.from(), range.to()) < 0) {
                    to.deleteRange(range.from(), range.to());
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
        List<Optional<byte[]>> values = new ArrayList<>(keys.size());
        try (ReadOptions how = new ReadOptions().setSnapshot(snapshot)) {
            for (long bytes = 0; values.size() < keys.size() && bytes < maxBytes; ) {
                byte[] value = rocks.get(how, keys.get(values.size()));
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
        RangeScan scan = new RangeScan(rocks, from, to, maxRows, maxBytes, snapshot);
        try {
            while (!scan.readUntilGap(LONG_GAP)) {
                RangeScan.Gap gap = scan.crossGap();
                if (reclaimer != null && snapshot == null) {
                    reclaimer.noteGap(gap);
                }
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
        return scan.page();
    }

    Optional<Page> scanBriefly(byte[] from, byte[] to, int maxRows, int maxBytes) throws IOException {
        RangeScan scan = new RangeScan(rocks, from, to, maxRows, maxBytes, null);
        try {
            return scan.readUntilGap(SHORT_GAP) ? Optional.of(scan.page()) : Optional.empty();
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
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
            try (SyncMark copied = new SyncMark(folder)) {
                copied.advance(written);
            }
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** By the name of each file below the first level, whose files all overlap. */
    Map<Path, byte[]> firstKeys() {
        return rocks.getLiveFilesMetaData().stream()
                .filter(file -> file.level() > 0)
                .collect(Collectors.toMap(Database::nameOf, LiveFileMetaData::smallestKey));
    }

    static Path nameOf(LiveFileMetaData file) {
        return Path.of(file.fileName()).getFileName();
    }

    long fileBytesBetween(byte[] from, byte[] to) {
        try (Slice start = new Slice(from);
                Slice end = new Slice(to)) {
            return rocks.getApproximateSizes(List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0];
        }
    }

    /** Returns once the files hold only the newest form of each row in the range, unless there is a snapshot. */
    void merge(byte[] from, byte[] to) throws IOException {
        try {
            Objects.requireNonNull(reclaimer).merge(from, to);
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
        try (FlushOptions flush = new FlushOptions();
                CompactRangeOptions how = new CompactRangeOptions()) {
            if (freeBytes
                    < 2 * rocks.getLongProperty("rocksdb.total-blob-file-size")
                            + 4 * options.options().writeBufferSize()) {
                return false;
            }
            rocks.flush(flush.setWaitForFlush(true));
            rocks.setOptions(RocksOptions.movingValuesInMerges(true));
            try {
                rocks.compactRange(
                        rocks.getDefaultColumnFamily(),
                        null,
                        null,
                        how.setBottommostLevelCompaction(
                                CompactRangeOptions.BottommostLevelCompaction.kForceOptimized));
            } finally {
                rocks.setOptions(RocksOptions.movingValuesInMerges(false));
            }
            return true;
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

    /** Reads every block of every file. */
    void verify() throws IOException {
        try {
            rocks.verifyChecksum();
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    @Override
    public void close() throws IOException {
        // A second call, after one that failed, must not touch a freed handle.
        if (reclaimer != null && rocks.isOwningHandle()) {
            reclaimer.close();
        }
        snapshots.forEach(this::release);
        keptBatch.close();
        rocks.close();
        options.close();
        mark.close();
        if (redo != null) {
            redo.close();
        }
    }
}

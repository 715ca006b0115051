package io.twinlog.server.storage;

import io.twinlog.protocol.Limits;
import io.twinlog.server.OpenFileBudget;
import java.lang.reflect.Constructor;
import java.util.Properties;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Filter;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.MutableDBOptions;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.SstPartitionerFactory;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WALRecoveryMode;

/** RocksDB's settings for one store. Half of its memory is block cache, and half is two memtables. */
final class RocksOptions implements AutoCloseable {
    private static final int FILTER_BITS_PER_KEY = 10;
    private static final int SMALLEST_BLOB_BYTES = 64;

    /** A blob takes about 70 bytes beside its own, and a read of the disk for itself. */
    private static final int SMALLEST_PASSING_BLOB_BYTES = 256;

    /** Twice the longest key. An index has a key for each block, and would otherwise be as large as the rows. */
    private static final int BLOCK_BYTES = 2 * Limits.KEY_BYTES;

    private static final int KEYS_THAT_SHARE_A_PREFIX = 16;

    /** A merge holds a whole file's index in memory. */
    private static final long TABLE_FILE_BYTES = 32 << 20;

    private static final long MAX_MEMTABLE_BYTES = 64 << 20;

    /** Under the size from which the allocator maps fresh pages for a block, and unmaps them after each flush. */
    private static final long MEMTABLE_BLOCK_BYTES = 128 << 10;

    private final Cache cache;
    private final Filter filter = new BloomFilter(FILTER_BITS_PER_KEY);
    private final SstPartitionerFactory byFirstByte = new SstPartitionerFixedPrefixFactory(1);
    private final Options options;
    private final ColumnFamilyOptions passing;

    RocksOptions(StoreKind kind, long memoryBytes) {
        this(kind, memoryBytes, true);
    }

    /** @param strict whether a file that is missing or cut short stops the database from opening */
    RocksOptions(StoreKind kind, long memoryBytes, boolean strict) {
        options = strict ? withAllChecks() : new Options().setParanoidChecks(false);
        long memtableBytes = Math.min(memoryBytes / 4, MAX_MEMTABLE_BYTES);
        cache = new LRUCache(memoryBytes - 2 * memtableBytes, -1, false, 0.5);
        // Indexes and filters come in small parts through the cache, so memory does not grow with the data.
        BlockBasedTableConfig tables = new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true)
                .setCacheIndexAndFilterBlocksWithHighPriority(true)
                // What is pinned stays beyond the cache's size.
                .setPinTopLevelIndexAndFilter(false);
        if (kind == StoreKind.TABLES) {
            tables.setFilterPolicy(filter).setPartitionFilters(true);
            // Nearly every read passes the memtables by, and a filter is much cheaper than searching them.
            options.setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.02);
            // Every flush spans all keys, the state's and the rows', so each merge of level 0 rewrites the whole
            // level below. That level is therefore small, and takes many flushes at a time.
            options.setLevel0FileNumCompactionTrigger(MergeTrigger.USUAL.flushes())
                    .setMaxBytesForLevelBase(MergeTrigger.USUAL.memtables() * memtableBytes)
                    .setLevel0SlowdownWritesTrigger(2 * MergeTrigger.IN_A_LOAD.flushes())
                    .setLevel0StopWritesTrigger(3 * MergeTrigger.IN_A_LOAD.flushes());
            options.setTargetFileSizeBase(TABLE_FILE_BYTES);
            // A file with the last rows and the newest changes would span all older changes, and its merge rewrite
            // them.
            options.setSstPartitionerFactory(byFirstByte);
            tables.setBlockSize(BLOCK_BYTES)
                    .setMetadataBlockSize(BLOCK_BYTES)
                    .setIndexBlockRestartInterval(KEYS_THAT_SHARE_A_PREFIX);
        } else {
            // Every flush of the log spans all keys too, because it includes the ballot. So entries go to files of
            // their own, which no merge rewrites, and which are deleted whole once the log is cut.
            options.setEnableBlobFiles(true).setMinBlobSize(SMALLEST_BLOB_BYTES);
            options.setMaxBytesForLevelBase(memtableBytes / 2).setTargetFileSizeBase(memtableBytes / 4);
        }
        // Both stores share these pools. With a thread for each, a slow flush of the tables cannot hold up the log's.
        options.getEnv().setBackgroundThreads(2, Priority.HIGH).setBackgroundThreads(4, Priority.LOW);
        options.setTableFormatConfig(tables)
                .setCompressionType(
                        kind == StoreKind.TABLES ? CompressionType.LZ4_COMPRESSION : CompressionType.NO_COMPRESSION)
                .setOptimizeFiltersForHits(true)
                .setWriteBufferSize(memtableBytes)
                .setArenaBlockSize(MEMTABLE_BLOCK_BYTES)
                .setMaxWriteBufferNumber(2)
                .setMaxOpenFiles(mostOpenFiles())
                .setMaxBackgroundJobs(kind == StoreKind.TABLES ? 4 : 2)
                // Without this, a large file's last sync holds up the disk log's on the same device.
                .setBytesPerSync(1 << 20)
                .setWalBytesPerSync(1 << 20)
                .setWalRecoveryMode(WALRecoveryMode.PointInTimeRecovery)
                .setAvoidFlushDuringShutdown(true)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(1 << 20)
                .setKeepLogFileNum(3)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0)
                // The tables have no write-ahead log, so a crash must find both of their families at the same write.
                .setAtomicFlush(kind == StoreKind.TABLES);
        // Its keys are few and small, and each flush of them overlaps the last. Its values are deleted in their order.
        passing = new ColumnFamilyOptions(options)
                .setTableFormatConfig(tables.setFilterPolicy(null).setPartitionFilters(false))
                .setMemtableWholeKeyFiltering(false)
                .setMemtablePrefixBloomSizeRatio(0)
                .setEnableBlobFiles(true)
                .setMinBlobSize(SMALLEST_PASSING_BLOB_BYTES)
                .setMaxBytesForLevelBase(memtableBytes)
                .setTargetFileSizeBase(memtableBytes / 4);
    }

    /** With room for thousands, every file stays open, which spares each read a look-up. */
    private static int mostOpenFiles() {
        OpenFileBudget budget = OpenFileBudget.ofThisProcess();
        return budget.limit() >= 16_384 ? -1 : budget.storeFiles();
    }

    /** RocksJava has no setters for these. */
    private static Options withAllChecks() {
        // Otherwise recovery takes an older log file that is missing, or cut between two records, for a whole one.
        Properties ofDatabase = new Properties();
        ofDatabase.setProperty("track_and_verify_wals_in_manifest", "true");
        // Otherwise a row has no checksum until its memtable is flushed, which can take hours.
        Properties ofFamily = new Properties();
        ofFamily.setProperty("memtable_protection_bytes_per_key", "4");
        try (DBOptions database = DBOptions.getDBOptionsFromProps(ofDatabase);
                ColumnFamilyOptions family = ColumnFamilyOptions.getColumnFamilyOptionsFromProps(ofFamily)) {
            return new Options(database, family);
        }
    }

    /** RocksDB can change these two while it runs, but RocksJava's builder does not know them. False gives the defaults. */
    static MutableDBOptions newListOfFilesAtEachChange(boolean wanted) {
        String[] names = {"max_manifest_file_size", "max_manifest_space_amp_pct"};
        String[] values = wanted ? new String[] {"0", "0"} : new String[] {"1073741824", "500"};
        try {
            Constructor<MutableDBOptions> fromText =
                    MutableDBOptions.class.getDeclaredConstructor(String[].class, String[].class);
            fromText.setAccessible(true);
            return fromText.newInstance(names, values);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this is another release of RocksJava", e);
        }
    }

    static MutableColumnFamilyOptions movingValuesInMerges(boolean wanted) {
        return MutableColumnFamilyOptions.builder()
                .setEnableBlobGarbageCollection(wanted)
                .setBlobGarbageCollectionAgeCutoff(1)
                .build();
    }

    Options options() {
        return options;
    }

    /** For the second of the {@link ColumnFamilies}. */
    ColumnFamilyOptions passing() {
        return passing;
    }

    /**
     * With no limit on open files, RocksDB may open a folder in its "compacted" mode, which reports every value in a blob
     * file as absent (its issue 12503).
     */
    Options readOnly() {
        return options.setMaxOpenFiles(OpenFileBudget.ofThisProcess().storeFiles());
    }

    @Override
    public void close() {
        passing.close();
        options.close();
        filter.close();
        byFirstByte.close();
        cache.close();
    }
}

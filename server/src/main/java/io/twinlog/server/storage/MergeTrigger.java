package io.twinlog.server.storage;

import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDBException;

/**
 * Sets the size of the tables' flushes, and how many are merged at a time. Each such merge rewrites the whole level below, so a bulk load wants many. But a
 * scan seeks in every flush that is not merged, so at other times they are few. See journal/bulk-disk-work.md.
 */
final class MergeTrigger {
    /** Level 0 is merged once it has so many flushes, or the size of so many memtables. That is also the size of the level below. */
    record Limit(int flushes, int memtables) {}

    static final Limit USUAL = new Limit(8, 4);
    static final Limit IN_A_LOAD = new Limit(16, 16);
    /** In the few seconds between two reviews. */
    static final long BYTES_OF_A_LOAD = 64 << 20;

    /** The outbox and the change log each take a copy of every row, so their family gets most of the memory. */
    private static final double SHARE_OF_ROWS = 0.36;

    private final ColumnFamilies families;
    private final long ownBytes;
    private final AtomicLong writtenBytes = new AtomicLong();
    private Limit limit = USUAL;
    private long lentBytes;

    /** @param memtableBytes for one memtable of each family together. There are two such sets. */
    MergeTrigger(ColumnFamilies families, long memtableBytes) {
        this.families = families;
        this.ownBytes = memtableBytes;
    }

    /** From any thread. */
    void noteWritten(long bytes) {
        writtenBytes.addAndGet(bytes);
    }

    synchronized void review() throws RocksDBException {
        Limit wanted = writtenBytes.getAndSet(0) >= BYTES_OF_A_LOAD ? IN_A_LOAD : USUAL;
        if (!wanted.equals(limit)) {
            limit = wanted;
            apply();
        }
    }

    /** Also call this when there is a new family. */
    synchronized void lend(long bytes) throws RocksDBException {
        if (bytes != lentBytes || families.hasPassing()) {
            lentBytes = bytes;
            apply();
        }
    }

    private void apply() throws RocksDBException {
        long allBytes = ownBytes + lentBytes / 2;
        long rowBytes = families.hasPassing() ? (long) (SHARE_OF_ROWS * (double) allBytes) : allBytes;
        families.rocks.setOptions(MutableColumnFamilyOptions.builder()
                .setWriteBufferSize(rowBytes)
                .setLevel0FileNumCompactionTrigger(limit.flushes)
                .setMaxBytesForLevelBase(limit.memtables * Math.max(ownBytes, rowBytes))
                .build());
        for (ColumnFamilyHandle passing : families.passing()) {
            families.rocks.setOptions(
                    passing,
                    MutableColumnFamilyOptions.builder()
                            .setWriteBufferSize(allBytes - rowBytes)
                            .build());
        }
    }
}

package io.twinlog.server.storage;

import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Sets how many flushes of the tables are merged at a time. Each such merge rewrites the whole level below, so a bulk load wants many. But a
 * scan seeks in every flush that is not merged, so at other times they are few. See journal/bulk-disk-work.md.
 */
final class MergeTrigger {
    /** Level 0 is merged once it has so many flushes, or the size of so many memtables. That is also the size of the level below. */
    record Limit(int flushes, int memtables) {}

    static final Limit USUAL = new Limit(8, 4);
    static final Limit IN_A_LOAD = new Limit(16, 16);
    /** In the few seconds between two reviews. */
    static final long BYTES_OF_A_LOAD = 64 << 20;

    private final RocksDB rocks;
    private final long memtableBytes;
    private final AtomicLong writtenBytes = new AtomicLong();
    private Limit limit = USUAL;

    MergeTrigger(RocksDB rocks, long memtableBytes) {
        this.rocks = rocks;
        this.memtableBytes = memtableBytes;
    }

    /** From any thread. */
    void noteWritten(long bytes) {
        writtenBytes.addAndGet(bytes);
    }

    void review() throws RocksDBException {
        Limit wanted = writtenBytes.getAndSet(0) >= BYTES_OF_A_LOAD ? IN_A_LOAD : USUAL;
        if (!wanted.equals(limit)) {
            rocks.setOptions(MutableColumnFamilyOptions.builder()
                    .setLevel0FileNumCompactionTrigger(wanted.flushes)
                    .setMaxBytesForLevelBase(wanted.memtables * memtableBytes)
                    .build());
            limit = wanted;
        }
    }
}

package io.twinlog.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.ports.WriteBatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees the blob files of the entries that are cut from the log. One goes only when a merge has dropped all its keys. Keys are so
 * small that RocksDB would by itself merge them hundreds of megabytes of entries later.
 */
final class LogReclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(LogReclaimer.class);

    /** A log with less in blob files has too little to gain. */
    private static final long LEAST_BYTES = 16 << 20;

    private final ColumnFamilies families;
    private final AtomicReference<WriteBatch.@Nullable DeleteRange> waiting = new AtomicReference<>();
    private final ExecutorService thread =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-reclaimer", true));

    LogReclaimer(ColumnFamilies families) {
        this.families = families;
    }

    /** For a range that has been deleted. It replaces one that still waits, since each cut covers all earlier ones. */
    void onCut(WriteBatch.DeleteRange range) {
        if (waiting.getAndSet(range) == null) {
            thread.execute(this::merge);
        }
    }

    /** A merge that fails also fails the store's next write, and is reported then. */
    private void merge() {
        WriteBatch.DeleteRange range = waiting.getAndSet(null);
        try {
            if (range != null && families.rocks.getLongProperty("rocksdb.total-blob-file-size") >= LEAST_BYTES) {
                Reclaimer.merge(families.rocks, families.usual, range.from(), range.to());
            }
        } catch (RocksDBException e) {
            LOG.debug("Entries that were cut are still to be removed from the files", e);
        }
    }

    /** Breaks off any merge. The database can then only be closed. */
    @Override
    public void close() {
        families.rocks.cancelAllBackgroundWork(false);
        thread.close();
    }
}

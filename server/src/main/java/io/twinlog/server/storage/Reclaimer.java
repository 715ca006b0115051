package io.twinlog.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.core.port.StoreKeys;
import io.twinlog.core.port.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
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
 */
final class Reclaimer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Reclaimer.class);
    private static final byte[] NOTES = {StoreKeys.STORE};
    /** Drops that come close together share one flush and one merge. */
    private static final long PERIOD_SECONDS = 5;

    private final RocksDB rocks;
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("tables-reclaimer", true));

    Reclaimer(RocksDB rocks) {
        this.rocks = rocks;
        var _ = thread.scheduleWithFixedDelay(this::tryToReclaim, PERIOD_SECONDS, PERIOD_SECONDS, TimeUnit.SECONDS);
    }

    static void note(WriteBatch.DeleteRange range, org.rocksdb.WriteBatch batch) throws RocksDBException {
        ByteSink key = new ByteSink().writeRaw(NOTES).writeBytes(range.from()).writeBytes(range.to());
        batch.put(key.toByteArray(), new byte[0]);
    }

    /** A merge that fails also fails the store's next write, and is reported then. */
    private void tryToReclaim() {
        try {
            reclaim();
        } catch (RocksDBException e) {
            LOG.debug("The files of a dropped table are still to be removed", e);
        }
    }

    /** Returns once the files hold nothing of any range that was deleted before the call. */
    synchronized void reclaim() throws RocksDBException {
        List<byte[]> notes = notes();
        if (notes.isEmpty()) {
            return;
        }
        try (FlushOptions flush = new FlushOptions();
                WriteOptions how = new WriteOptions()) {
            rocks.flush(flush.setWaitForFlush(true));
            for (byte[] note : notes) {
                ByteSource range = new ByteSource(note, NOTES.length, note.length - NOTES.length);
                rocks.compactRange(range.readBytes(), range.readBytes());
                rocks.delete(how.setDisableWAL(true), note);
            }
        }
    }

    private List<byte[]> notes() throws RocksDBException {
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

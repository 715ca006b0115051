package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.rocksdb.Snapshot;

/**
 * Stands in for the checkpoint of a table store that can make no file. It is a series of write batches, each in one part or more:
 * the rows of a snapshot, and then the writes that the snapshot may lack.
 */
final class RowStream {
    private static final String MORE = "MORE";
    private static final String END_OF_BATCH = "BATCH";
    private static final String END = "END";
    private static final byte[] AFTER_ALL_KEYS = {(byte) 0xFF};
    private static final int PAGE_ROWS = 10_000;

    private final Snapshot snapshot;
    private final Queue<WriteBatch> unwritten;
    private final long expiryMillis;
    private byte[] nextKey = {};
    private boolean hasMoreRows = true;
    private ByteSource batch = new ByteSource(new byte[0]);
    private int number;

    /** @param expiryMillis as in {@link BackupPosition} */
    RowStream(Database database, List<WriteBatch> unwritten, long expiryMillis) {
        this.snapshot = database.takeSnapshot();
        this.unwritten = new ArrayDeque<>(unwritten);
        this.expiryMillis = expiryMillis;
    }

    /** Empty if the store has been opened anew. */
    byte[] nextPart(Database database) throws IOException {
        if (!database.holds(snapshot)) {
            return new byte[0];
        } else if (!batch.hasRemaining()) {
            WriteBatch next = hasMoreRows ? nextRows(database) : unwritten.poll();
            if (next == null) {
                return part(END, new ByteSink().writeLong(expiryMillis).toByteArray());
            }
            batch = new ByteSource(next.write(new ByteSink()).toByteArray());
        }
        byte[] content = batch.readRaw(Math.min(batch.remaining(), CheckpointPart.CONTENT_BYTES));
        return part(batch.hasRemaining() ? MORE : END_OF_BATCH, content);
    }

    private byte[] part(String kind, byte[] content) {
        return new CheckpointPart(number++, 0, kind, content).encode();
    }

    private WriteBatch nextRows(Database database) throws IOException {
        Store.Page page = database.scan(nextKey, AFTER_ALL_KEYS, PAGE_ROWS, CheckpointPart.CONTENT_BYTES / 2, snapshot);
        WriteBatch rows = new WriteBatch();
        page.rows().forEach(row -> rows.put(row.key(), row.value()));
        hasMoreRows = page.more();
        nextKey = hasMoreRows ? Keys.successor(page.rows().getLast().key()) : AFTER_ALL_KEYS;
        return rows;
    }

    void release(Database database) {
        database.release(snapshot);
    }

    /** Makes of a stream's parts the checkpoint that it stands for, with its {@link BackupPosition}. */
    static Path toCheckpoint(BackupFile.Source source, StoreFolder folder) throws IOException {
        Path checkpoint = folder.newScratch();
        ByteSink batch = new ByteSink();
        try (Database database = folder.open()) {
            for (int number = 0; ; number++) {
                CheckpointPart part = CheckpointPart.decode(source.part(number));
                batch.writeRaw(part.content());
                if (part.number() != number) {
                    throw new IOException("part " + part.number() + " of the rows came in place of " + number);
                } else if (part.file().equals(END_OF_BATCH)) {
                    database.write(List.of(new WriteBatch().readAll(new ByteSource(batch.toByteArray()))), false);
                    batch.truncate(0);
                } else if (part.file().equals(END)) {
                    database.checkpoint(checkpoint);
                    folder.addPosition(checkpoint, new ByteSource(part.content()).readLong());
                    return checkpoint;
                }
            }
        }
    }
}

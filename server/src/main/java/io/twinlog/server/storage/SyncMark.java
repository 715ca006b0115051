package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/**
 * How far a database is known to have been synced. RocksDB cannot always tell a torn tail from damage further back,
 * but a recovery that ends short of this mark has lost synced writes. The mark is written after each sync, so it is
 * never ahead of the truth, and is synced before anything is confirmed.
 */
final class SyncMark implements AutoCloseable {
    private static final String FILE = "SYNCED";
    /** A mark of 0.3.0 or earlier ends here. A later one has one more byte. */
    private static final int OLD_BYTES = 2 * Long.BYTES;
    /** That byte. Release 0.4 wrote 1, and did not sync its mark. */
    private static final byte IS_SYNCED = 2;

    /** It is synced, and later writes may have been confirmed from a {@link RedoLog}. */
    private static final byte HAS_REDO_LOG = 3;

    private final FileChannel file;
    private final ByteBuffer content = ByteBuffer.allocateDirect(OLD_BYTES + 1);

    SyncMark(Path database) throws IOException {
        file = FileChannel.open(
                database.resolve(FILE), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    }

    void advance(long sequence) throws IOException {
        advance(sequence, false);
    }

    void advance(long sequence, boolean hasRedoLog) throws IOException {
        file.write(
                content.clear()
                        .putLong(sequence)
                        .putLong(~sequence)
                        .put(hasRedoLog ? HAS_REDO_LOG : IS_SYNCED)
                        .flip(),
                0);
        file.force(false);
    }

    /** Accepts whatever the database holds now. */
    static void forget(Path database) throws IOException {
        Files.deleteIfExists(database.resolve(FILE));
    }

    /** @param notes how many the {@link Reclaimer} has. An old mark may count their removal, which was not synced. */
    void checkReached(long recovered, int notes) throws IOException {
        int bytes = read();
        boolean whole = isWhole(bytes);
        // A power cut during the first write can leave zeros.
        if (!whole && IntStream.range(0, bytes).anyMatch(index -> content.get(index) != 0)) {
            throw new DamageException(
                    "the file " + FILE + " is damaged, so it is unknown whether all writes can be read");
        }
        if (whole && recovered + (bytes == OLD_BYTES ? notes : 0) < content.getLong(0)) {
            throw new DamageException("writes up to number " + content.getLong(0) + " were synced, but only "
                    + recovered + " can be read");
        }
    }

    /** False if a power cut may have left it behind what was confirmed, or if there is none. */
    boolean isReliable() throws IOException {
        return read() > OLD_BYTES && content.get(OLD_BYTES) >= IS_SYNCED;
    }

    boolean hasRedoLog() throws IOException {
        return read() > OLD_BYTES && content.get(OLD_BYTES) == HAS_REDO_LOG;
    }

    /** Zero if there is no sound mark. */
    long sequence() throws IOException {
        return isWhole(read()) ? content.getLong(0) : 0;
    }

    private boolean isWhole(int bytes) {
        return bytes >= OLD_BYTES && content.getLong(0) == ~content.getLong(Long.BYTES);
    }

    private int read() throws SuspectFilesException {
        try {
            return file.read(content.clear(), 0);
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * How far a database is known to have been synced. RocksDB cannot always tell a torn tail from damage further back,
 * but a recovery that ends short of this mark has lost synced writes. The mark is written after each sync and is never
 * synced itself, so it may be behind the truth and is never ahead.
 */
final class SyncMark implements AutoCloseable {
    private final FileChannel file;
    private final ByteBuffer content = ByteBuffer.allocateDirect(2 * Long.BYTES);

    SyncMark(Path database) throws IOException {
        file = FileChannel.open(
                database.resolve("SYNCED"),
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    void advance(long sequence) throws IOException {
        file.write(content.clear().putLong(sequence).putLong(~sequence).flip(), 0);
    }

    void checkReached(long recovered) throws IOException {
        boolean whole = read() == content.capacity() && content.getLong(0) == ~content.getLong(Long.BYTES);
        if (whole && recovered < content.getLong(0)) {
            throw new DamageException("writes up to number " + content.getLong(0) + " were synced, but only "
                    + recovered + " can be read");
        }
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

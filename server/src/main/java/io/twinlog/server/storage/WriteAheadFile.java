package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/**
 * Looks behind the first bad record of a file of RocksDB's write-ahead log, where recovery stops, for signs that it is no
 * torn tail. A later record that was written after a sync proves that. Without a reliable {@link SyncMark}, so does any
 * harm but the two that a power cut leaves: a file that is short, and sectors of zeros.
 */
final class WriteAheadFile {

    private static final int SECTOR = 512;

    private static final int FIRST_ITEM_AT = LogRecords.HEADER + 12;
    /** After the kind comes the item's length, in one byte. */
    private static final int SEAL_AT = FIRST_ITEM_AT + 2;

    private enum Harm {
        NONE,
        ZEROS,
        /** A record runs past the end of the file, and so do the items of its batch. Whatever follows its start lies within them. */
        TORN,
        /** A record runs past the end of its block, as it also does if its length is damaged. */
        CUT,
        GARBLED
    }

    private static final int SEAL_BYTES = 16;

    private final byte[] seal;
    private final boolean markIsReliable;
    private final long recovered;
    private final LoggedBatch batch = new LoggedBatch();
    private Harm first = Harm.NONE;
    private boolean proven;

    private WriteAheadFile(byte[] seal, boolean markIsReliable, long recovered) {
        this.recovered = recovered;
        this.seal = seal;
        this.markIsReliable = markIsReliable;
    }

    /** The start of the database's random id. No client knows it, so no row can pass for one of its notes. */
    static byte[] sealOf(Path database) throws SuspectFilesException {
        try {
            return Arrays.copyOf(Files.readAllBytes(database.resolve("IDENTITY")), SEAL_BYTES);
        } catch (NoSuchFileException lost) {
            return new byte[SEAL_BYTES];
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }

    /** Says in an empty batch that every record before it has been synced. RocksDB only logs this. */
    static void noteAllSynced(WriteBatch batch, byte[] seal) throws RocksDBException {
        batch.putLogData(seal);
    }

    /** @param recovered the number of the last write that RocksDB has read */
    static void checkAll(Path database, byte[] seal, boolean markIsReliable, long recovered) throws IOException {
        for (Path file : Folders.list(database)) {
            if (file.toString().endsWith(".log")
                    && new WriteAheadFile(seal, markIsReliable, recovered).isDamaged(file)) {
                throw new DamageException(file + " has a bad record that no power cut explains");
            }
        }
    }

    private boolean isDamaged(Path file) throws SuspectFilesException {
        LogRecords.forEachBlock(file, (block, _) -> proven = proven || showsDamage(block));
        return proven || (!markIsReliable && first == Harm.GARBLED);
    }

    private boolean showsDamage(ByteBuffer block) {
        for (int at = 0; at + LogRecords.HEADER <= block.limit(); ) {
            int end = LogRecords.endOf(block, at);
            if (first == Harm.NONE && !markIsReliable) {
                batch.add(block, at);
            }
            if (!LogRecords.isSound(block, at)) {
                first = first == Harm.NONE ? harmOf(block, at, end) : first;
                at++;
            } else if (first != Harm.NONE && (followsSync(block, at, end) || (!markIsReliable && first == Harm.CUT))) {
                return true;
            } else {
                at = end;
            }
        }
        return false;
    }

    private boolean followsSync(ByteBuffer block, int at, int end) {
        int type = block.get(at + LogRecords.TYPE_AT);
        return (type == LoggedBatch.WHOLE || type == LoggedBatch.START)
                && at + SEAL_AT + SEAL_BYTES <= end
                && block.get(at + FIRST_ITEM_AT) == LoggedBatch.LOG_DATA
                && block.slice(at + SEAL_AT, SEAL_BYTES).equals(ByteBuffer.wrap(seal));
    }

    private Harm harmOf(ByteBuffer block, int at, int end) {
        for (int from = at; from < Math.min(end, block.limit()); ) {
            int to = Math.min(block.limit(), from - from % SECTOR + SECTOR);
            if (IntStream.range(from, to).allMatch(index -> block.get(index) == 0)) {
                return Harm.ZEROS;
            }
            from = to;
        }
        if (end <= block.limit()) {
            return Harm.GARBLED;
        }
        return end <= LogRecords.BLOCK && batch.isCutShort(recovered) ? Harm.TORN : Harm.CUT;
    }
}

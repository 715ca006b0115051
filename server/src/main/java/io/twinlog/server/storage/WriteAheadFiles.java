package io.twinlog.server.storage;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Tells damage in RocksDB's write-ahead log from a torn tail, where the {@link SyncMark} cannot: it may be damaged too,
 * or be from 0.4.0, which did not sync it. RocksDB has no recovery mode that does. A power cut leaves a file short, or
 * with sectors of zeros. A bad record that is followed by a whole one, with no such sector between them, is damage.
 */
final class WriteAheadFiles {
    private static final int BLOCK = 32 << 10;
    private static final int SECTOR = 512;
    // A record is a checksum of four bytes, a length of two, a type of one, and the content. It lies in one block.
    private static final int LENGTH_AT = 4;
    private static final int TYPE_AT = 6;
    private static final int HEADER = 7;
    private static final int CHECKSUM_MASK = 0xa282ead8;

    private WriteAheadFiles() {}

    static void check(Path database) throws IOException {
        for (Path file : Folders.list(database)) {
            if (file.toString().endsWith(".log") && isDamaged(file)) {
                throw new DamageException(file + " has a bad record before whole ones");
            }
        }
    }

    private static boolean isDamaged(Path file) throws SuspectFilesException {
        try (InputStream in = Files.newInputStream(file)) {
            for (byte[] block = in.readNBytes(BLOCK); block.length > 0; block = in.readNBytes(BLOCK)) {
                int at = 0;
                for (int end; (end = endOfRecord(block, at)) > 0; ) {
                    at = end;
                }
                if (at + HEADER <= block.length) {
                    byte[] both = Arrays.copyOf(block, 2 * BLOCK);
                    int length = block.length + in.readNBytes(both, block.length, BLOCK);
                    return wholeRecordFollows(Arrays.copyOf(both, length), at);
                }
            }
            return false;
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }

    private static boolean wholeRecordFollows(byte[] bytes, int bad) {
        int sectorFrom = bad;
        for (int at = bad + 1; at < bytes.length; at++) {
            if (at % SECTOR == 0) {
                if (IntStream.range(sectorFrom, at).allMatch(index -> bytes[index] == 0)) {
                    return false;
                }
                sectorFrom = at;
            }
            if (endOfRecord(bytes, at) > 0) {
                return true;
            }
        }
        return false;
    }

    /** Zero if no whole record begins there. */
    private static int endOfRecord(byte[] bytes, int at) {
        if (at + HEADER > bytes.length) {
            return 0;
        }
        ByteBuffer fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int end = at + HEADER + fields.getChar(at + LENGTH_AT);
        if (end > bytes.length) {
            return 0;
        }
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, at + TYPE_AT, end - at - TYPE_AT);
        return fields.getInt(at) == Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK ? end : 0;
    }
}

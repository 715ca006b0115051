package io.twinlog.server.storage;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * Tries the checksums of one of RocksDB's blob files, which its own verification skips. Such a file is a header, records and a footer.
 * A record has the lengths of its key and value, a time, a checksum of those, a checksum of the key and value, and then these.
 */
final class BlobFile {
    private static final int MAGIC = 2_395_959;
    private static final int VERSION = 1;
    private static final int HEADER = 30;

    /** The flags, the compression and the times. All are zero. */
    private static final int UNUSED_IN_HEADER = 18;

    private static final int RECORD_HEADER = 32;
    private static final int HEADER_SUM_AT = 24;
    private static final int FOOTER = 32;
    private static final int BUFFER_BYTES = 128 << 10;

    private BlobFile() {}

    static boolean is(Path file) {
        return file.toString().endsWith(".blob");
    }

    /** Throws a {@link DamageException} for a bad file. It must have been written to its end. */
    static void check(Path file) throws IOException {
        boolean isSound;
        try (InputStream in = new BufferedInputStream(Files.newInputStream(file), BUFFER_BYTES)) {
            isSound = isSound(in, Files.size(file));
        } catch (NoSuchFileException missing) {
            throw new DamageException(file + " is missing");
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
        if (!isSound) {
            throw new DamageException(file + " fails its checksums");
        }
    }

    private static boolean isSound(InputStream in, long size) throws IOException {
        long left = size - HEADER - FOOTER;
        if (left < 0 || !isHeader(read(in, HEADER))) {
            return false;
        }
        byte[] buffer = new byte[BUFFER_BYTES];
        while (left >= RECORD_HEADER) {
            ByteBuffer head = read(in, RECORD_HEADER);
            long length = head.getLong(0) + head.getLong(Long.BYTES);
            left -= RECORD_HEADER + length;
            if (!hasChecksumAt(head, HEADER_SUM_AT) || left < 0) {
                return false;
            }
            CRC32C content = new CRC32C();
            for (; length > 0; length -= buffer.length) {
                content.update(buffer, 0, in.readNBytes(buffer, 0, (int) Math.min(length, buffer.length)));
            }
            if (head.getInt(HEADER_SUM_AT + Integer.BYTES) != LogRecords.masked(content)) {
                return false;
            }
        }
        return left == 0 && hasChecksumAt(read(in, FOOTER), FOOTER - Integer.BYTES);
    }

    private static boolean isHeader(ByteBuffer header) {
        return header.getInt(0) == MAGIC
                && header.getInt(Integer.BYTES) == VERSION
                && header.slice(HEADER - UNUSED_IN_HEADER, UNUSED_IN_HEADER)
                        .equals(ByteBuffer.allocate(UNUSED_IN_HEADER));
    }

    private static boolean hasChecksumAt(ByteBuffer bytes, int at) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes.slice(0, at));
        return bytes.getInt(at) == LogRecords.masked(checksum);
    }

    private static ByteBuffer read(InputStream in, int length) throws IOException {
        byte[] bytes = new byte[length];
        var _ = in.readNBytes(bytes, 0, length);
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}

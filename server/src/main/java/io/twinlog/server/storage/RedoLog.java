package io.twinlog.server.storage;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Makes a small write durable with one write and one flush of a file that never grows. It holds every write since
 * RocksDB's own files were last synced. Their {@link SyncMark} is its <i>base</i>, and it starts again at each new one.
 *
 * <p>Every sector has a checksum, from the day that the file is made. A power cut leaves a sector old or new, so a record
 * with an old sector is torn, and a sector that fails its checksum is damaged. It belongs to feature level 5.
 */
final class RedoLog implements AutoCloseable {
    static final String FILE = "REDO";
    static final int FILE_BYTES = 4 << 20;
    static final int SECTOR = 512;

    /** A record fills whole pages, so writing one never touches another. */
    static final int PAGE = 4096;

    /** A larger write is cheaper to flush twice than to write twice. */
    static final int LARGEST_RECORD = 128 << 10;

    // Each sector begins with its record's base, start, length and checksum, and ends with its own checksum.
    private static final int START_AT = 8;
    private static final int LENGTH_AT = 12;
    private static final int HEADER = 20;
    private static final int CHECKSUM_AT = SECTOR - Integer.BYTES;
    private static final int CONTENT = CHECKSUM_AT - HEADER;
    private static final long NO_BASE = -1;

    /**
     * The writes with the sequence numbers after {@code base}, up to {@code end}.
     *
     * @param whole false if later ones may have been lost to damage
     */
    record Tail(long base, long end, WriteBatch writes, boolean whole) {
        static final Tail NONE = new Tail(NO_BASE, NO_BASE, new WriteBatch(), true);

        /** RocksDB may have any part of these writes. It gets no later one until it has synced them all. */
        boolean isNeededAfter(long recovered) {
            return base < end && base <= recovered && recovered <= end;
        }
    }

    private final FileChannel file;
    private final ByteBuffer sectors = ByteBuffer.allocate(LARGEST_RECORD);
    private final ByteSink content = new ByteSink();
    private long base = NO_BASE;
    private int position;

    private RedoLog(Path path) throws IOException {
        file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** It takes no write until {@link #restart}. */
    static RedoLog open(Path database) throws IOException {
        Path path = database.resolve(FILE);
        if (!Folders.exists(path)) {
            Path unfinished = database.resolve(FILE + ".new");
            try (RedoLog blank = new RedoLog(unfinished)) {
                blank.blank();
            }
            Folders.rename(unfinished, path);
        }
        return new RedoLog(path);
    }

    /** RocksDB has synced all of its writes, and the mark says so. */
    void restart(long mark) {
        base = mark;
        position = 0;
    }

    /** Overwrites all earlier records. It must have taken none since its {@link #restart}. */
    void blank() throws IOException {
        long mark = base;
        restart(NO_BASE);
        content.truncate(0);
        Arrays.fill(sectors.array(), (byte) 0);
        while (position < FILE_BYTES) {
            writeRecord();
        }
        file.force(true);
        restart(mark);
    }

    /** Whether it is time to start again. The rest of the file is the reserve for a full disk. */
    boolean isNearlyFull() {
        return position > FILE_BYTES - 2 * LARGEST_RECORD;
    }

    /** Takes no more writes until {@link #restart}. Returns whether it has taken any. */
    boolean stop() {
        boolean used = position > 0;
        restart(NO_BASE);
        return used;
    }

    /**
     * Returns true once the batches are durable, and false if it cannot take them.
     *
     * @param end the sequence number of their last change
     */
    boolean append(List<WriteBatch> batches, long end) throws IOException {
        int room = Math.min(LARGEST_RECORD, FILE_BYTES - position);
        if (base == NO_BASE || end == base) {
            return false;
        }
        content.truncate(0);
        content.writeLong(end);
        for (WriteBatch batch : batches) {
            if (content.size() + batch.bytes() > room) {
                return false;
            }
            batch.write(content);
        }
        if (recordBytes(content.size()) > room) {
            return false;
        }
        writeRecord();
        file.force(false);
        return true;
    }

    private static int recordBytes(int length) {
        return PAGE * Math.max(1, Math.ceilDiv(length, PAGE / SECTOR * CONTENT));
    }

    private void writeRecord() throws IOException {
        int length = content.size();
        int sum = checksum(content.array(), 0, length);
        int bytes = recordBytes(length);
        sectors.clear();
        for (int at = 0, done = 0; at < bytes; at += SECTOR) {
            int part = Math.min(CONTENT, length - done);
            sectors.position(at).putLong(base).putInt(position).putInt(length).putInt(sum);
            sectors.put(content.array(), done, part);
            sectors.putInt(at + CHECKSUM_AT, checksum(sectors.array(), at, CHECKSUM_AT) + position + at);
            done += part;
        }
        for (sectors.position(0).limit(bytes); sectors.hasRemaining(); ) {
            position += file.write(sectors, position);
        }
    }

    private static int checksum(byte[] bytes, int from, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    /** The writes that follow the mark, or a later base if the mark has gone back. */
    static Tail read(Path database, SyncMark mark) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(database.resolve(FILE));
        } catch (NoSuchFileException absent) {
            return new Tail(NO_BASE, NO_BASE, new WriteBatch(), !mark.hasRedoLog());
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
        bytes = bytes.length == FILE_BYTES ? bytes : Arrays.copyOf(bytes, FILE_BYTES);
        ByteBuffer all = ByteBuffer.wrap(bytes);
        long base = Math.max(mark.sequence(), isSound(all, 0) ? all.getLong(0) : 0);
        long end = base;
        WriteBatch writes = new WriteBatch();
        for (int start = 0; start < FILE_BYTES; ) {
            boolean begun = isSound(all, start) && all.getLong(start) == base && all.getInt(start + START_AT) == start;
            int length = all.getInt(start + LENGTH_AT);
            ByteSink record = new ByteSink();
            int at = start;
            for (; begun && record.size() < length && isSound(all, at) && hasHeaderOf(all, at, start); at += SECTOR) {
                record.writeRaw(bytes, at + HEADER, Math.min(CONTENT, length - record.size()));
            }
            if (!begun || record.size() < length) {
                return new Tail(base, end, writes, isSound(all, at) && !hasRecordAfter(all, start, base));
            }
            ByteSource in = new ByteSource(record.array(), 0, length);
            end = in.readLong();
            writes.readAll(in);
            start += recordBytes(length);
        }
        return new Tail(base, end, writes, true);
    }

    private static boolean isSound(ByteBuffer all, int at) {
        return all.getInt(at + CHECKSUM_AT) == checksum(all.array(), all.arrayOffset() + at, CHECKSUM_AT) + at;
    }

    private static boolean hasHeaderOf(ByteBuffer all, int at, int start) {
        return all.slice(at, HEADER).equals(all.slice(start, HEADER));
    }

    /** A record is flushed before the next is written, so a later one shows that the disk has lost a write. */
    private static boolean hasRecordAfter(ByteBuffer all, int start, long base) {
        for (int at = start; at < FILE_BYTES; at += SECTOR) {
            if (all.getLong(at) == base && all.getInt(at + START_AT) > start && isSound(all, at)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}

package io.twinlog.server.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.LoggedCommit;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entries of the log's large writes, from feature level 7. RocksDB would write each twice, to its own log and then to a blob file.
 * Here it is written once and flushed, and then RocksDB gets a <i>reference</i> in its place. So a torn end of these files holds nothing
 * that is needed, and any value that cannot be read is damaged. See journal/writing-once.md.
 *
 * <p>Any thread may {@link #resolve}. All else is for the writer.
 */
final class LargeValues implements AutoCloseable {
    /** The rows that list the files lie between these keys. */
    static final byte[] LIST_START = {StoreKeys.STORE, 'v'};

    static final byte[] LIST_END = {StoreKeys.STORE, 'w'};

    private static final Logger LOG = LoggerFactory.getLogger(LargeValues.class);
    private static final String SUFFIX = ".values";
    private static final int FILE_BYTES = 16 << 20;
    private static final int SMALLEST_BYTES = 1 << 10;

    /** No value of the log begins so, since that is no number of any length. */
    private static final byte[] MARK = {-1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1, -1};

    private static final int REFERENCE_BYTES = MARK.length + Long.BYTES + 3 * Integer.BYTES;

    /**
     * One file, with all that it has ever been given.
     *
     * @param first the key of its first value
     * @param to just after the highest key
     */
    record Listed(long number, byte[] first, byte[] from, byte[] to, int bytes) {
        byte[] key() {
            return new ByteSink().writeRaw(LIST_START).writeLong(number).toByteArray();
        }

        private byte[] encode() {
            return new ByteSink()
                    .writeBytes(first)
                    .writeBytes(from)
                    .writeBytes(to)
                    .writeVarLong(bytes)
                    .toByteArray();
        }

        private static Listed of(StoredRow row) {
            long number = new ByteSource(row.key(), LIST_START.length, Long.BYTES).readLong();
            ByteSource in = new ByteSource(row.value());
            return new Listed(number, in.readBytes(), in.readBytes(), in.readBytes(), in.readVarInt());
        }

        private Listed with(byte[] key, int length) {
            return new Listed(
                    number,
                    first,
                    Arrays.compareUnsigned(key, from) < 0 ? key : from,
                    Arrays.compareUnsigned(key, to) < 0 ? to : Keys.successor(key),
                    bytes + length);
        }
    }

    record Reference(long file, int offset, int length, int checksum) {
        /** Null for a value that RocksDB holds itself. */
        static @Nullable Reference in(byte[] stored) {
            if (stored.length != REFERENCE_BYTES || !Arrays.equals(stored, 0, MARK.length, MARK, 0, MARK.length)) {
                return null;
            }
            ByteSource in = new ByteSource(stored, MARK.length, REFERENCE_BYTES - MARK.length);
            return new Reference(in.readLong(), in.readInt(), in.readInt(), in.readInt());
        }

        private byte[] encode() {
            return new ByteSink(REFERENCE_BYTES)
                    .writeRaw(MARK)
                    .writeLong(file)
                    .writeInt(offset)
                    .writeInt(length)
                    .writeInt(checksum)
                    .toByteArray();
        }
    }

    private final Path folder;
    private final NavigableMap<Long, Listed> files = new TreeMap<>();
    private final ReadWriteLock readers = new ReentrantReadWriteLock();
    private final ExecutorService deleter =
            Executors.newSingleThreadExecutor(new DefaultThreadFactory("log-deleter", true));

    private long lastNumber;

    /** The file with the last number, unless it takes no more. */
    private @Nullable RandomAccessFile open;

    private volatile CompletableFuture<Boolean> deletions = CompletableFuture.completedFuture(true);

    LargeValues(Path folder) {
        this.folder = folder;
    }

    private Path pathOf(long number) {
        return folder.resolve(number + SUFFIX);
    }

    /** Throws a {@link DamageException} unless the listed files are there. It changes nothing. */
    static void check(Path folder, List<StoredRow> list) throws IOException {
        for (StoredRow row : list) {
            Listed file = Listed.of(row);
            checkHolds(folder.resolve(file.number + SUFFIX), file.bytes);
        }
    }

    private static void checkHolds(Path file, long bytes) throws IOException {
        if (!Folders.exists(file) || Files.size(file) < bytes) {
            throw new DamageException(file + " is missing or cut short");
        }
    }

    /** Does the {@link #check}, and deletes any other file, which a crash has left. */
    void load(List<StoredRow> list) throws IOException {
        check(folder, list);
        for (StoredRow row : list) {
            Listed file = Listed.of(row);
            files.put(file.number, file);
            lastNumber = file.number;
        }
        List<Path> listed = files.keySet().stream().map(this::pathOf).toList();
        for (Path path : Folders.list(folder)) {
            if (path.toString().endsWith(SUFFIX) && !listed.contains(path)) {
                Files.delete(path);
            }
        }
    }

    /** The oldest first. */
    List<Listed> files() {
        return List.copyOf(files.values());
    }

    /** Makes the large values durable. Returns the same changes with references in their place, and with those of the list. */
    WriteBatch takeFrom(List<WriteBatch> batches) throws IOException {
        WriteBatch rest = new WriteBatch();
        long firstChanged = Long.MAX_VALUE;
        for (WriteBatch batch : batches) {
            for (WriteBatch.Change change : batch.changes()) {
                switch (change) {
                    case WriteBatch.Put put
                    when put.value().length >= SMALLEST_BYTES -> {
                        rest.put(put.key(), append(put.key(), put.value()).encode());
                        firstChanged = Math.min(firstChanged, lastNumber);
                    }
                    case WriteBatch.Put put -> rest.put(put.key(), put.value());
                    case WriteBatch.Delete delete -> rest.delete(delete.key());
                    case WriteBatch.DeleteRange range -> rest.deleteRange(range.from(), range.to());
                }
            }
        }
        if (open != null && firstChanged <= lastNumber) {
            open.getChannel().force(false);
        }
        files.tailMap(firstChanged).values().forEach(file -> rest.put(file.key(), file.encode()));
        return rest;
    }

    private Reference append(byte[] key, byte[] value) throws IOException {
        RandomAccessFile file = open;
        Listed before = files.get(lastNumber);
        if (file != null && before != null && before.bytes >= FILE_BYTES) {
            file.getChannel().force(false);
            closeFile();
        }
        if (open == null || file == null || before == null) {
            before = new Listed(++lastNumber, key, key, Keys.successor(key), 0);
            file = new RandomAccessFile(Files.createFile(pathOf(lastNumber)).toFile(), "rw");
            open = file;
            Folders.sync(folder);
        }
        file.write(value);
        files.put(lastNumber, before.with(key, value.length));
        return new Reference(lastNumber, before.bytes, value.length, LoggedCommit.checksum(value, 0, value.length));
    }

    private void closeFile() throws IOException {
        RandomAccessFile file = open;
        open = null;
        if (file != null) {
            file.close();
        }
    }

    /** Held from before a reference is read until it is resolved, it keeps that file from being deleted. */
    Lock readLock() {
        return readers.readLock();
    }

    /** The value for what RocksDB holds. */
    byte[] resolve(byte[] stored) throws IOException {
        Reference reference = Reference.in(stored);
        if (reference == null) {
            return stored;
        }
        Path path = pathOf(reference.file);
        checkHolds(path, (long) reference.offset + reference.length);
        byte[] value = new byte[reference.length];
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            file.seek(reference.offset);
            file.readFully(value);
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
        if (LoggedCommit.checksum(value, 0, value.length) != reference.checksum) {
            throw new DamageException(path + " fails its checksum at byte " + reference.offset);
        }
        return value;
    }

    /** For files that the database has durably struck off its list. They go in the background. */
    void delete(Collection<Listed> unlisted) throws IOException {
        List<Path> paths = new ArrayList<>();
        for (Listed file : unlisted) {
            files.remove(file.number);
            paths.add(pathOf(file.number));
            if (file.number == lastNumber) {
                closeFile();
            }
        }
        deletions = deletions.thenApplyAsync(allWent -> tryToDelete(paths) && allWent, deleter);
    }

    private boolean tryToDelete(List<Path> paths) {
        readers.writeLock().lock();
        try {
            LOG.debug("No reader has a reference to {} any more", paths);
        } finally {
            readers.writeLock().unlock();
        }
        try {
            for (Path path : paths) {
                Files.deleteIfExists(path);
            }
            return true;
        } catch (IOException e) {
            LOG.warn("A file of the log stays until the node is restarted: {}", e.getMessage());
            return false;
        }
    }

    /** From any thread. Returns whether every file that was to be deleted has gone. */
    boolean awaitDeletions() {
        return deletions.join();
    }

    /** A file only grows, so the copy may share it. */
    void linkInto(Path copy) throws IOException {
        for (long number : files.keySet()) {
            Files.createLink(copy.resolve(number + SUFFIX), pathOf(number));
        }
    }

    @Override
    public void close() throws IOException {
        var _ = awaitDeletions();
        deleter.close();
        closeFile();
    }
}

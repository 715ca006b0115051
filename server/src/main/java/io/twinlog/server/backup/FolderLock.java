package io.twinlog.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps a second follower out of a folder in which others delete files. Its file also holds the folder's random id. */
final class FolderLock implements AutoCloseable {
    private final Path folder;
    private final Path path;
    private final long id;
    private final long birth;
    private FileChannel channel;
    private @Nullable Object fileKey;

    FolderLock(Path folder) throws IOException {
        this.folder = folder;
        path = folder.resolve(".lock");
        channel = lock(path, folder);
        fileKey = keyOf(path);
        birth = Files.readAttributes(path, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
        ByteBuffer stored = ByteBuffer.allocate(Long.BYTES);
        id = channel.read(stored, 0) == Long.BYTES
                ? stored.getLong(0)
                : ThreadLocalRandom.current().nextLong();
        renew();
    }

    private static FileChannel lock(Path path, Path folder) throws IOException {
        FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE);
        String refusal = "another process is writing a backup to " + folder;
        try {
            if (channel.tryLock() == null) {
                channel.close();
                throw new IOException(refusal);
            }
            return channel;
        } catch (OverlappingFileLockException inThisProcess) {
            channel.close();
            throw new IOException(refusal, inThisProcess);
        }
    }

    private static @Nullable Object keyOf(Path path) throws IOException {
        try {
            return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
        } catch (NoSuchFileException deleted) {
            return null;
        }
    }

    /** A copy of the file has the same content, but no tool copies the time at which it was made. */
    long id() {
        return id + birth;
    }

    /** Writes the file, so that a clean-up by age spares it. If it is gone all the same, this locks a new one or throws. */
    void renew() throws IOException {
        if (!Objects.equals(keyOf(path), fileKey)) {
            channel.close();
            channel = lock(path, folder);
            fileKey = keyOf(path);
        }
        channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, id), 0);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}

package io.twinlog.server.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.twinlog.protocol.ByteSink;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds a cluster's commits to the {@link ChangeFile}s of a folder, which it locks. A crash loses only the append in progress. */
public final class ChangeWriter implements AutoCloseable {
    private static final long FILE_BYTES = 64 << 20;

    private final Path folder;
    private final long clusterId;
    private final long fileBytes;
    private final FileChannel lock;
    private @Nullable ChangeFile last;

    /** Makes the folder if there is none. */
    public ChangeWriter(Path folder, long clusterId) throws IOException {
        this(folder, clusterId, FILE_BYTES);
    }

    ChangeWriter(Path folder, long clusterId, long fileBytes) throws IOException {
        this.folder = folder;
        this.clusterId = clusterId;
        this.fileBytes = fileBytes;
        if (Files.isRegularFile(folder)) {
            throw new IOException(folder + " is a file, and a continuous backup needs a folder");
        }
        Folders.createPrivate(folder);
        lock = FileChannel.open(folder.resolve(".lock"), CREATE, WRITE);
        try {
            takeOver();
        } catch (IOException refusal) {
            lock.close();
            throw refusal;
        }
    }

    private void takeOver() throws IOException {
        if (lock.tryLock() == null) {
            throw new IOException("another process is writing a backup to " + folder);
        }
        List<ChangeFile> files = ChangeFile.allIn(folder);
        last = files.isEmpty() ? null : files.getLast();
        if (last != null && last.clusterId() != clusterId) {
            throw new IOException("%s is a backup of cluster %016x, and this is cluster %016x. Use another folder"
                    .formatted(folder, last.clusterId(), clusterId));
        }
    }

    /** Where the next commit must follow. Null if there is no file yet, or the last cannot be continued. */
    public @Nullable ChangePosition end() throws IOException {
        return last == null || Files.size(last.path()) < last.length() ? null : last.end();
    }

    /** Goes on in a new file, from the position of a new full backup. */
    public void restartAt(ChangePosition start) throws IOException {
        Path path = ChangeFile.pathOf(folder, last == null ? 1 : last.number() + 1);
        ChangeFile next = new ChangeFile(
                path, clusterId, start, start, ChangeFile.HEADER_BYTES, start.version(), start.timeMillis(), 0, false);
        Path draft = Files.createTempFile(folder, path.getFileName() + ".", ".partial");
        write(draft, 0, next.encodeHeader());
        Folders.rename(draft, path);
        last = next;
    }

    /**
     * Takes a page that continues from the {@link #end}, and returns once that is durable.
     *
     * @param throughMillis the page ends no earlier than the cluster's state at this time of the lock manager's clock; zero if that is not known
     */
    public void append(RedoPage page, long throughMillis) throws IOException {
        ChangeFile file = Objects.requireNonNull(last);
        ByteSink out = new ByteSink();
        ChangePosition end = file.end();
        for (RedoRecord record : page.records()) {
            int start = out.writeInt(0).size();
            out.setInt(start - Integer.BYTES, record.write(out).size() - start);
            end = record.commit().position();
        }
        if (out.size() > 0) {
            write(file.path(), file.length(), ByteBuffer.wrap(out.array(), 0, out.size()));
        }
        long length = file.length() + out.size();
        long millis = throughMillis != 0 ? throughMillis : Math.max(file.throughMillis(), end.timeMillis());
        long expiryMillis = throughMillis != 0 ? page.expiryMillis() : 0;
        ChangeFile grown = new ChangeFile(
                file.path(), clusterId, file.start(), end, length, page.through(), millis, expiryMillis, false);
        last = grown;
        write(file.path(), 0, grown.encodeHeader());
        if (length >= fileBytes) {
            restartAt(end);
            write(file.path(), 0, grown.continued().encodeHeader());
        }
    }

    private static void write(Path file, long offset, ByteBuffer bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            while (bytes.hasRemaining()) {
                channel.write(bytes, offset + bytes.position());
            }
            channel.force(false);
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}

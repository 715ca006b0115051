package io.twinlog.server.backup;

import static java.nio.file.StandardOpenOption.WRITE;

import io.twinlog.protocol.ByteSink;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds a cluster's commits to the {@link ChangeFile}s of a folder, which it locks. A crash loses only the append in progress. */
public final class ChangeWriter implements AutoCloseable {
    private static final long FILE_BYTES = 64 << 20;

    /** The longest that a tool may take from a file's size to its first bytes. */
    private static final Duration COPYING_DELAY = Duration.ofSeconds(10);

    private record Growth(long nanos, long fromLength) {}

    private final Path folder;
    private final long clusterId;
    private final long fileBytes;
    private final FolderLock lock;
    private final Deque<Growth> growths = new ArrayDeque<>();
    private @Nullable ChangeFile last;
    /** It outlasts the files, so that a copy of the folder does not get two of one name. */
    private int highestNumber;

    private long latestMillis;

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
        lock = new FolderLock(folder);
        try {
            takeOver();
        } catch (IOException refusal) {
            lock.close();
            throw refusal;
        }
    }

    private void takeOver() throws IOException {
        List<ChangeFile> files = ChangeFile.allAsCopied(folder);
        latestMillis = last == null ? latestMillis : last.latestMillis();
        growths.clear();
        last = files.isEmpty() ? null : files.getLast();
        if (last == null) {
            return;
        } else if (last.clusterId() != clusterId) {
            throw new IOException("%s is a backup of cluster %016x, and this is cluster %016x. Use another folder"
                    .formatted(folder, last.clusterId(), clusterId));
        }
        highestNumber = last.number();
        if (files.size() > 1) {
            // A crash may have come just after the last file was begun.
            markContinued(files.get(files.size() - 2));
        }
    }

    /** Tells this backup from the cluster's others, also from one in a copy of the folder. It is never zero. */
    public long followerId() throws IOException {
        return (lock.id() + folder.toRealPath().toString().hashCode()) << 1 | 1;
    }

    /** Where the next commit must follow. Null if there is no file, or the last cannot be continued. */
    public @Nullable ChangePosition end() throws IOException {
        lock.renew();
        if (last == null || !last.isAsWritten()) {
            takeOver();
        }
        return last == null || Files.size(last.path()) < last.length() ? null : last.end();
    }

    /** Goes on in a new file, from the {@link #end} or from the position of a new full backup. */
    public void restartAt(ChangePosition start) throws IOException {
        boolean goesOn = start.equals(end());
        ChangeFile before = last;
        ChangeFile same = goesOn ? before : null;
        Path path = ChangeFile.pathOf(folder, highestNumber + 1);
        // The time of a fast clock is not handed on, or it would outlast its file.
        long latestBefore = Math.min(before == null ? latestMillis : before.latestMillis(), System.currentTimeMillis());
        ChangeFile next = new ChangeFile(
                path,
                clusterId,
                start,
                start,
                ChangeFile.HEADER_BYTES,
                same == null ? start.version() : same.through(),
                same == null ? ChangeFile.justBefore(start) : same.throughMillis(),
                same == null ? 0 : same.expiryMillis(),
                false,
                CommitTimes.noneAfter(latestBefore),
                List.of());
        Path draft = Files.createTempFile(folder, path.getFileName() + ".", ".partial");
        write(draft, 0, next.encodeHeader());
        if (Folders.exists(path)) {
            Files.delete(draft);
            throw new IOException("another process has written " + path);
        }
        Folders.rename(draft, path);
        last = next;
        highestNumber++;
        growths.clear();
        if (before != null) {
            markContinued(before);
        }
    }

    private static void markContinued(ChangeFile file) throws IOException {
        if (!file.isContinued()) {
            write(file.path(), 0, file.continued().encodeHeader());
        }
    }

    /**
     * Takes a page that continues from the {@link #end}, and returns once that is durable.
     *
     * @param throughMillis the page ends no earlier than the cluster's state at this time of the lock manager's clock; zero if that is not known
     */
    public void append(RedoPage page, long throughMillis) throws IOException {
        lock.renew();
        ChangeFile before = Objects.requireNonNull(last);
        // A commit that waited, or has the time of a slow clock. The header that stays behind shows that it came later.
        boolean isLate = page.records().stream()
                .anyMatch(record -> record.commit().position().timeMillis() <= before.throughMillis());
        if (isLate) {
            restartAt(before.end());
        }
        ChangeFile file = Objects.requireNonNull(last);
        CommitTimes times = file.times();
        ByteSink out = new ByteSink();
        ChangePosition end = file.end();
        for (RedoRecord record : page.records()) {
            int start = out.writeInt(0).size();
            out.setInt(
                    start - Integer.BYTES,
                    record.writeCredential(record.write(out)).size() - start);
            end = record.commit().position();
            times = times.with(end.timeMillis());
        }
        if (out.size() > 0) {
            write(file.path(), file.length(), ByteBuffer.wrap(out.array(), 0, out.size()));
            growths.addFirst(new Growth(System.nanoTime(), file.length()));
        }
        long length = file.length() + out.size();
        long millis = Math.max(
                isLate ? 0 : file.throughMillis(),
                Math.max(throughMillis, Math.min(ChangeFile.justBefore(end), System.currentTimeMillis())));
        long expiryMillis = throughMillis != 0 ? page.expiryMillis() : 0;
        ChangeFile grown = new ChangeFile(
                file.path(),
                clusterId,
                file.start(),
                end,
                length,
                page.through(),
                millis,
                expiryMillis,
                false,
                times,
                recentLengths());
        last = grown;
        write(file.path(), 0, grown.encodeHeader());
        if (length >= fileBytes) {
            restartAt(end);
        }
    }

    /** Takes the full backups that were in the folder before the cluster was asked for the commits that are now saved. */
    void noteCaughtUpSince(List<RestorePlan.Full> fulls) throws IOException {
        SeenFulls seen = SeenFulls.of(fulls);
        if (last != null && !seen.equals(SeenFulls.beside(last))) {
            seen.writeBeside(last);
        }
    }

    /** Lists the full backups. Run the result once the files hold all that the cluster had at some later moment. */
    public Runnable beginCatchingUp() {
        try {
            List<RestorePlan.Full> fulls = RestorePlan.Full.allIn(folder);
            return () -> {
                try {
                    noteCaughtUpSince(fulls);
                } catch (IOException _) {
                    // The audit reports what cannot be read.
                }
            };
        } catch (IOException _) {
            return () -> {};
        }
    }

    /** False if the folder has none, or one that cannot be read, which the audit mends. */
    public boolean hasOnlyFullBackupsBelow(int level) {
        try {
            List<RestorePlan.Full> fulls = RestorePlan.Full.allIn(folder);
            for (RestorePlan.Full full : fulls) {
                if (BackupFile.levelOf(full.path()) >= level) {
                    return false;
                }
            }
            return !fulls.isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    public void saveClock(long epoch, StoredTime time) throws IOException {
        new ClockFile(highestNumber, epoch, time).writeTo(folder);
    }

    private List<Long> recentLengths() {
        while (growths.size() > ChangeFile.MOST_RECENT_LENGTHS
                || (!growths.isEmpty() && System.nanoTime() - growths.getLast().nanos > COPYING_DELAY.toNanos())) {
            growths.removeLast();
        }
        return growths.stream().map(Growth::fromLength).toList();
    }

    private static void write(Path file, long offset, ByteBuffer bytes) throws IOException {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
            // The last byte goes first, so that nobody sees the file with a size between two appends.
            channel.write(bytes.slice(bytes.limit() - 1, 1), offset + bytes.limit() - 1);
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

package io.twinlog.server.backup;

import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells whether a folder can be restored to its end. Once it can, it is read again if somebody else changes its files, and now and then for damage. */
public final class FolderAudit {
    /** @param needsFullBackup false if a new one would not help, since a file must be taken out of the folder */
    public record Fault(String message, boolean needsFullBackup) {}

    private record Look(long bytes, FileTime written) {}

    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(10);
    /** Reading takes a hundredth of the time. */
    private static final int REST_PER_READING = 100;

    private final Path folder;
    private long nextReadingNanos;
    private @Nullable Map<Path, Look> sound;

    public FolderAudit(Path folder) {
        this.folder = folder;
    }

    /** It may read a whole backup. A writer can go on meanwhile. */
    public Optional<Fault> run() throws IOException {
        while (true) {
            Map<Path, Look> files = look();
            long startNanos = System.nanoTime();
            if (sound != null && hasOnlyGrown(sound, files) && startNanos - nextReadingNanos < 0) {
                sound = files;
                return Optional.empty();
            }
            Optional<Fault> fault = tryRestore();
            long endNanos = System.nanoTime();
            nextReadingNanos = endNanos + Math.max(LEAST_REST_NANOS, REST_PER_READING * (endNanos - startNanos));
            sound = fault.isEmpty() ? files : null;
            if (fault.isEmpty() || hasOnlyGrown(files, look())) {
                return fault;
            }
        }
    }

    private Optional<Fault> tryRestore() {
        boolean allFilesBelong = false;
        try {
            List<RestorePlan.Full> fulls = RestorePlan.Full.allIn(folder);
            RestorePlan.checkBelongTogether(fulls, ChangeFile.allIn(folder));
            allFilesBelong = true;
            BackupFile.check(RestorePlan.toEndOfChanges(folder, fulls).fullBackup());
            return Optional.empty();
        } catch (IOException refusal) {
            return Optional.of(new Fault(String.valueOf(refusal.getMessage()), allFilesBelong));
        }
    }

    private Map<Path, Look> look() throws IOException {
        Map<Path, Look> files = new HashMap<>();
        for (Path path : Folders.list(folder)) {
            if (isFull(path) || ChangeFile.isOne(path)) {
                try {
                    BasicFileAttributes file = Files.readAttributes(path, BasicFileAttributes.class);
                    files.put(path, new Look(file.size(), file.lastModifiedTime()));
                } catch (NoSuchFileException _) {
                    // A clean-up has just taken it.
                }
            }
        }
        return files;
    }

    private static boolean hasOnlyGrown(Map<Path, Look> earlier, Map<Path, Look> later) {
        return later.keySet().containsAll(earlier.keySet())
                && later.entrySet().stream().allMatch(file -> {
                    Look before = earlier.get(file.getKey());
                    return isFull(file.getKey())
                            ? file.getValue().equals(before)
                            : before == null || file.getValue().bytes >= before.bytes;
                });
    }

    private static boolean isFull(Path path) {
        return path.toString().endsWith(RestorePlan.FULL_SUFFIX);
    }
}

package io.twinlog.server.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Where a backup is put together, beside its final place. It is locked, so that a later backup can tell if its process has died. */
final class DraftFolder implements AutoCloseable {
    static final String LOCK = "twinlog-draft.lock";

    private static final String SUFFIX = ".partial";

    /** A process loses its lock on a file if it so much as closes that a second time. */
    private static final Set<Path> OWN = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final FileChannel lock;
    private final Path draft;

    /** It first deletes those that dead processes have left there. */
    DraftFolder(Path beside) throws IOException {
        Path parent = beside.resolveSibling("").toRealPath();
        deleteAbandoned(parent);
        path = Files.createTempDirectory(parent, beside.getFileName() + SUFFIX);
        OWN.add(path);
        Path unnamed = path.resolve("locking");
        lock = FileChannel.open(unnamed, CREATE_NEW, WRITE);
        var _ = lock.lock();
        Files.move(unnamed, path.resolve(LOCK));
        path.toFile().deleteOnExit();
        path.resolve(LOCK).toFile().deleteOnExit();
        // Only its owner may read such a file.
        draft = Files.createTempFile(path, "draft", "");
        draft.toFile().deleteOnExit();
    }

    private static void deleteAbandoned(Path parent) {
        try {
            for (Path folder : Folders.list(parent)) {
                if (folder.getFileName().toString().contains(SUFFIX) && !OWN.contains(folder) && isAbandoned(folder)) {
                    Folders.delete(folder);
                }
            }
        } catch (IOException _) {
            // Another backup is deleting them too, or this one may only write here. Its own file matters more.
        }
    }

    private static boolean isAbandoned(Path folder) throws IOException {
        if (!Files.isWritable(folder.resolve(LOCK))) {
            return false;
        }
        try (FileChannel other = FileChannel.open(folder.resolve(LOCK), WRITE)) {
            return other.tryLock() != null;
        }
    }

    Path draft() {
        return draft;
    }

    @Override
    public void close() throws IOException {
        Files.deleteIfExists(path.resolve(LOCK));
        lock.close();
        Folders.delete(path);
        OWN.remove(path);
    }
}

package io.twinlog.server.storage;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Failure;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's folder, locked for one process. Beside the two stores it holds an empty file whose name gives the format,
 * and a file that names its seat and its cluster's seats. A folder that is refused is left as it was.
 */
public final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
    private static final String FORMAT_PREFIX = "twinlog-format-";
    private static final String FORMAT_FILE = FORMAT_PREFIX + 1;
    private static final String REDO_LOG_FILE = FORMAT_FILE + "-redo";
    private static final String FAMILIES_FILE = FORMAT_FILE + "-families";
    private static final String LEVEL_8_FILE = FORMAT_FILE + "-level-8";
    private static final Set<String> KNOWN_FORMATS = Set.of(FORMAT_FILE, REDO_LOG_FILE, FAMILIES_FILE, LEVEL_8_FILE);
    private static final String SEAT_FILE = "seat";
    private static final String BEGUN_EMPTY_FILE = "begun-empty";
    private static final String RESTORING_FILE = "restoring";

    private static final Set<Path> LOCKED_HERE = ConcurrentHashMap.newKeySet();

    private final Path path;
    private final Path realPath;
    private final FileChannel lock;

    private DataFolder(Path path, Path realPath, FileChannel lock) {
        this.realPath = realPath;
        this.path = path;
        this.lock = lock;
    }

    /** Makes the folder if there is none. */
    public static DataFolder lock(Path path) throws IOException {
        if (Files.exists(path) && !Files.isDirectory(path)) {
            throw new IOException(path + " is not a folder");
        }
        RocksLibrary.load();
        Folders.createPrivate(path);
        checkFormat(path);
        Path real = path.toRealPath();
        // Closing a second channel to the file would give up the lock that this process holds through the first.
        if (!LOCKED_HERE.add(real)) {
            throw new IOException("the data folder " + path + " is in use by another node of this process");
        }
        try {
            return new DataFolder(path, real, lockFile(path));
        } catch (IOException e) {
            LOCKED_HERE.remove(real);
            throw e;
        }
    }

    private static FileChannel lockFile(Path path) throws IOException {
        FileChannel lock =
                FileChannel.open(path.resolve(FORMAT_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        Folders.sync(path);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("the data folder " + path + " is in use by another process");
        }
        return lock;
    }

    /** The names in a data folder, but for those that an empty volume may have. */
    static List<String> contents(Path path) throws IOException {
        return Folders.list(path).stream()
                .map(entry -> entry.getFileName().toString())
                .filter(name -> !name.equals("lost+found") && !name.startsWith("."))
                .toList();
    }

    private static void checkFormat(Path path) throws IOException {
        List<String> names = contents(path);
        for (String name : names) {
            if (name.startsWith(FORMAT_PREFIX) && !KNOWN_FORMATS.contains(name)) {
                throw new IOException("the data folder " + path + " is marked " + name
                        + ", a newer format than this version's " + FORMAT_FILE);
            }
        }
        if (!names.isEmpty() && !names.contains(FORMAT_FILE)) {
            throw new IOException(path + " is neither empty nor a Twinlog data folder: it holds " + names.getFirst());
        }
    }

    /**
     * Makes release 0.5 refuse the folder. Its {@code recover} reads no feature level, and would drop the commits that are
     * only in the {@link RedoLog}.
     */
    static void markRedoLog(Path path) throws IOException {
        mark(path, REDO_LOG_FILE);
    }

    /** Makes release 0.7 refuse the folder. It knows neither two {@link ColumnFamilies} nor {@link LargeValues}, and would take them for damage. */
    static void markFamilies(Path path) throws IOException {
        mark(path, FAMILIES_FILE);
    }

    /** Makes every release that lacks the level refuse the folder, before it opens a store and takes that for damaged. */
    void markLevel(int level) throws IOException {
        if (level >= FeatureLevel.RELEASE_0_8) {
            markFamilies(path);
        }
        if (level >= FeatureLevel.RELEASE_0_9) {
            mark(path, LEVEL_8_FILE);
        }
    }

    static boolean hasFamiliesMark(Path path) throws IOException {
        return Folders.exists(path.resolve(FAMILIES_FILE));
    }

    private static void mark(Path path, String format) throws IOException {
        Files.write(path.resolve(format), new byte[0]);
        Folders.sync(path);
    }

    public Path path() {
        return path;
    }

    /**
     * Ties the folder to a seat and its cluster. It is refused if it was last used under another name, or with a list of
     * seats that has none in common with this one.
     *
     * @param seats each as {@code name=host:port}
     */
    public void claimFor(String name, List<String> seats) throws IOException {
        if (restoring()) {
            throw new IOException("a restore into " + path + " did not finish: run it again");
        }
        Path file = path.resolve(SEAT_FILE);
        List<String> claim = Stream.concat(Stream.of(name), seats.stream()).toList();
        List<String> earlier = Folders.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        if (!earlier.isEmpty() && !earlier.getFirst().equals(name)) {
            throw new IOException("the data folder " + path + " belongs to the seat "
                    + Failure.quote(earlier.getFirst()) + ", not to " + name);
        }
        if (!earlier.isEmpty() && Collections.disjoint(earlier, seats)) {
            throw new IOException("the data folder " + path + " belongs to another cluster, with the seats "
                    + Failure.quote(String.join(",", earlier.subList(1, earlier.size()))));
        }
        closeToOthers();
        if (earlier.isEmpty() && !hasStore(StoreKind.LOG) && !hasStore(StoreKind.TABLES)) {
            mark(path, BEGUN_EMPTY_FILE);
        }
        if (!claim.equals(earlier)) {
            Path draft = Files.write(path.resolve(SEAT_FILE + ".new"), claim);
            Folders.sync(draft);
            Folders.rename(draft, file);
        }
    }

    /** Whether its data may come from a release before 0.9, which let the memory tables take the whole of a small container. */
    public boolean mayBeInherited() throws IOException {
        return !Folders.exists(path.resolve(BEGUN_EMPTY_FILE));
    }

    /** RocksDB's files take their mode from the umask, so it is the folders that keep other users out. */
    private void closeToOthers() throws IOException {
        for (StoreKind kind : StoreKind.values()) {
            if (hasStore(kind)) {
                closeIfOwn(path.resolve(kind.label()));
            }
        }
        closeIfOwn(path);
    }

    /** A volume's root often belongs to another user, who has let this one write there. */
    private static void closeIfOwn(Path folder) throws IOException {
        try {
            Folders.closeToOthers(folder);
        } catch (FileSystemException notOurs) {
            LOG.info("The mode of {} stays as its owner set it", folder);
        }
    }

    boolean hasStore(StoreKind kind) throws IOException {
        return Folders.exists(path.resolve(kind.label()));
    }

    boolean restoring() throws IOException {
        return Folders.exists(path.resolve(RESTORING_FILE));
    }

    /** No node starts on the folder until {@link #endRestore}. */
    void beginRestore() throws IOException {
        closeToOthers();
        Files.write(path.resolve(RESTORING_FILE), new byte[0]);
        Folders.sync(path);
    }

    /** Leaves the folder free for any seat of the new cluster. */
    void endRestore() throws IOException {
        Files.deleteIfExists(path.resolve(SEAT_FILE));
        Files.deleteIfExists(path.resolve(BEGUN_EMPTY_FILE));
        Files.deleteIfExists(path.resolve(RESTORING_FILE));
        Folders.sync(path);
    }

    @Override
    public void close() throws IOException {
        if (lock.isOpen()) {
            lock.close();
            LOCKED_HERE.remove(realPath);
        }
    }
}

package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The folders of one store. Its database is {@code current}. A whole replacement is renamed to {@code next}, which
 * decides the matter: from then on a crash only delays the swap. A folder named {@code scratch-*} is worthless once
 * its store has failed or closed. Databases that were given up are {@code set-aside*} until the node has caught up. Those
 * that may be the only copy of something then become {@code kept*}, which only an operator deletes.
 */
final class StoreFolder {
    private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);
    private static final String SCRATCH = "scratch-";
    private static final String SET_ASIDE = "set-aside";
    private static final String KEPT = "kept";
    private static final long COPY_BYTES = 8 << 20;
    private static final int PROBE_BYTES = 64 << 10;

    private final Path data;
    private final Path root;
    private final Path current;
    private final Path next;
    private final Path keepMark;
    private final StoreKind kind;
    private final long memoryBytes;
    private int scratchCount;
    private boolean emptied;

    StoreFolder(Path data, StoreKind kind, long memoryBytes) {
        this.data = data;
        this.root = data.resolve(kind.label());
        this.current = root.resolve("current");
        this.next = root.resolve("next");
        this.keepMark = root.resolve("do-not-discard");
        this.kind = kind;
        this.memoryBytes = memoryBytes;
    }

    Path current() {
        return current;
    }

    /** Opens the database, after finishing a swap if one was decided, or making an empty one if there is none. */
    Database open() throws IOException {
        if (!Folders.exists(current) && !Folders.exists(next)) {
            replaceWith(newEmpty());
        }
        finishSwap();
        return Database.open(current, kind, memoryBytes);
    }

    void finishSwap() throws IOException {
        if (Folders.exists(next)) {
            Folders.delete(current);
            Folders.rename(next, current);
        }
    }

    /** An empty database in a scratch folder. */
    Path newEmpty() throws IOException {
        Path empty = newScratch();
        Database.create(empty, kind, memoryBytes);
        return empty;
    }

    /** The next {@link #open} finds this database, whose files must be synced. */
    void replaceWith(Path database) throws IOException {
        Folders.sync(database);
        Folders.rename(database, next);
    }

    /** The next {@link #open} finds an empty database. */
    void setAside() throws IOException {
        if (Folders.exists(current)) {
            Folders.rename(current, unusedName(SET_ASIDE));
        }
    }

    List<Path> listSetAside() throws IOException {
        return Folders.list(root).stream()
                .filter(entry -> entry.getFileName().toString().startsWith(SET_ASIDE))
                .toList();
    }

    /** The next {@link #open} finds a database that was set aside, and the present one is set aside in its turn. */
    void bringBack(Path database) throws IOException {
        setAside();
        replaceWith(database);
    }

    void keepSetAside() throws IOException {
        Files.write(keepMark, new byte[0]);
        Folders.sync(root);
    }

    void discardSetAside() throws IOException {
        boolean keep = Folders.exists(keepMark);
        for (Path database : listSetAside()) {
            if (keep) {
                keep(database);
            } else {
                Folders.delete(database);
            }
        }
        Files.deleteIfExists(keepMark);
    }

    void keep(Path database) throws IOException {
        Path kept = unusedName(KEPT);
        Folders.rename(database, kept);
        LOG.warn("{} may hold data that the cluster lacks. It stays until you delete it", kept);
    }

    private Path unusedName(String stem) throws IOException {
        Path path = root.resolve(stem);
        for (int number = 2; Folders.exists(path); number++) {
            path = root.resolve(stem + "-" + number);
        }
        return path;
    }

    /**
     * The bytes that are free, or zero if a new file cannot be written and synced.
     *
     * @param scratchIsVoid whether to delete unfinished checkpoints first, since they may be what fills the disk
     */
    long probe(boolean scratchIsVoid) {
        Path probe = root.resolve(SCRATCH + "probe");
        try {
            if (DataFolder.contents(data).isEmpty()) {
                // Its lock and its mark of format are gone too, and only a start makes those.
                if (!emptied) {
                    LOG.error("The data folder {} has been emptied. Restart the node, which is then rebuilt", data);
                }
                emptied = true;
                return 0;
            }
            if (scratchIsVoid) {
                clean();
            }
            Folders.sync(Files.write(probe, new byte[PROBE_BYTES]));
            Files.delete(probe);
            return Files.getFileStore(root).getUsableSpace();
        } catch (IOException refused) {
            return 0;
        }
    }

    /** Reads a byte of the database at random, so that it is as likely to miss the page cache as any other. */
    void readAnywhere() {
        try {
            List<Path> files = Folders.list(current).stream()
                    .filter(file -> file.toString().endsWith(".sst"))
                    .toList();
            if (!files.isEmpty()) {
                Random random = ThreadLocalRandom.current();
                try (FileChannel file = FileChannel.open(files.get(random.nextInt(files.size())))) {
                    file.read(ByteBuffer.allocate(1), random.nextLong(Math.max(1, file.size())));
                }
            }
        } catch (IOException e) {
            LOG.debug("A trial read failed, as it does if a merge has just deleted the file", e);
        }
    }

    /** Opens a checkpoint of this store, which reads its list of files. Throws a {@link DamageException} if that is damaged. */
    Database openCopy(Path checkpoint) throws IOException {
        return Database.openToRead(checkpoint, kind, COPY_BYTES);
    }

    /** Makes a copy from elsewhere the next database, unless it cannot be opened. Then the present one stays. */
    void replaceWithCopy(Path copy) throws IOException {
        try {
            openCopy(copy).close();
        } catch (DamageException damage) {
            throw new BadCopyException(damage);
        }
        replaceWith(copy);
    }

    /** Adds its {@link BackupPosition} to a checkpoint. Throws a {@link DamageException} if that cannot be read. */
    void addPosition(Path checkpoint, long expiryMillis) throws IOException {
        try (Database copy = openCopy(checkpoint)) {
            Optional<BackupPosition> position =
                    kind == StoreKind.TABLES ? new BackupTables(copy).position(expiryMillis) : Optional.empty();
            if (position.isPresent()) {
                Files.write(
                        checkpoint.resolve(BackupPosition.FILE), position.get().encode());
            }
        }
    }

    /**
     * Replaces a checkpoint with one that holds nothing of dropped tables and columns. No snapshot of the store can keep them
     * here. If that takes more room than is given, the checkpoint is only marked, and {@link BackupFile} does the work.
     */
    Path withoutDroppedRows(Path checkpoint, long room) throws IOException {
        try (Database copy = openCopy(checkpoint)) {
            if (kind == StoreKind.TABLES && new BackupTables(copy).roomToRedact() > room) {
                LOG.warn("This disk lacks the room to take dropped values out of a backup, so the command must");
                Files.createFile(checkpoint.resolve(BackupFile.UNREDACTED));
                return checkpoint;
            }
        }
        Path cleared = newScratch();
        try (Database copy = Database.open(checkpoint, kind, COPY_BYTES)) {
            if (kind == StoreKind.TABLES) {
                new BackupTables(copy).redact();
            }
            copy.write(List.of(), true);
        }
        // The list of files names the first and last key of all that it has ever had, until the database is opened
        // again.
        try (Database copy = Database.open(checkpoint, kind, COPY_BYTES)) {
            copy.checkpoint(cleared);
        }
        if (Folders.exists(checkpoint.resolve(BackupPosition.FILE))) {
            Files.move(checkpoint.resolve(BackupPosition.FILE), cleared.resolve(BackupPosition.FILE));
        }
        Folders.delete(checkpoint);
        return cleared;
    }

    /** A new name for a folder that does not exist yet. */
    synchronized Path newScratch() {
        return root.resolve(SCRATCH + scratchCount++);
    }

    /** Deletes the scratch folders. It comes before the first {@link #open}. */
    void clean() throws IOException {
        Folders.createPrivate(root);
        for (Path entry : Folders.list(root)) {
            if (entry.getFileName().toString().startsWith(SCRATCH)) {
                Folders.delete(entry);
            }
        }
    }
}

package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The folders of one store. Its database is {@code current}. A whole replacement is renamed to {@code next}, which
 * decides the matter: from then on a crash only delays the swap. A folder named {@code scratch-*} is worthless once
 * its store has failed or closed.
 */
final class StoreFolder {
    private static final String SCRATCH = "scratch-";
    private static final int PROBE_BYTES = 64 << 10;

    private final Path root;
    private final Path current;
    private final Path next;
    private final Path aside;
    private final StoreKind kind;
    private final long memoryBytes;
    private int scratchCount;

    StoreFolder(Path data, StoreKind kind, long memoryBytes) {
        this.root = data.resolve(kind.label());
        this.current = root.resolve("current");
        this.next = root.resolve("next");
        this.aside = root.resolve("set-aside");
        this.kind = kind;
        this.memoryBytes = memoryBytes;
    }

    Path current() {
        return current;
    }

    /** Opens the database, after finishing a swap if one was decided, or making an empty one if there is none. */
    Database open() throws IOException {
        if (!Files.exists(current) && !Files.exists(next)) {
            Path empty = newScratch();
            Database.create(empty, kind, memoryBytes);
            replaceWith(empty);
        }
        if (Files.exists(next)) {
            Folders.delete(current);
            Folders.rename(next, current);
        }
        return Database.open(current, kind, memoryBytes);
    }

    /** The next {@link #open} finds this database, whose files must be synced. */
    void replaceWith(Path database) throws IOException {
        Folders.sync(database);
        Folders.rename(database, next);
    }

    /** The next {@link #open} finds an empty database. */
    void setAside() throws IOException {
        if (Files.exists(current)) {
            discardSetAside();
            Folders.rename(current, aside);
        }
    }

    void discardSetAside() throws IOException {
        Folders.delete(aside);
    }

    /**
     * The bytes that are free, or zero if a new file cannot be written and synced.
     *
     * @param scratchIsVoid whether to delete unfinished checkpoints first, since they may be what fills the disk
     */
    long probe(DiskFaults faults, boolean scratchIsVoid) {
        Path probe = root.resolve(SCRATCH + "probe");
        try {
            if (scratchIsVoid) {
                clean();
            }
            faults.beforeWrite();
            Folders.sync(Files.write(probe, new byte[PROBE_BYTES]));
            Files.delete(probe);
            return Files.getFileStore(root).getUsableSpace();
        } catch (IOException refused) {
            return 0;
        }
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

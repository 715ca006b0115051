package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Joins the parts of a checkpoint into its files again. */
final class CheckpointWriter {
    /** Syncing as it goes keeps the disk log's own flushes from waiting behind a mountain of dirty pages. */
    private static final int PARTS_BETWEEN_SYNCS = 8;

    private final Path folder;
    private final PartSequence sequence = new PartSequence();
    private @Nullable Path growing;

    CheckpointWriter(Path folder) {
        this.folder = folder;
    }

    void write(byte[] encoded) throws IOException {
        CheckpointPart part = sequence.next(encoded);
        Path file = Files.createDirectories(folder).resolve(part.file());
        if (!file.equals(growing)) {
            checkGrown();
            growing = file;
        }
        Files.write(file, part.content(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        if (part.number() % PARTS_BETWEEN_SYNCS == 0) {
            Folders.sync(file);
        }
    }

    /** Returns the folder, whole and synced. */
    Path finish() throws IOException {
        sequence.checkWhole();
        checkGrown();
        for (Path file : Folders.list(folder)) {
            Folders.sync(file);
        }
        return folder;
    }

    /**
     * A part's checksum covers only its journey. Damage that the source has not yet read would pass to every node that is
     * rebuilt from it, so each file's own checksums are tried too, while it is still in the page cache.
     */
    private void checkGrown() throws IOException {
        if (growing == null || !growing.toString().endsWith(".sst")) {
            return;
        }
        RocksLibrary.load();
        try (Options options = new Options();
                SstFileReader table = new SstFileReader(options)) {
            table.open(growing.toString());
            table.verifyChecksum();
        } catch (RocksDBException e) {
            throw DamageException.from(e) instanceof DamageException damage
                    ? new BadCopyException(damage)
                    : new IOException(e.getMessage(), e);
        }
    }

    void abandon() throws IOException {
        Folders.delete(folder);
    }
}

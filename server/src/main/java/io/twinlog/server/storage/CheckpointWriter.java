package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Joins the parts of a checkpoint into its files again. */
final class CheckpointWriter {
    private static final Logger LOG = LoggerFactory.getLogger(CheckpointWriter.class);

    /** Syncing as it goes keeps the disk log's own flushes from waiting behind a mountain of dirty pages. */
    private static final int PARTS_BETWEEN_SYNCS = 8;

    /** Rows travel more slowly than files, so with less than this it is quicker to start again. */
    private static final double LEAST_SHARE_KEPT = 1.0 / 3;

    private final Path folder;
    private final PartSequence sequence = new PartSequence();
    private @Nullable Path growing;
    private @Nullable PartialCheckpoint partial;
    private OptionalInt markedLevel = OptionalInt.empty();

    CheckpointWriter(Path folder) {
        this.folder = folder;
    }

    void write(byte[] encoded) throws IOException {
        CheckpointPart part = sequence.next(encoded);
        OptionalInt level = LevelMark.levelOf(part.file());
        if (level.isPresent()) {
            markedLevel = level;
            return;
        }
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

    /** That of a {@link LevelMark} among the parts, which becomes no file. */
    OptionalInt markedLevel() {
        return markedLevel;
    }

    /** Takes no more parts, and keeps what it can of those that it has. */
    Optional<Store.Remains> salvage() {
        if (growing == null || sequence.shareSeen() < LEAST_SHARE_KEPT) {
            return Optional.empty();
        }
        try {
            Files.delete(growing);
            partial = new PartialCheckpoint(folder);
            return Optional.of(partial.trim());
        } catch (IOException unusable) {
            LOG.info("The part of the tables that has come is of no use: {}", unusable.getMessage());
            return Optional.empty();
        }
    }

    void amend(WriteBatch batch) throws IOException {
        Objects.requireNonNull(partial).write(batch, false);
    }

    /** Returns the folder, whole and synced. */
    Path finish() throws IOException {
        if (partial == null) {
            sequence.checkWhole();
            checkGrown();
        } else {
            partial.write(new WriteBatch(), true);
            close();
        }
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
        try {
            if (growing != null && growing.toString().endsWith(".sst")) {
                checkTable(growing);
            } else if (growing != null && BlobFile.is(growing)) {
                BlobFile.check(growing);
            }
        } catch (DamageException damage) {
            throw new BadCopyException(damage);
        }
    }

    private static void checkTable(Path file) throws IOException {
        RocksLibrary.load();
        try (Options options = new Options();
                SstFileReader table = new SstFileReader(options)) {
            table.open(file.toString());
            table.verifyChecksum();
        } catch (RocksDBException e) {
            throw DamageException.from(e) instanceof DamageException damage
                    ? damage
                    : new IOException(e.getMessage(), e);
        }
    }

    void close() throws IOException {
        if (partial != null) {
            partial.close();
        }
    }

    void abandon() throws IOException {
        close();
        Folders.delete(folder);
    }
}

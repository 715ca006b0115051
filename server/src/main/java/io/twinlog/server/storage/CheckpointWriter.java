package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Joins the parts of a checkpoint into its files again. */
final class CheckpointWriter {
    /** Syncing as it goes keeps the disk log's own flushes from waiting behind a mountain of dirty pages. */
    private static final int PARTS_BETWEEN_SYNCS = 8;

    private final Path folder;
    private final PartSequence sequence = new PartSequence();

    CheckpointWriter(Path folder) {
        this.folder = folder;
    }

    void write(byte[] encoded) throws IOException {
        CheckpointPart part = sequence.next(encoded);
        Path file = Files.createDirectories(folder).resolve(part.file());
        Files.write(file, part.content(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        if (part.number() % PARTS_BETWEEN_SYNCS == 0) {
            Folders.sync(file);
        }
    }

    /** Returns the folder, whole and synced. */
    Path finish() throws IOException {
        sequence.checkWhole();
        for (Path file : Folders.list(folder)) {
            Folders.sync(file);
        }
        return folder;
    }

    void abandon() throws IOException {
        Folders.delete(folder);
    }
}

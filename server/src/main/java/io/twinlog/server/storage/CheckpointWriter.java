package io.twinlog.server.storage;

import io.twinlog.protocol.MalformedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Joins the parts of a checkpoint into its files again. */
final class CheckpointWriter {
    /** Syncing as it goes keeps the disk log's own flushes from waiting behind a mountain of dirty pages. */
    private static final int PARTS_BETWEEN_SYNCS = 8;

    private final Path folder;
    private int written;
    private int expected = 1;

    CheckpointWriter(Path folder) {
        this.folder = folder;
    }

    void write(byte[] encoded) throws IOException {
        CheckpointPart part;
        try {
            part = CheckpointPart.decode(encoded);
        } catch (MalformedException e) {
            throw new IOException(e.getMessage(), e);
        }
        if (part.number() != written || (written > 0 && part.count() != expected)) {
            throw new IOException("part " + part.number() + " of a checkpoint came in place of part " + written);
        }
        Path file = Files.createDirectories(folder).resolve(part.file());
        Files.write(file, part.content(), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        expected = part.count();
        if (++written % PARTS_BETWEEN_SYNCS == 0) {
            Folders.sync(file);
        }
    }

    /** Returns the folder, whole and synced. */
    Path finish() throws IOException {
        if (written != expected) {
            throw new IOException("the checkpoint ends after " + written + " of its " + expected + " parts");
        }
        for (Path file : Folders.list(folder)) {
            Folders.sync(file);
        }
        return folder;
    }

    void abandon() throws IOException {
        Folders.delete(folder);
    }
}

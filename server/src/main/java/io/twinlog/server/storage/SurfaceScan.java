package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/**
 * Finds out whether the files of a database can still be read. A file counts as damaged only if it fails on both
 * sides of a synced write that works, so an outage of the whole disk never makes a node give up its data.
 */
final class SurfaceScan {
    private static final int BUFFER_BYTES = 1 << 20;

    private SurfaceScan() {}

    /** Throws {@link DamageException} for a bad file, and {@link SuspectFilesException} if it still cannot tell. */
    static void check(Path database) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        try {
            if (Folders.exists(database)) {
                for (Path file : Folders.list(database)) {
                    if (!Files.isDirectory(file)) {
                        check(file, buffer);
                    }
                }
            }
        } catch (DamageException damage) {
            throw damage;
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }

    private static void check(Path file, ByteBuffer buffer) throws IOException {
        try {
            readThrough(file, buffer);
        } catch (NoSuchFileException merged) {
            // An open database deletes files.
        } catch (AccessDeniedException denied) {
            throw new IOException("no permission to read " + file, denied);
        } catch (IOException first) {
            Path control = file.resolveSibling("CONTROL");
            Folders.sync(Files.write(control, new byte[1]));
            Files.delete(control);
            try {
                readThrough(file, buffer);
            } catch (IOException again) {
                throw new DamageException(file + " cannot be read: " + again.getMessage());
            }
        }
    }

    private static void readThrough(Path file, ByteBuffer buffer) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            while (channel.read(buffer.clear()) >= 0) {}
        }
    }
}

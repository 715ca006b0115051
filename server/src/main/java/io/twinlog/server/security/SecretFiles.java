package io.twinlog.server.security;

import io.twinlog.server.storage.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;

/** Writes keys, certificates and tokens, which running nodes and clients may read at any moment. */
public final class SecretFiles {
    private SecretFiles() {}

    /** The file changes at once and whole. A new one is its owner's alone; one that is replaced keeps its owner and mode. */
    public static void write(Path file, String text) throws IOException {
        write(file, text, true);
    }

    /** The same, except that a file which everyone could read becomes its owner's alone. */
    public static void writeToken(Path file, String token) throws IOException {
        write(file, token + "\n", false);
    }

    private static void write(Path file, String text, boolean mayBePublic) throws IOException {
        boolean exists = Files.exists(file);
        Path target = exists ? file.toRealPath() : file.toAbsolutePath();
        if (exists && !Files.isRegularFile(target)) {
            throw new IOException(file + " is not a regular file");
        }
        Path draft = Files.createTempFile(target.getParent(), "." + target.getFileName(), ".new");
        try {
            Folders.sync(Files.writeString(draft, text));
            if (exists) {
                PosixFileAttributes old = Files.readAttributes(target, PosixFileAttributes.class);
                PosixFileAttributeView view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
                view.setOwner(old.owner());
                view.setGroup(old.group());
                if (mayBePublic || !old.permissions().contains(PosixFilePermission.OTHERS_READ)) {
                    view.setPermissions(old.permissions());
                }
            }
            Folders.rename(draft, target);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}

package io.twinlog.server.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** File operations that must survive a power cut. */
public final class Folders {
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");

    private Folders() {}

    /** Whether there is an entry of this name. Unlike {@link Files#exists}, it never takes an error for absence. */
    public static boolean exists(Path path) throws IOException {
        try {
            Files.readAttributes(path, BasicFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }

    /** The entries of a folder, by name. */
    public static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.sorted().toList();
        } catch (UncheckedIOException halfWay) {
            throw halfWay.getCause();
        }
    }

    /** Makes a file's content, or a folder's list of names, durable. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    /** Renames within one folder, atomically and durably. */
    public static void rename(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        syncParent(to);
    }

    /** Each new folder's name is in its parent, so every level that is made needs a sync of its own. */
    private static void create(Path folder, FileAttribute<?>... attributes) throws IOException {
        Path parent = folder.toAbsolutePath().getParent();
        if (parent != null && Files.notExists(parent)) {
            create(parent);
        }
        Files.createDirectories(folder, attributes);
        syncParent(folder);
    }

    /** Makes a folder that only its owner can enter, whatever the umask, unless it is there. */
    public static void createPrivate(Path folder) throws IOException {
        create(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    }

    /** Takes all access to a folder from everyone but its owner. */
    static void closeToOthers(Path folder) throws IOException {
        if (!OWNER_ONLY.containsAll(Files.getPosixFilePermissions(folder))) {
            Files.setPosixFilePermissions(folder, OWNER_ONLY);
        }
    }

    private static void syncParent(Path path) throws IOException {
        try {
            sync(path.toAbsolutePath().resolve("..").normalize());
        } catch (AccessDeniedException unreadable) {
            // A folder that may be entered but not listed cannot be opened. Journaling file systems commit a name with
            // its file.
            sync(path);
        }
    }

    /** Deletes a file, or a folder with all in it, if it is there. */
    public static void delete(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            for (Path entry : list(path)) {
                delete(entry);
            }
        }
        Files.deleteIfExists(path);
    }
}

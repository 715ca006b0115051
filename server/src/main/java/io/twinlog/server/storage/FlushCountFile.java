package io.twinlog.server.storage;

import io.twinlog.ports.FlushCountStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link FlushCountStore} in a file system that lives in memory, in a folder that only this user can enter. A file on a disk
 * would not do: a snapshot could bring it back together with the data. Without such a place the bytes last as long as
 * the process, and only the other seats can expose an old copy.
 */
public final class FlushCountFile implements FlushCountStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FlushCountFile.class);
    private static final Set<PosixFilePermission> OWNER_ONLY = PosixFilePermissions.fromString("rwx------");
    /** Beside each count is a link to its data folder, with this ending. */
    private static final String LINK = ".folder";

    private static final Duration KEPT_WITHOUT_FOLDER = Duration.ofDays(7);

    private final @Nullable RandomAccessFile file;
    /** A length and the content. It is always written whole, in one call, to a page that the file already has. */
    private final byte[] record;

    private final List<byte[]> others;

    private FlushCountFile(@Nullable RandomAccessFile file, byte[] record, List<byte[]> others) {
        this.others = others;
        this.file = file;
        this.record = record;
    }

    public static FlushCountFile open(Path data, String seat) {
        return open(places(), data, seat);
    }

    static List<Path> places() {
        return List.of(Path.of("/dev/shm"), Path.of(System.getProperty("java.io.tmpdir")));
    }

    static FlushCountFile open(List<Path> places, Path data, String seat) {
        List<String> problems = new ArrayList<>();
        for (Path place : places) {
            try {
                byte[] owner = (seat + " " + data.toRealPath()).getBytes(StandardCharsets.UTF_8);
                Path folder = privateFolderIn(place);
                String name = UUID.nameUUIDFromBytes(owner).toString();
                removeAbandoned(folder);
                Files.deleteIfExists(folder.resolve(name + LINK));
                Files.createSymbolicLink(folder.resolve(name + LINK), data.toRealPath());
                return open(folder.resolve(name), readOthers(folder, name));
            } catch (IOException unusable) {
                problems.add(place + " (" + unusable + ")");
            }
        }
        LOG.warn(
                "Only other seats can tell if this node's disk is an old copy, because it cannot keep its count of flushes in {}",
                String.join(" or ", problems));
        return new FlushCountFile(null, new byte[1 + MAX_BYTES], List.of());
    }

    /**
     * Removes the counts whose data folders are gone. A recent one stays, since its folder may only be unmounted, or lie
     * in another container.
     */
    private static void removeAbandoned(Path folder) throws IOException {
        Instant recent = Instant.now().minus(KEPT_WITHOUT_FOLDER);
        try (DirectoryStream<Path> links = Files.newDirectoryStream(folder, "*" + LINK)) {
            for (Path link : links) {
                Path count = folder.resolve(link.getFileName().toString().replace(LINK, ""));
                if (Files.notExists(link) && count.toFile().lastModified() < recent.toEpochMilli()) {
                    Files.deleteIfExists(count);
                    Files.deleteIfExists(link);
                }
            }
        }
    }

    /** A folder at a new path is not compared with folders that are gone. */
    private static List<byte[]> readOthers(Path folder, String own) throws IOException {
        boolean newPath = Files.notExists(folder.resolve(own));
        List<byte[]> others = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder)) {
            for (Path count : files) {
                String name = count.getFileName().toString();
                if (!name.equals(own)
                        && !name.endsWith(LINK)
                        && !(newPath && Files.notExists(folder.resolve(name + LINK)))) {
                    try {
                        others.add(contentOf(Arrays.copyOf(Files.readAllBytes(count), 1 + MAX_BYTES)));
                    } catch (NoSuchFileException abandoned) {
                        // Another node has just removed it.
                    }
                }
            }
        }
        return others;
    }

    private static FlushCountFile open(Path path, List<byte[]> others) throws IOException {
        RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
        try {
            byte[] record = new byte[1 + MAX_BYTES];
            if (file.length() == record.length) {
                file.readFully(record);
            } else {
                file.setLength(0);
                file.write(record);
            }
            return new FlushCountFile(file, record, others);
        } catch (IOException e) {
            file.close();
            throw e;
        }
    }

    static Path privateFolderIn(Path place) throws IOException {
        if (!Files.getFileStore(place).type().equals("tmpfs")) {
            throw new IOException("it is not a tmpfs");
        }
        // A container's user may have no name, so a new file is what tells who we are.
        Path probe = Files.createTempFile(place, "twinlog-", null);
        UserPrincipal user = Files.getOwner(probe);
        Files.delete(probe);
        Path folder = place.resolve("twinlog-" + user.getName());
        try {
            Files.createDirectory(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
        } catch (FileAlreadyExistsException madeEarlier) {
            // It is checked below.
        }
        PosixFileAttributes found = Files.readAttributes(folder, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
        if (!found.isDirectory()
                || !found.owner().equals(user)
                || !found.permissions().equals(OWNER_ONLY)) {
            throw new IOException(folder + " is not a folder of this user alone");
        }
        return folder;
    }

    @Override
    public byte[] read() {
        return contentOf(record);
    }

    @Override
    public List<byte[]> ofOtherFolders() {
        return others;
    }

    private static byte[] contentOf(byte[] record) {
        return Arrays.copyOfRange(record, 1, 1 + Math.clamp(record[0], 0, MAX_BYTES));
    }

    @Override
    public void write(byte[] content) {
        record[0] = (byte) content.length;
        System.arraycopy(content, 0, record, 1, content.length);
        if (file != null) {
            try {
                file.seek(0);
                file.write(record);
            } catch (IOException e) {
                // Going on would leave a count that an older disk than this one has reached.
                throw new UncheckedIOException("the count of flushes could not be written", e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
        }
    }
}

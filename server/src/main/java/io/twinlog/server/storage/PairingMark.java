package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Eight bytes at the end of a {@link BackupFile}, which say that its cluster has got a standby since. The tables in the file cannot
 * know that, and a restore must. The mark is in the file so that it goes along with any copy.
 */
public final class PairingMark {
    private static final byte[] MARK = "\nPAIRED\n".getBytes(StandardCharsets.US_ASCII);

    private PairingMark() {}

    /** Marks each backup, and every one in and below each folder. It is safe to repeat. It marks none if a place has none. */
    public static void putOnAll(List<Path> places) throws IOException {
        List<Path> backups = new ArrayList<>();
        for (Path place : places) {
            backups.addAll(backupsAt(place));
        }
        for (Path backup : backups) {
            putOn(backup);
        }
    }

    private static List<Path> backupsAt(Path place) throws IOException {
        List<Path> backups = new ArrayList<>();
        try (Stream<Path> paths = Files.walk(place, FileVisitOption.FOLLOW_LINKS)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                if (BackupFile.isOne(path)) {
                    backups.add(path);
                }
            }
        }
        if (backups.isEmpty()) {
            throw new IOException("there is no full backup at " + place);
        }
        return backups;
    }

    /** The file keeps its time, by which a folder's backups are put in order. */
    public static void putOn(Path backup) throws IOException {
        if (!isOn(backup)) {
            FileTime written = Files.getLastModifiedTime(backup);
            Files.write(backup, MARK, StandardOpenOption.APPEND, StandardOpenOption.SYNC);
            Files.setLastModifiedTime(backup, written);
        }
    }

    static boolean isOn(Path backup) throws IOException {
        long size = Files.size(backup);
        return startIn(backup, size) < size;
    }

    /** Where the mark begins in a file of this size. Without one, that is the size. */
    static long startIn(Path backup, long size) throws IOException {
        ByteBuffer end = ByteBuffer.allocate(MARK.length);
        try (FileChannel file = FileChannel.open(backup)) {
            file.read(end, Math.max(0, size - MARK.length));
        }
        return Arrays.equals(end.array(), MARK) ? size - MARK.length : size;
    }
}

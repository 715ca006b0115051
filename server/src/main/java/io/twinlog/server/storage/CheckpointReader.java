package io.twinlog.server.storage;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Cuts the files of a checkpoint into numbered parts. */
final class CheckpointReader {
    private final NavigableMap<Integer, Path> filesByFirstPart = new TreeMap<>();
    private int partCount;
    private long totalBytes;

    CheckpointReader(Path folder) throws IOException {
        this(Folders.list(folder));
    }

    CheckpointReader(List<Path> files) throws IOException {
        for (Path file : files) {
            long size = Files.size(file);
            filesByFirstPart.put(partCount, file);
            partCount += (int) Math.max(1, Math.ceilDiv(size, CheckpointPart.CONTENT_BYTES));
            totalBytes += size;
        }
    }

    long totalBytes() {
        return totalBytes;
    }

    /** Empty if there is no such part. */
    byte[] read(int number) throws IOException {
        if (number < 0 || number >= partCount) {
            return new byte[0];
        }
        Map.Entry<Integer, Path> first = Objects.requireNonNull(filesByFirstPart.floorEntry(number));
        Path path = first.getValue();
        long offset = (long) (number - first.getKey()) * CheckpointPart.CONTENT_BYTES;
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            byte[] content = new byte[(int) Math.min(CheckpointPart.CONTENT_BYTES, file.length() - offset)];
            file.seek(offset);
            file.readFully(content);
            return new CheckpointPart(number, partCount, path.getFileName().toString(), content).encode();
        } catch (IOException e) {
            throw new SuspectFilesException(e);
        }
    }
}

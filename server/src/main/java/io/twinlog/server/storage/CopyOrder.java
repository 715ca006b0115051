package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** The order in which a joiner gets a checkpoint's files, so that any start of them is a {@link PartialCheckpoint}. */
final class CopyOrder {
    /** RocksDB's pointer to its list of files. */
    static final String POINTER = "CURRENT";

    /** A salvage reads the outbox, whose commits are from the last moment. */
    private static final int BLOB_FILES_OF_THE_OUTBOX = 2;

    private CopyOrder() {}

    /**
     * First come the list of files and those that span all keys, then the rows by key, and then the change log's values by age.
     * The pointer is last, since releases before 0.9 would otherwise keep a start that lacks blob files.
     *
     * @param firstKeys by the names of the files that hold one range of rows each
     */
    static List<Path> of(Path folder, Map<Path, byte[]> firstKeys) throws IOException {
        List<Path> files = new ArrayList<>(Folders.list(folder));
        List<Path> blobs = files.stream()
                .filter(BlobFile::is)
                .sorted(Comparator.comparingInt((Path file) -> file.toString().length())
                        .thenComparing(Comparator.naturalOrder()))
                .toList();
        List<Path> last = new ArrayList<>(blobs.subList(0, Math.max(0, blobs.size() - BLOB_FILES_OF_THE_OUTBOX)));
        last.add(folder.resolve(POINTER));
        files.removeAll(last);
        files.sort(Comparator.comparing(
                file -> firstKeys.getOrDefault(file.getFileName(), new byte[0]), Arrays::compareUnsigned));
        files.addAll(last);
        return files;
    }
}

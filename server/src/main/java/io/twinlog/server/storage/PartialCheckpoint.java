package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.WriteOptions;

/** The first files of a checkpoint, opened as a database that ends where the first missing file begins. */
final class PartialCheckpoint implements AutoCloseable {
    private static final long MEMORY_BYTES = 48 << 20;
    private static final byte[] ROWS_START = {StoreKeys.ROWS};
    private static final byte[] ROWS_END = {StoreKeys.ROWS + 1};
    private static final byte[] KEYS_END = {StoreKeys.STORE, StoreKeys.STORE};

    private final byte[] end;
    private final DatabaseSlot slot = new DatabaseSlot();

    PartialCheckpoint(Path folder) throws IOException {
        end = forgetMissingFiles(folder);
        slot.swap(() -> Database.open(folder, StoreKind.TABLES, MEMORY_BYTES));
    }

    /** Returns the lowest key that any of them may have had. */
    private static byte[] forgetMissingFiles(Path folder) throws IOException {
        RocksLibrary.load();
        pointAtTheList(folder);
        LogRecords.checkTypes(folder);
        try (RocksOptions options = new RocksOptions(StoreKind.TABLES, MEMORY_BYTES, false);
                ColumnFamilies families = new ColumnFamilies(
                        folder,
                        options.options().setDisableAutoCompactions(true),
                        options.passing().setDisableAutoCompactions(true),
                        true)) {
            RocksDB rocks = families.rocks;
            Optional<byte[]> missing = firstMissingKey(rocks, folder);
            byte[] end = missing.isPresent() ? forgetTableFiles(rocks, missing.get()) : lastReadableChange(families);
            if (lacksBlobFiles(rocks, folder)) {
                forgetBlobFiles(families, end);
            }
            if (firstMissingKey(rocks, folder).isPresent() || lacksBlobFiles(rocks, folder)) {
                throw new IOException("a missing file overlaps the others");
            }
            return end;
        } catch (RocksDBException e) {
            throw DamageException.from(e);
        }
    }

    /** The pointer is the last file of a copy. A checkpoint has only one list. */
    private static void pointAtTheList(Path folder) throws IOException {
        String list = Folders.list(folder).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.startsWith("MANIFEST-"))
                .findFirst()
                .orElseThrow(() -> new IOException("the list of files has not come"));
        Files.writeString(folder.resolve(CopyOrder.POINTER), list + "\n");
    }

    private static byte[] forgetTableFiles(RocksDB rocks, byte[] firstMissing) throws RocksDBException {
        byte[] end = firstMissing[0] == StoreKeys.STORE ? ROWS_END : firstMissing;
        rocks.deleteFilesInRanges(rocks.getDefaultColumnFamily(), List.of(end, KEYS_END), true);
        return end;
    }

    /** The walk ends at the first value whose blob file is missing. */
    private static byte[] lastReadableChange(ColumnFamilies families) {
        byte[] last = ROWS_END;
        for (ColumnFamilyHandle family : families.passing()) {
            try (RocksIterator cursor = families.rocks.newIterator(family)) {
                for (cursor.seek(ROWS_END); cursor.isValid(); cursor.next()) {
                    last = cursor.key();
                }
            }
        }
        return last;
    }

    /** A blob file leaves the list only once a merge has dropped or moved all its values. */
    private static void forgetBlobFiles(ColumnFamilies families, byte[] end) throws RocksDBException {
        for (ColumnFamilyHandle family : families.passing()) {
            try (WriteOptions how = new WriteOptions()) {
                families.rocks.deleteRange(family, how.setDisableWAL(true), end, KEYS_END);
            }
            Reclaimer.moveLiveValues(families.rocks, family);
        }
    }

    private static boolean lacksBlobFiles(RocksDB rocks, Path folder) throws IOException, RocksDBException {
        for (String name : rocks.getLiveFiles(false).files) {
            Path file = folder.resolve(Path.of(name).getFileName());
            if (BlobFile.is(file) && !Folders.exists(file)) {
                return true;
            }
        }
        return false;
    }

    private static Optional<byte[]> firstMissingKey(RocksDB rocks, Path folder) throws IOException {
        Set<Path> present = Folders.list(folder).stream().map(Path::getFileName).collect(Collectors.toSet());
        return rocks.getLiveFilesMetaData().stream()
                .filter(file -> !present.contains(Database.nameOf(file)))
                .map(LiveFileMetaData::smallestKey)
                .min(Arrays::compareUnsigned);
    }

    /** Deletes the rows from the end on, since the files may hold old forms of some. */
    Store.Remains trim() throws IOException {
        write(new WriteBatch().deleteRange(end, ROWS_END), false);
        return slot.use(database -> {
            // Later, this would merge all the rows that have yet to come.
            database.reclaim();
            return new Store.Remains(
                    end,
                    database.scan(new byte[0], ROWS_START, Integer.MAX_VALUE, Integer.MAX_VALUE, null)
                            .rows());
        });
    }

    void write(WriteBatch batch, boolean sync) throws IOException {
        try {
            var _ = slot.use(database -> {
                database.write(List.of(batch), sync);
                return batch;
            });
        } catch (DamageException damage) {
            throw new BadCopyException(damage);
        }
    }

    @Override
    public void close() throws IOException {
        slot.swap(() -> null);
    }
}

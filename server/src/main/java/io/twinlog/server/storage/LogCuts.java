package io.twinlog.server.storage;

import io.twinlog.ports.WriteBatch;
import io.twinlog.server.storage.LargeValues.Listed;
import io.twinlog.server.storage.LargeValues.Reference;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/** Finds the files of {@link LargeValues} that the cuts of the log have overtaken. */
final class LogCuts {
    private final RocksDB rocks;
    private final LargeValues values;

    LogCuts(RocksDB rocks, LargeValues values) {
        this.rocks = rocks;
        this.values = values;
    }

    /** The oldest files, as far as no key is left in their ranges. */
    List<Listed> emptied() {
        return values.files().stream().takeWhile(this::isEmptied).toList();
    }

    private boolean isEmptied(Listed file) {
        try (Slice end = new Slice(file.to());
                ReadOptions how = new ReadOptions().setIterateUpperBound(end);
                RocksIterator cursor = rocks.newIterator(how)) {
            cursor.seek(file.from());
            cursor.status();
            return !cursor.isValid();
        } catch (RocksDBException unreadable) {
            // Damage to an old entry must not stop the log's writes. A later cut will pass it.
            return false;
        }
    }

    /**
     * The files that have lost their first value. Whatever was written before an entry that is cut has itself been cut or replaced,
     * so no other file holds any of that.
     */
    List<Listed> begun() throws RocksDBException {
        List<Listed> begun = new ArrayList<>();
        for (Listed file : values.files()) {
            byte[] stored = rocks.get(file.first());
            Reference first = stored == null ? null : Reference.in(stored);
            if (first == null || first.file() != file.number() || first.offset() != 0) {
                begun.add(file);
            }
        }
        return begun;
    }

    /** Gives RocksDB itself the values of a file that are still needed. */
    WriteBatch rescue(Listed file) throws RocksDBException {
        WriteBatch live = new WriteBatch();
        try (Slice end = new Slice(file.to());
                ReadOptions how = new ReadOptions().setIterateUpperBound(end);
                RocksIterator cursor = rocks.newIterator(how)) {
            for (cursor.seek(file.from()); cursor.isValid(); cursor.next()) {
                Reference reference = Reference.in(cursor.value());
                if (reference != null && reference.file() == file.number()) {
                    live.put(cursor.key(), values.resolve(cursor.value()));
                }
            }
            cursor.status();
        } catch (IOException unreadable) {
            throw new RocksDBException(String.valueOf(unreadable.getMessage()));
        }
        return live;
    }
}

package io.twinlog.server.storage;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The rows of a database that takes no writes, as they would be once its {@link RedoLog} was replayed. */
final class RedoneRows {
    private final Database database;
    private final NavigableMap<byte[], Optional<byte[]>> written = new TreeMap<>(Arrays::compareUnsigned);
    private final List<WriteBatch.DeleteRange> deleted = new ArrayList<>();

    RedoneRows(Database database) {
        this.database = database;
        for (WriteBatch.Change change : database.toReplay().changes()) {
            switch (change) {
                case WriteBatch.Put put -> written.put(put.key(), Optional.of(put.value()));
                case WriteBatch.Delete delete -> written.put(delete.key(), Optional.empty());
                case WriteBatch.DeleteRange range -> {
                    written.keySet().removeIf(key -> covers(range, key));
                    deleted.add(range);
                }
            }
        }
    }

    private static boolean covers(WriteBatch.DeleteRange range, byte[] key) {
        return Arrays.compareUnsigned(range.from(), key) <= 0 && Arrays.compareUnsigned(key, range.to()) < 0;
    }

    Optional<byte[]> get(byte[] key) throws IOException {
        if (!written.containsKey(key) && deleted.stream().noneMatch(range -> covers(range, key))) {
            return database.get(List.of(key), Long.MAX_VALUE).getFirst();
        }
        Optional<byte[]> stored = written.getOrDefault(key, Optional.empty());
        return stored.isEmpty() ? stored : Optional.of(database.resolve(stored.get()));
    }

    List<Optional<byte[]>> get(List<byte[]> keys) throws IOException {
        List<Optional<byte[]>> values = new ArrayList<>();
        for (byte[] key : keys) {
            values.add(get(key));
        }
        return values;
    }

    List<StoredRow> scan(byte[] from, byte[] to, int maxRows) throws IOException {
        return scan(from, to, maxRows, Integer.MAX_VALUE).rows();
    }

    /** A page that has reached a maximum says that there is more, since a look at the next row might meet damage. */
    Store.Page scan(byte[] from, byte[] to, int maxRows, int maxBytes) throws IOException {
        long bytes = 0;
        List<StoredRow> rows = new ArrayList<>();
        for (byte[] next = from; rows.size() < maxRows && bytes < maxBytes; ) {
            List<StoredRow> stored = database.scan(next, to, 1, 1, null).rows();
            byte[] bound = stored.isEmpty() ? to : stored.getFirst().key();
            byte[] key =
                    written.subMap(next, bound).keySet().stream().findFirst().orElse(bound);
            if (Arrays.equals(key, to)) {
                return new Store.Page(rows, false);
            }
            Optional<byte[]> found = get(key);
            found.ifPresent(value -> rows.add(new StoredRow(key, value)));
            bytes += found.map(value -> key.length + value.length).orElse(0);
            next = Keys.successor(key);
        }
        return new Store.Page(rows, true);
    }
}

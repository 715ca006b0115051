package io.twinlog.server.storage;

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

/** The rows of a database that is open only to be read, as they would be once its {@link RedoLog} was replayed. */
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
        return written.containsKey(key) || deleted.stream().anyMatch(range -> covers(range, key))
                ? written.getOrDefault(key, Optional.empty())
                : database.get(List.of(key), Long.MAX_VALUE).getFirst();
    }

    List<StoredRow> scan(byte[] from, byte[] to, int maxRows) throws IOException {
        List<StoredRow> rows = new ArrayList<>();
        for (byte[] next = from; rows.size() < maxRows; ) {
            List<StoredRow> stored = database.scan(next, to, 1, 1, null).rows();
            byte[] bound = stored.isEmpty() ? to : stored.getFirst().key();
            byte[] key =
                    written.subMap(next, bound).keySet().stream().findFirst().orElse(bound);
            if (Arrays.equals(key, to)) {
                break;
            }
            get(key).ifPresent(value -> rows.add(new StoredRow(key, value)));
            next = Keys.successor(key);
        }
        return rows;
    }
}

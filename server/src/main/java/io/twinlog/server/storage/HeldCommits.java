package io.twinlog.server.storage;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.StoredState;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** What some commits leave behind, if they are the last that a full backup holds. */
final class HeldCommits {
    private final Map<byte[], Optional<byte[]>> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final Map<Integer, Optional<Table>> tables = new HashMap<>();
    private final Set<Long> epochs = new HashSet<>();

    HeldCommits(List<RedoRecord> commits) {
        WriteBatch writes = new WriteBatch();
        for (RedoRecord record : commits) {
            epochs.add(record.commit().version().epoch());
            record.writeRows(writes);
            if (record.commit().schemaChange() instanceof SchemaChange.Edit change) {
                change.edit().droppedIds().forEach(id -> tables.put(id, Optional.empty()));
                change.edit().tables().forEach(table -> tables.put(table.id(), Optional.of(table)));
            }
        }
        for (var write : writes.changes()) {
            if (write instanceof WriteBatch.Put(byte[] key, byte[] value)) {
                rows.put(key, Optional.of(value));
            } else if (write instanceof WriteBatch.Delete(byte[] key)) {
                rows.put(key, Optional.empty());
            }
        }
    }

    boolean areIn(Database backup) throws IOException {
        StoredState state = new BackupTables(backup).state();
        // Another history may have written the same rows and more, but it began with a reset.
        if (epochs.stream().anyMatch(epoch -> epoch != state.epoch())) {
            return false;
        }
        Schema schema = state.schema();
        Set<TableRef> live = Set.copyOf(TableRef.allOf(schema));
        for (Map.Entry<byte[], Optional<byte[]>> row : rows.entrySet()) {
            int id = DiskKeys.tableOf(row.getKey());
            Optional<byte[]> found =
                    backup.get(List.of(row.getKey()), Long.MAX_VALUE).getFirst();
            if (live.contains(new TableRef(id, true)) && !areAlike(row.getValue(), found, id, schema)) {
                return false;
            }
        }
        return tables.entrySet().stream()
                .allMatch(table -> table.getValue().equals(Optional.ofNullable(schema.withId(table.getKey()))));
    }

    /** A backup lacks dropped values, and has given the record of a keyed request a version of its own. */
    private static boolean areAlike(Optional<byte[]> written, Optional<byte[]> found, int tableId, Schema schema) {
        Table table = schema.withId(tableId);
        if (written.isEmpty() || found.isEmpty() || (table != null && KeyedRequests.isTable(table.name()))) {
            return written.isEmpty() == found.isEmpty();
        }
        return Arrays.equals(
                found.get(),
                table != null && Redaction.isNeededFor(table)
                        ? Redaction.apply(table, written.get(), schema, _ -> true)
                        : written.get());
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.StoredRow;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.diskrows.RowChanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A transaction's private rows of a hashed table, for one scan of the whole table. That goes by hash, and then by key. */
final class HashOrderedChanges {
    private record Hashed(RowChanges.Change change, int hash) {}

    private final MemoryTable table;
    private final byte @Nullable [] after;
    private final List<Hashed> changes = new ArrayList<>();
    private int taken;

    // Many changes in a row are compared with the same key.
    private byte @Nullable [] compared;
    private int hashOfCompared;

    /** @param after null, or the key past which the scan goes on */
    HashOrderedChanges(MemoryTable table, byte @Nullable [] after) {
        this.table = table;
        this.after = after;
    }

    /** They must come in the order of their keys. */
    void add(RowChanges.Change change, int hash) {
        Hashed hashed = new Hashed(change, hash);
        if (after == null || compare(hashed, after) > 0) {
            changes.add(hashed);
        }
    }

    /** Scans the table's rows as they would be after the changes. Returns true if it reached the end. */
    boolean scanOver(RowChanges.Source source, Predicate<StoredRow> consumer) {
        changes.sort(Comparator.comparingInt(Hashed::hash));
        return RowChanges.scan(
                source,
                _ -> taken < changes.size() ? changes.get(taken++).change : null,
                (_, row) -> compare(changes.get(taken - 1), row),
                consumer);
    }

    @SuppressWarnings("ReferenceEquality")
    private int compare(Hashed own, byte[] key) {
        if (key != compared) {
            compared = key;
            hashOfCompared = table.hashOf(new RowKey(key));
        }
        return own.hash != hashOfCompared
                ? Integer.compare(own.hash, hashOfCompared)
                : Arrays.compareUnsigned(own.change.key(), key);
    }
}

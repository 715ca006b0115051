package io.twinlog.transactions.execute;

import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.List;

/** What a run adds to the records of keyed requests in memory, which have a share of their own in the tables' {@link MemoryQuota}. */
final class KeyRecords {
    private final MemoryState state;
    private Schema knownSchema = Schema.EMPTY;
    /** The table's id and those of its indexes. */
    private int[] ids = {};

    private long growthBytes;

    KeyRecords(MemoryState state) {
        this.state = state;
    }

    void begin() {
        growthBytes = 0;
    }

    /** Returns false, and counts nothing, for a write to any other table. */
    @SuppressWarnings("ReferenceEquality") // A schema is never changed in place.
    boolean count(TableRef table, long growth) {
        if (knownSchema != state.schema()) {
            knownSchema = state.schema();
            ids = knownSchema.find(KeyedRequests.IN_MEMORY.name()).stream()
                    .flatMap(records -> TableRef.allOf(new Schema(0, 0, List.of(records))).stream())
                    .mapToInt(TableRef::id)
                    .toArray();
        }
        for (int id : ids) {
            if (id == table.id()) {
                growthBytes += growth;
                return true;
            }
        }
        return false;
    }

    long growthBytes() {
        return growthBytes;
    }

    long usedBytes() {
        long bytes = 0;
        for (int id : ids) {
            bytes += state.tables().table(id).usedBytes();
        }
        return bytes;
    }
}

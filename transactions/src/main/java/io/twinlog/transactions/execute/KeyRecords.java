package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.List;

/** What a run adds to the records of keyed requests in memory, which have a share of their own in the tables' {@link MemoryQuota}. */
final class KeyRecords {
    private static final int ANSWER = KeyedRequests.placeInValue("answer");
    /** Its digest, and the version in its results. */
    private static final int LEAST_RECORD_BYTES = 48;

    private record Totals(long growthBytes, int opened, int answered) {}

    private final MemoryState state;
    private Schema knownSchema = Schema.EMPTY;
    /** The table's id and those of its indexes. */
    private int[] ids = {};

    private boolean hasItsOwnColumns;

    private long growthBytes;
    // How many records have come to wait for their answer, and how many have got it.
    private int opened;
    private int answered;
    private Totals kept = new Totals(0, 0, 0);

    KeyRecords(MemoryState state) {
        this.state = state;
    }

    void begin() {
        growthBytes = kept.growthBytes;
        opened = kept.opened;
        answered = kept.answered;
    }

    /** The next run is a later part of the same transaction. */
    void keep() {
        kept = new Totals(growthBytes, opened, answered);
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
            hasItsOwnColumns = knownSchema
                    .find(KeyedRequests.IN_MEMORY.name())
                    .filter(records -> records.definition().equals(KeyedRequests.IN_MEMORY)
                            && records.slotOf("answer") == records.keyColumns() + ANSWER)
                    .isPresent();
        }
        for (int id : ids) {
            if (id == table.id()) {
                growthBytes += growth;
                return true;
            }
        }
        return false;
    }

    /** Follows {@link #count} for a write that leaves a row. */
    void compare(TableRef table, byte[] old, int oldAt, int oldLength, byte[] row, int length) {
        if (isTable(table)) {
            boolean waited = awaitsAnswer(old, oldAt, oldLength);
            boolean waits = awaitsAnswer(row, 0, length);
            opened += waits && !waited ? 1 : 0;
            answered += waited && !waits ? 1 : 0;
        }
    }

    /** Follows {@link #count}. */
    boolean isTable(TableRef table) {
        return ids.length > 0 && ids[0] == table.id();
    }

    boolean takesVersion(byte[] row, int length) {
        return hasItsOwnColumns
                && awaitsAnswer(row, 0, length)
                && StoredRow.columnStartIfAny(row, 0, length, ANSWER) >= 0;
    }

    /** The row of a write that {@link #takesVersion}, with that as its answer. */
    static byte[] withVersion(Writes write, Version version) {
        int start = write.valueOffset();
        int answer = StoredRow.columnStart(write.array(), start, ANSWER);
        int next = Values.end(write.array(), answer);
        ByteSink row = new ByteSink().writeRaw(write.array(), start, answer - start);
        Values.write(Value.of(version.toString()), row);
        return row.writeRaw(write.array(), next, start + write.valueLength() - next)
                .toByteArray();
    }

    private static boolean awaitsAnswer(byte[] row, int at, int length) {
        if (length < LEAST_RECORD_BYTES) {
            return false;
        }
        int answer = StoredRow.columnStartIfAny(row, at, length, ANSWER);
        return answer < 0 || row[answer] == Values.NULL;
    }

    /** Whether the run only gives a record its version, which each can get once. */
    boolean isNote() {
        return answered > 0
                && opened == 0
                && growthBytes
                        <= new Version(state.epoch(), state.position())
                                        .toString()
                                        .length()
                                + Integer.BYTES;
    }

    /** A record that waits again could take another note, so that is never free. */
    long claimedBytes() {
        return opened == 0 ? growthBytes : Math.max(growthBytes, (long) opened * LEAST_RECORD_BYTES);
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

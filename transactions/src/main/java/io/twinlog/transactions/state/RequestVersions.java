package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;

/**
 * Writes a disk commit's version into the record of its keyed request, which the transaction could not do itself. This happens
 * when the commit is published and again when it is settled, so the record has the version even after a reset.
 */
public final class RequestVersions {
    private static final int RESULTS = KeyedRequests.placeInValue("results");
    private static final int ANSWER = KeyedRequests.placeInValue("answer");

    private Schema knownSchema = Schema.EMPTY;
    private int tableId = -1;

    /** Returns the commit itself if it has no such record. Those of a standby have their versions from the primary. */
    public DiskCommand.Commit stamp(DiskCommand.Commit commit, Schema schema, Version version) {
        int at = Generations.isStandby(version.epoch()) ? -1 : placeForVersion(commit, schema);
        if (at < 0) {
            return commit;
        }
        byte[] stamped = commit.writes().clone();
        System.arraycopy(version.toBytes(), 0, stamped, at, Version.BYTES);
        return commit.withWrites(stamped);
    }

    public boolean isKeyed(DiskCommand.Commit commit, Schema schema) {
        return placeForVersion(commit, schema) >= 0;
    }

    @SuppressWarnings("ReferenceEquality")
    private int placeForVersion(DiskCommand.Commit commit, Schema schema) {
        if (schema != knownSchema) {
            knownSchema = schema;
            tableId = schema.find(KeyedRequests.ON_DISK.name()).map(Table::id).orElse(-1);
        }
        for (Writes write = new Writes(new ByteSource(commit.writes())); tableId >= 0 && write.next(); ) {
            int at = write.tableId() == tableId ? placeForVersion(write) : -1;
            if (at >= 0) {
                return at;
            }
        }
        return -1;
    }

    /** Only the request's own transaction writes a record that has results and no answer. */
    private static int placeForVersion(Writes write) {
        byte[] row = write.array();
        int answer = write.valueLength() == Writes.NONE
                ? -1
                : StoredRow.columnStartIfAny(row, write.valueOffset(), write.valueLength(), ANSWER);
        if (answer < 0 || row[answer] != Values.NULL) {
            return -1;
        }
        int results = StoredRow.columnStartIfAny(row, write.valueOffset(), write.valueLength(), RESULTS);
        int content = row[results] == Values.BYTES ? Values.contentStart(row, results) : answer;
        return answer - content >= Version.BYTES ? content : -1;
    }
}

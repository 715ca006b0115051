package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.TrimmedEnds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and deletes rows of the {@link AuditTrail}. A row can be seen once its commit is in the table store. */
final class TrailRows {
    private TrailRows() {}

    /** Deletes the oldest rows, as many as one commit takes. Returns them. */
    static List<StoredRow> trim(LockingWorkspace workspace, Version through, boolean goesOn) {
        if (through.compareTo(new Version(workspace.state.epoch(), workspace.state.position())) > 0) {
            throw ErrorCode.BAD_REQUEST.failure("this site has not reached version " + through);
        }
        Predicate<StoredRow> isOld = row -> versionOf(row).compareTo(through) <= 0;
        List<StoredRow> seen = page(workspace, null, false, isOld);
        if (seen.isEmpty() && goesOn) {
            // Rows are stored in order, so only a later one shows that no old one is on its way. The last trim's note
            // will be one.
            throw ErrorCode.UNAVAILABLE.failure("the trail's latest entries have yet to be stored");
        }
        List<StoredRow> rows = seen.stream().filter(isOld).toList();
        rows.forEach(row -> workspace.repeat(TableRef.AUDIT_TRAIL, row.key(), null));
        return rows;
    }

    static TrimmedEnds endsAfter(TrimmedEnds before, List<StoredRow> deleted) {
        TrimmedEnds ends = before;
        for (StoredRow row : deleted) {
            ends = versionOf(row).isBound() ? ends.pastMoved(fingerprintsIn(row)) : ends.past(versionOf(row));
        }
        return ends;
    }

    private static List<Integer> fingerprintsIn(StoredRow row) {
        return AuditTrail.notesIn(row.value()).stream()
                .map(note -> LostCopies.fingerprint(note.timeMillis(), note.action(), note.target()))
                .toList();
    }

    /**
     * Disks that go back lose the end of a history, and go on in a later epoch. So all after the last row that is left or was trimmed is lost, but
     * for the commits that a reset has moved to their epoch's end. If no such row is near, nothing is known to be lost.
     */
    static LostCopies lostAmong(Workspace workspace, Version copiedThrough, TrimmedEnds trimmed) {
        byte[] end = new Version(copiedThrough.epoch() + 1, 0).toBytes();
        List<StoredRow> rows = page(workspace, end, true, met -> versionOf(met).isBound());
        List<Integer> moved = new ArrayList<>();
        for (StoredRow row : rows) {
            if (!versionOf(row).isBound()) {
                return new TrimmedEnds.End(versionOf(row), moved).lostThrough(copiedThrough);
            }
            moved.addAll(fingerprintsIn(row));
        }
        boolean hasEarlierRows = !rows.isEmpty()
                && !page(workspace, rows.getLast().key(), true, _ -> false).isEmpty();
        return trimmed.lastBy(copiedThrough.epoch())
                .filter(_ -> !hasEarlierRows)
                .map(last -> last.followedBy(moved).lostThrough(copiedThrough))
                .orElse(LostCopies.NONE);
    }

    /** Its range begins with the table, since a lock would read any other start as columns. */
    private static List<StoredRow> page(
            Workspace workspace, byte @Nullable [] end, boolean descending, Predicate<StoredRow> goesOnAfter) {
        KeyRange range = new KeyRange(new byte[0], end, false, null, descending, null);
        List<StoredRow> rows = new ArrayList<>();
        long[] bytes = {0};
        workspace.scan(TableRef.AUDIT_TRAIL, range, Limits.SCAN_ROWS, false, row -> {
            rows.add(row);
            bytes[0] += row.key().length + row.value().length;
            return rows.size() < Limits.SCAN_ROWS && bytes[0] < Limits.SCAN_BYTES && goesOnAfter.test(row);
        });
        return rows;
    }

    static Version versionOf(StoredRow row) {
        return Version.fromBytes(row.key());
    }
}

package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads and deletes rows of the {@link AuditTrail}. A row can be seen once its commit is in the table store. */
final class TrailRows {
    /** The site's record keeps a fingerprint of each. */
    private static final int MOST_MOVED_NOTES = 1000;

    private TrailRows() {}

    /** Deletes the oldest rows, as many as one commit takes. Returns the version of the last, or zero if there is none that old. */
    static Version trim(LockingWorkspace workspace, Version through, boolean goesOn) {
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
        return rows.isEmpty() ? Version.ZERO : versionOf(rows.getLast());
    }

    /**
     * Disks that go back lose the end of a history, and go on in a later epoch. So all after the last row that is left is lost, but
     * for the commits that a reset has moved to their epoch's end. If no such row is near, nothing is known to be lost.
     */
    static LostCopies lostAmong(Workspace workspace, Version copiedThrough) {
        byte[] end = new Version(copiedThrough.epoch() + 1, 0).toBytes();
        List<Integer> moved = new ArrayList<>();
        for (StoredRow row : page(workspace, end, true, met -> versionOf(met).isBound())) {
            Version version = versionOf(row);
            if (!version.isBound() && version.compareTo(copiedThrough) < 0 && moved.size() <= MOST_MOVED_NOTES) {
                return new LostCopies(version, copiedThrough, moved);
            }
            AuditTrail.notesIn(row.value())
                    .forEach(
                            note -> moved.add(LostCopies.fingerprint(note.timeMillis(), note.action(), note.target())));
        }
        return LostCopies.NONE;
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

    private static Version versionOf(StoredRow row) {
        return Version.fromBytes(row.key());
    }
}

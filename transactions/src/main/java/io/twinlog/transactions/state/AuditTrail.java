package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;

/**
 * The notes of administrative commits, as rows of {@link TableRef#AUDIT_TRAIL} under the commits' versions. Like any rows they are
 * compared between nodes, and go into both kinds of backup. No program can name the table, and only a trim deletes from it.
 */
public final class AuditTrail {
    private static final String COPIED = "copy entries of version";

    private AuditTrail() {}

    /** At a standby it stands before the notes of each of the primary's commits. No other note has a count of zero. */
    public static AuditNote origin(Version primarys, long timeMillis) {
        return new AuditNote(timeMillis, "", "", "", COPIED, primarys.toString(), "", 0);
    }

    public static boolean isOrigin(AuditNote note) {
        return note.count() == 0 && note.action().equals(COPIED);
    }

    /** The commit as it is settled, with one more write if it has notes. */
    static DiskCommand.Commit withRow(DiskCommand.Commit commit, Version version) {
        List<AuditNote> notes = commit.author().notes();
        if (notes.isEmpty()) {
            return commit;
        }
        ByteSink writes = new ByteSink().writeRaw(commit.writes());
        byte[] row = new ByteSink().writeList(notes, AuditNote::write).toByteArray();
        Writes.append(writes, TableRef.AUDIT_TRAIL, version.toBytes(), row, null);
        return commit.withWrites(writes.toByteArray());
    }

    public static byte[] storeKey(Version version) {
        return DiskKeys.row(TableRef.AUDIT_TRAIL.id(), version.toBytes());
    }

    public static List<AuditNote> notesIn(byte[] row) {
        return new ByteSource(row).readList(AuditNote::read);
    }
}

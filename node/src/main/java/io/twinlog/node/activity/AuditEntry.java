package io.twinlog.node.activity;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.execute.ValueText;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.TableRef;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit trail: an {@link AuditNote}, or a disk commit. It has keys, but never a value.
 *
 * @param version of the commit that recorded it
 * @param time in ISO 8601
 * @param tables empty for a note
 */
public record AuditEntry(
        String version,
        String time,
        String credential,
        String address,
        String node,
        String action,
        String target,
        String refusal,
        long count,
        List<Written> tables) {
    /** Begins an action that only its client vouches for. */
    public static final String STATED = "client: ";

    private static final String COMMIT = "commit";
    private static final String EXPIRE = "expire";
    private static final int MOST_KEYS = 10;

    /** @param keys the first few. Once the table is dropped, they and the counts are gone */
    public record Written(String table, long puts, long deletes, List<String> keys) {}

    public static List<AuditEntry> ofNotes(Version version, byte[] row) {
        return AuditTrail.notesIn(row).stream()
                .map(note -> new AuditEntry(
                        version.toString(),
                        Instant.ofEpochMilli(note.timeMillis()).toString(),
                        note.credential(),
                        note.address(),
                        note.node(),
                        note.action(),
                        note.target(),
                        note.refusal(),
                        note.count(),
                        List.of()))
                .toList();
    }

    /**
     * The commit's notes, and a line for what it wrote to users' tables. The store's own tables are left out, since their keys can be secrets.
     *
     * @param tables gives null for an index, and for a table that is forgotten
     */
    public static List<AuditEntry> ofCommit(RedoRecord record, IntFunction<@Nullable Table> tables) {
        LoggedCommit commit = record.commit();
        List<AuditEntry> entries = new ArrayList<>();
        List<Written> written = new ArrayList<>();
        boolean hasUnknown = false;
        for (int i = 0; i < commit.parts().size(); i++) {
            int id = commit.parts().get(i).tableId();
            ByteSource rows = new ByteSource(record.newRows().get(i));
            Table table = tables.apply(id);
            if (id == TableRef.AUDIT_TRAIL.id() && rows.hasRemaining()) {
                rows.readBytes();
                entries.addAll(ofNotes(commit.version(), Objects.requireNonNull(rows.readOptionalBytes())));
            } else if (table == null) {
                hasUnknown = true;
            } else if (!table.name().startsWith("_")) {
                written.add(writtenTo(table, rows));
            }
        }
        if (!written.isEmpty()
                || (hasUnknown && entries.isEmpty() && !record.credential().equals(FairQueue.OWN_WORK))) {
            entries.add(new AuditEntry(
                    commit.version().toString(),
                    Instant.ofEpochMilli(commit.position().timeMillis()).toString(),
                    record.credential(),
                    "",
                    "",
                    commit.isExpiry() ? EXPIRE : COMMIT,
                    "",
                    "",
                    1,
                    written));
        }
        return entries;
    }

    private static Written writtenTo(Table table, ByteSource rows) {
        List<String> keys = new ArrayList<>();
        long puts = 0;
        long deletes = 0;
        while (rows.hasRemaining()) {
            byte[] key = rows.readBytes();
            int length = rows.readVarInt() - 1;
            rows.skip(Math.max(0, length));
            puts += length < 0 ? 0 : 1;
            deletes += length < 0 ? 1 : 0;
            if (keys.size() < MOST_KEYS) {
                keys.add(ValueText.of(Keys.decode(key)));
            }
        }
        return new Written(table.name(), puts, deletes, keys);
    }

    /** Otherwise it is a note. */
    public boolean writesRows() {
        return action.equals(COMMIT) || action.equals(EXPIRE);
    }

    /** Whether it wrote the table, or changed its definition. */
    public boolean concerns(String table) {
        return target.equals(table)
                || target.startsWith(table + ": ")
                || tables.stream().anyMatch(written -> written.table.equals(table));
    }
}

package io.twinlog.node.activity;

import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.execute.ValueText;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.TableRef;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One line of the audit trail: an {@link AuditNote}, or a disk commit. It has keys, but never a value.
 *
 * @param version of the commit that recorded it
 * @param time in ISO 8601
 * @param tables empty for a note
 * @param origin its version at the other site, if this one has copied it from there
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
        List<Written> tables,
        @Nullable String origin) {
    /** Begins an action that only its client vouches for. */
    public static final String STATED = "client: ";

    private static final String COMMIT = "commit";
    private static final String EXPIRE = "expire";
    private static final String COPY = "copy";

    /** The actions whose effect is in the tables. */
    private static final Pattern OF_TABLES = Pattern.compile(
            ".*\\b(table|index|draft|credential|token|user|password|permission|limit|tenant|device|session|broker)s?\\b.*");

    /** The actions whose target begins with a table's name. */
    private static final Pattern ON_A_TABLE = Pattern.compile("\\w+ (table|index|draft)|watch|read changes");

    /**
     * @param keys the first few
     * @param dropped whether the table has been dropped since, so that its keys and counts are no longer known
     */
    public record Written(String table, long puts, long deletes, List<String> keys, boolean dropped) {
        /** Release 0.8 does not say so, but a table is listed only for a commit that wrote it. */
        public Written {
            dropped |= puts + deletes == 0;
        }
    }

    public static List<AuditEntry> ofNotes(Version version, byte[] row) {
        List<AuditEntry> entries = new ArrayList<>();
        String origin = null;
        for (AuditNote note : AuditTrail.notesIn(row)) {
            if (AuditTrail.isOrigin(note)) {
                origin = note.target();
            } else {
                entries.add(new AuditEntry(
                        version.toString(),
                        Instant.ofEpochMilli(note.timeMillis()).toString(),
                        note.credential(),
                        note.address(),
                        note.node(),
                        note.action(),
                        note.target(),
                        note.refusal(),
                        note.count(),
                        List.of(),
                        origin));
            }
        }
        return entries;
    }

    public boolean isAmong(LostCopies lost) {
        return origin != null
                && lost.include(
                        Version.parse(origin),
                        LostCopies.fingerprint(Instant.parse(time).toEpochMilli(), action, target));
    }

    /** For an entry whose commit the site has given up. It still says who acted, but names nothing that the tables lack. */
    public AuditEntry discarded() {
        return refusal.isEmpty() && OF_TABLES.matcher(action).matches()
                ? new AuditEntry(
                        version, time, credential, address, node, "discarded: " + action, "", "", count, tables, origin)
                : this;
    }

    /**
     * The commit's notes, and a line for what it wrote to users' tables. The store's own tables are left out, since their keys can be secrets.
     *
     * @param tables gives null for an index, and for a table that is forgotten
     */
    public static List<AuditEntry> ofCommit(RedoRecord record, IntFunction<@Nullable Table> tables) {
        Version version = record.commit().version();
        List<AuditEntry> entries = new ArrayList<>();
        TableRows.rowOf(TableRef.AUDIT_TRAIL, record).ifPresent(row -> entries.addAll(ofNotes(version, row)));
        Optional<byte[]> copied = TableRows.rowOf(TableRef.COPIED, record);
        if (copied.isEmpty()) {
            // A first copy, or a link of release 0.8, does not say whose rows these are.
            boolean isCopy = TableRows.rowOf(TableRef.SITE, record).isPresent();
            ofRows(version, CommitSummary.of(record), isCopy, !entries.isEmpty(), tables)
                    .ifPresent(entries::add);
            return entries;
        }
        Set<String> noted = entries.stream()
                .flatMap(entry -> Stream.ofNullable(entry.origin))
                .collect(Collectors.toSet());
        for (CommitSummary summary : CommitSummary.allIn(copied.get())) {
            ofRows(version, summary, false, noted.contains(summary.version().toString()), tables)
                    .ifPresent(entries::add);
        }
        entries.sort(Comparator.comparing(entry -> entry.origin == null ? Version.ZERO : Version.parse(entry.origin)));
        return entries;
    }

    private static Optional<AuditEntry> ofRows(
            Version version,
            CommitSummary commit,
            boolean isCopy,
            boolean hasNotes,
            IntFunction<@Nullable Table> tables) {
        List<Written> written = new ArrayList<>();
        boolean hasUnknown = false;
        for (CommitSummary.Part part : commit.parts()) {
            Table table = tables.apply(part.tableId());
            if (table == null) {
                hasUnknown = true;
            } else if (!table.name().startsWith("_")) {
                List<String> keys = part.keys().stream()
                        .map(key -> ValueText.of(Keys.decode(key)))
                        .toList();
                written.add(new Written(table.name(), part.puts(), part.deletes(), keys, false));
            }
        }
        if (written.isEmpty() && (!hasUnknown || hasNotes || commit.credential().equals(FairQueue.OWN_WORK))) {
            return Optional.empty();
        }
        return Optional.of(new AuditEntry(
                version.toString(),
                Instant.ofEpochMilli(commit.timeMillis()).toString(),
                commit.credential(),
                "",
                "",
                isCopy ? COPY : commit.isExpiry() ? EXPIRE : COMMIT,
                "",
                "",
                1,
                written,
                commit.version().equals(version) ? null : commit.version().toString()));
    }

    /** Otherwise it is a note. */
    public boolean writesRows() {
        return action.equals(COMMIT) || action.equals(EXPIRE) || action.equals(COPY);
    }

    /** Whether it wrote the table or a draft of it, or changed its definition. */
    public boolean concerns(String table) {
        Stream<String> named = ON_A_TABLE.matcher(action).matches()
                ? Stream.of(target.split(": ", -1)[0].split(", ", -1))
                : tables.stream().map(Written::table);
        return named.anyMatch(
                name -> name.equals(table) || Drafts.finalName(name).equals(table));
    }
}

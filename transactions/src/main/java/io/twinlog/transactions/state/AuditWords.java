package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the audit trail calls a request. It quotes names and rights, but no value and no hash. */
public record AuditWords(String action, String target) {
    public static final AuditWords TRANSACTION = new AuditWords("transaction", "");

    public static final String KEEPS_TOKEN = "keep old token";
    public static final String CONFIRMS = "confirm credentials";
    public static final String RETIRES_TOKEN = "retire old token";

    private static final int HASH = 1;
    private static final int RIGHTS = 2;

    /** Only a mandate can be longer, by its tenant's name. All the other grants fit beside it. */
    private static final int GRANT_CHARS = 4096;

    private static final String ALL_RIGHTS = "admin:*";

    public static AuditWords of(Command command) {
        return switch (command) {
            case Command.CreateTable create ->
                new AuditWords("create table", create.definition().name());
            case Command.ChangeTable change ->
                new AuditWords("change table", change.table() + ": " + describe(change.change()));
            case Command.FinishDraft finish -> new AuditWords("finish draft", finish.table());
            case Command.DropTable drop -> new AuditWords("drop table", drop.table());
            case Command.CreateIndex create ->
                new AuditWords(
                        "create index",
                        create.table() + ": " + create.definition().name());
            case Command.DropIndex drop -> new AuditWords("drop index", drop.table() + ": " + drop.index());
            case Command.Watch watch -> new AuditWords("watch", watch.table());
            case Command.ReadChanges read -> new AuditWords("read changes", String.join(", ", read.tables()));
            case Command.Admin admin -> new AuditWords(admin.action().replace('-', ' '), "");
            case Command.ReadSchema _, Command.ReadPastTables _ -> new AuditWords("read schema", "");
            case Command.Site site -> new AuditWords(site.writes() ? "change site" : "read site", "");
            case Command.GrantLease _ -> new AuditWords("grant lease", "");
            case Command.RenewLease renew ->
                new AuditWords("renew lease", renew.lease().toString());
            case Command.EndLease end -> new AuditWords("end lease", end.lease().toString());
            case Command.WithProgram _ -> TRANSACTION;
        };
    }

    private static String describe(TableChange change) {
        return Stream.of(
                        change.drops().stream().map(column -> "drop " + column),
                        change.additions().stream()
                                .map(addition -> "add " + addition.column().name()),
                        change.renames().entrySet().stream()
                                .map(names -> "rename " + names.getKey() + " to " + names.getValue())
                                .sorted())
                .flatMap(edits -> edits)
                .collect(Collectors.joining(", "));
    }

    /** For a write to the table of credentials. What follows the mark in a name is the hash of an old token. */
    public static AuditWords ofCredential(byte[] key, byte @Nullable [] value) {
        String name = Keys.decode(key).getFirst() instanceof Value.Text(String text) ? text : "";
        int mark = name.indexOf(CredentialHold.MARK);
        if (mark == 0) {
            return new AuditWords(value == null ? CONFIRMS : "hold credentials", "");
        } else if (mark > 0) {
            return new AuditWords(value == null ? RETIRES_TOKEN : KEEPS_TOKEN, name.substring(0, mark));
        } else if (value == null) {
            return new AuditWords("remove credential", name);
        }
        List<Value> columns = new StoredRow(key, value).columns();
        boolean hasRights = columns.size() > RIGHTS && columns.get(RIGHTS) instanceof Value.Text;
        return new AuditWords(
                "set credential", hasRights ? name + ": " + tidy(((Value.Text) columns.get(RIGHTS)).value()) : name);
    }

    /** No grant can hide behind padding, nor the greatest behind others when the text is cut. */
    private static String tidy(String rights) {
        List<String> grants = Stream.of(rights.split(",", -1))
                .map(grant -> AuditNote.cut(grant.strip(), GRANT_CHARS))
                .toList();
        boolean mayBeCut = String.join(",", grants).length() > AuditNote.MOST_CHARS / 2;
        return grants.stream()
                .sorted(Comparator.comparing(grant -> mayBeCut && !grant.equals(ALL_RIGHTS)))
                .collect(Collectors.joining(","));
    }

    /** The credential's name, if this write to their table gives it another token. */
    public static Optional<String> withTokenReplaced(Writes write) {
        byte[] value = write.value();
        byte[] old = write.replacesDiskRow() ? write.oldValue(new ByteSource(new byte[0])) : null;
        if (value == null || old == null) {
            return Optional.empty();
        }
        List<Value> before = new StoredRow(write.key(), old).columns();
        List<Value> after = new StoredRow(write.key(), value).columns();
        return Math.min(before.size(), after.size()) > HASH
                        && !before.get(HASH).equals(after.get(HASH))
                        && after.getFirst() instanceof Value.Text(String name)
                        && name.indexOf(CredentialHold.MARK) < 0
                ? Optional.of(name)
                : Optional.empty();
    }
}

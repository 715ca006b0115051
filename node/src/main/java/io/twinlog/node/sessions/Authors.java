package io.twinlog.node.sessions;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.SiteOperations;
import io.twinlog.transactions.execute.ValueText;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.Author;
import io.twinlog.transactions.state.ChangeNote;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says who makes a disk commit, and notes what it does to the schema or the credentials. */
final class Authors {
    /** A commit that sets more rights than this has the rest cut short, or its notes would triple its size. */
    private static final int WHOLE_CHARS = 256 << 10;

    private Authors() {}

    static Author of(Call call, LockingWorkspace run, byte[] writes, MemoryState memory) {
        if (!memory.hasReached(FeatureLevel.RELEASE_0_8)) {
            return Author.UNKNOWN;
        }
        LoopLink caller = call.session.link();
        if (call.operation instanceof SiteOperations) {
            return new Author(caller.principal(), run.notes());
        } else if (call.isOwn()) {
            List<AuditNote> notes = new ArrayList<>(run.notes());
            ofCredentials(call, writes, memory).stream()
                    .filter(note -> !note.action().equals(AuditWords.CONFIRMS))
                    .forEach(notes::add);
            return new Author(caller.principal(), notes);
        } else if (run.schemaChange() != null) {
            return new Author(
                    caller.principal(),
                    List.of(note(
                            call.session,
                            AuditWords.of(call.encoded.decode(null).command()))));
        }
        List<AuditNote> notes = caller.isAdmin() ? ofCredentials(call, writes, memory) : List.of();
        ChangeNote change = run.changeNote();
        return new Author(
                caller.principal(),
                change == null
                        ? notes
                        : Stream.concat(notes.stream(), ofChange(call.session, change))
                                .toList());
    }

    private static Stream<AuditNote> ofChange(Session session, ChangeNote change) {
        LoopLink caller = session.link();
        AuditWords words = change.words();
        if (!change.seal().isEmpty()
                && caller.access().isSealedByANode(change.contentBy(caller.principal()), change.seal())) {
            return Stream.of(note(session, change.address(), words));
        }
        String action = AuditEntry.STATED + words.action();
        if (caller.isAdmin()) {
            return Stream.of(note(session, new AuditWords(action, words.target())));
        }
        return session.worker.place.activity.audit.admitsStatementBy(caller.principal())
                ? Stream.of(note(session, new AuditWords(action, AuditNote.cut(words.target()))))
                : Stream.empty();
    }

    /** The store's own work writes a credential only when its time is up, and deletes a hold only for another. */
    private static List<AuditNote> ofCredentials(Call call, byte[] writes, MemoryState memory) {
        int credentials = idOf(CredentialChanges.TABLE, memory);
        int holders = call.isOwn() ? -1 : idOf(CredentialHolders.TABLE.name(), memory);
        List<AuditWords> all = new ArrayList<>(0);
        Set<String> replaced = new LinkedHashSet<>();
        for (Writes write = new Writes(new ByteSource(writes)); credentials >= 0 && write.next(); ) {
            if (write.tableId() == credentials) {
                all.add(AuditWords.ofCredential(write.key(), write.value()));
                AuditWords.withTokenReplaced(write).ifPresent(replaced::add);
            } else if (write.tableId() == holders) {
                String action = write.valueLength() == Writes.NONE ? "forget node" : "add holder of credentials";
                all.add(new AuditWords(action, ValueText.of(Keys.decode(write.key()))));
            }
        }
        all.stream()
                .filter(words -> words.action().equals(AuditWords.KEEPS_TOKEN))
                .forEach(words -> replaced.remove(words.target()));
        replaced.forEach(name -> all.add(new AuditWords(AuditWords.RETIRES_TOKEN, name)));
        List<AuditNote> notes = new ArrayList<>(all.size());
        long chars = 0;
        for (AuditWords words : all) {
            chars += words.target().length();
            String target = chars <= WHOLE_CHARS ? words.target() : AuditNote.cut(words.target());
            notes.add(note(call.session, new AuditWords(words.action(), target)));
        }
        return notes;
    }

    private static int idOf(String table, MemoryState memory) {
        return memory.schema().find(table).map(Table::id).orElse(-1);
    }

    /** For a call that lacked a right, or a change of the schema that failed. */
    static void noteRefusal(Call call, Failure failure) {
        Command command =
                call.encoded.hasProgram() ? null : call.encoded.decode(null).command();
        WorkerGroup place = call.session.worker.place;
        if (failure.code() == ErrorCode.FORBIDDEN && asksForWhatExists(command, place.schema())) {
            return;
        } else if (failure.code() != ErrorCode.FORBIDDEN
                && command instanceof Command.Site site
                && SiteRequest.isOfALink(site.request())) {
            return;
        }
        Origin origin = call.session.traffic.origin;
        AuditWords words = command == null ? AuditWords.TRANSACTION : wordsOfRefused(command);
        call.session.holdRefusal(
                call.encoded.sequence(),
                place.activity.audit.addRefusal(
                        origin.credential(), origin.address(), words, String.valueOf(failure.getMessage())));
    }

    private static AuditWords wordsOfRefused(Command command) {
        return command instanceof Command.Site site && SiteRequest.isTrim(site.request())
                ? new AuditWords(SiteRequest.TrimTrail.ACTION, "")
                : AuditWords.of(command);
    }

    /** That could change nothing. Programs do it at each start, and their clients take the refusal for success. */
    private static boolean asksForWhatExists(@Nullable Command command, Schema schema) {
        return switch (command) {
            case Command.CreateTable create ->
                schema.find(create.definition().name()).isPresent();
            case Command.CreateIndex create ->
                schema.find(create.table()).stream()
                        .flatMap(table -> table.indexes().stream())
                        .anyMatch(index -> index.definition().equals(create.definition()));
            case null, default -> false;
        };
    }

    static AuditNote note(Session session, AuditWords words) {
        return note(session, session.traffic.origin.address(), words);
    }

    private static AuditNote note(Session session, String address, AuditWords words) {
        return new AuditNote(
                session.worker.place.clock.wallMillis(),
                "",
                session.link().principal(),
                address,
                words.action(),
                words.target(),
                "",
                1);
    }
}

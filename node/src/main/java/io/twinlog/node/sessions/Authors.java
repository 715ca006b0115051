package io.twinlog.node.sessions;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.execute.LockingWorkspace;
import io.twinlog.transactions.execute.SiteOperations;
import io.twinlog.transactions.execute.ValueText;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.Author;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.Writes;
import java.util.ArrayList;
import java.util.List;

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
        if (call.isOwn() || call.operation instanceof SiteOperations) {
            return new Author(caller.principal(), run.notes());
        } else if (run.schemaChange() != null) {
            return new Author(
                    caller.principal(),
                    List.of(note(
                            call.session,
                            AuditWords.of(call.encoded.decode(null).command()))));
        }
        Table credentials =
                caller.isAdmin() ? memory.schema().find(CredentialChanges.TABLE).orElse(null) : null;
        if (credentials == null) {
            return new Author(caller.principal(), List.of());
        }
        int holders = memory.schema()
                .find(CredentialHolders.TABLE.name())
                .map(Table::id)
                .orElse(-1);
        List<AuditNote> notes = new ArrayList<>(0);
        long chars = 0;
        for (Writes write = new Writes(new ByteSource(writes)); write.next(); ) {
            if (write.tableId() == credentials.id()) {
                AuditWords words = AuditWords.ofCredential(write.key(), write.value());
                chars += words.target().length();
                String target = chars <= WHOLE_CHARS ? words.target() : AuditNote.cut(words.target());
                notes.add(note(call.session, new AuditWords(words.action(), target)));
            } else if (write.tableId() == holders) {
                String action = write.valueLength() == Writes.NONE ? "forget node" : "add holder of credentials";
                notes.add(note(call.session, new AuditWords(action, ValueText.of(Keys.decode(write.key())))));
            }
        }
        return new Author(caller.principal(), notes);
    }

    /** For a call that lacked a right, or a change of the schema that failed. */
    static void noteRefusal(Call call, Failure failure) {
        Origin origin = call.session.traffic.origin;
        AuditWords words = call.encoded.hasProgram()
                ? AuditWords.TRANSACTION
                : AuditWords.of(call.encoded.decode(null).command());
        call.session.worker.place.activity.audit.addRefusal(
                origin.credential(), origin.address(), words, String.valueOf(failure.getMessage()));
    }

    static AuditNote note(Session session, AuditWords words) {
        return new AuditNote(
                session.worker.place.clock.wallMillis(),
                "",
                session.link().principal(),
                session.traffic.origin.address(),
                words.action(),
                words.target(),
                "",
                1);
    }
}

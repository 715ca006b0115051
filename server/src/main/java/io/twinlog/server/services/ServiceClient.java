package io.twinlog.server.services;

import io.twinlog.client.Twinlog;
import io.twinlog.node.activity.AuditQueue.Refusal;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.Mandate;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import java.util.Map;

/** Performs operations for a command. They run in its own process, unless its credential has a {@link Mandate}. */
public final class ServiceClient {
    /** The answer to {@link Mandate#QUESTION}. */
    public record Standing(boolean hasMandate) {}

    private final Twinlog db;
    private final boolean hasMandate;

    /** It blocks. */
    public ServiceClient(Twinlog db) {
        this.db = db;
        var _ = db.epoch();
        hasMandate = db.protocolVersion() >= Wire.RELEASE_0_8_VERSION
                && Records.read(db.admin(Mandate.QUESTION, "{}"), Standing.class)
                        .hasMandate();
    }

    /** It blocks. */
    public <T> T perform(Operation<T> operation, Map<String, ?> arguments) {
        String json = Json.text(Records.json(arguments));
        return hasMandate
                ? Records.read(db.withTimeout(Services.PATIENCE).admin(operation.action(), json), operation.answer())
                : operation.run(db, null, Json.parse(json), new StatedTrail());
    }

    private final class StatedTrail implements Operation.Trail {
        @Override
        public ChangeNote forCommit(AuditWords words) {
            return ChangeNote.stated(words);
        }

        @Override
        public void noteChange(AuditWords words, String doubt) {
            note(words, doubt);
        }

        @Override
        public void noteRefusal(Refusal kind, AuditWords words, String why) {
            note(words, why);
        }
    }

    /** Tells the audit trail of a change that is no operation. It blocks. */
    public void note(AuditWords words) {
        note(words, "");
    }

    /** The change stands even if this fails, and its commit names the credential. */
    private void note(AuditWords words, String refusal) {
        if (db.protocolVersion() >= Wire.RELEASE_0_8_VERSION) {
            var _ = new Audit(db)
                    .note(words.action(), words.target(), refusal)
                    .exceptionally(_ -> null)
                    .join();
        }
    }
}

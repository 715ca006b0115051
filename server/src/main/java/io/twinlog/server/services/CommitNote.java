package io.twinlog.server.services;

import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.state.ChangeNote;
import java.util.function.Supplier;

/** The audit trail's entry for one call of an {@link Operation}. Only that call's thread uses it. */
public final class CommitNote {
    private final Twinlog db;
    private final Supplier<ChangeNote> note;
    private boolean isAttached;

    CommitNote(Twinlog db, Supplier<ChangeNote> note) {
        this.db = db;
        this.note = note;
    }

    /** Give it the one transaction that makes the change. Below feature level 8 the entry follows the commit instead. It may block. */
    public void attachTo(Transaction tx) {
        if (db.protocolVersion() == 0) {
            // A new client learns the version from its first answer.
            var _ = db.epoch();
        }
        if (db.protocolVersion() >= Wire.RELEASE_0_9_VERSION) {
            tx.note(note.get().encode());
            isAttached = true;
        }
    }

    /** Whether the trail has it if, and only if, the change was made. */
    boolean isAttached() {
        return isAttached;
    }
}

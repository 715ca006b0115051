package io.twinlog.node.sessions;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.transactions.admission.SessionBinding;
import java.util.function.Consumer;

/**
 * A call that may have reached a lock manager before.
 *
 * @param isRun whether it is a one-shot transaction
 * @param mayCommitInMemory whether it could commit and leave no trace in the disk log
 */
public record ResentCall(
        SessionBinding binding,
        long sequence,
        Request.FirstSent firstSent,
        boolean isRun,
        boolean mayWrite,
        boolean mayCommitInMemory) {
    public interface Judge {
        /** On the loop. Returns true if the call never ran and may run now. Otherwise the caller gets its answer, if it needs one. */
        boolean neverRan(ResentCall call, Consumer<Reply> caller);
    }
}

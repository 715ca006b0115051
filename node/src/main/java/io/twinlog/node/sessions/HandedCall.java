package io.twinlog.node.sessions;

import io.twinlog.protocol.Request;
import io.twinlog.transactions.admission.SessionBinding;
import org.jspecify.annotations.Nullable;

/**
 * A call that is about the loop's own state, and that the loop answers: a watch, an operator's request or a lease's.
 *
 * @param binding null for a command that any node answers
 * @param onTaken ends the charge for it among the session's requests
 */
public record HandedCall(
        Request.Call request, @Nullable SessionBinding binding, long deadlineNanos, Runnable onTaken) {}

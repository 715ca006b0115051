package io.twinlog.core.worker;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.transactions.Invocation;
import io.twinlog.core.transactions.ProgramSource;
import io.twinlog.protocol.Request;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call that a worker cannot finish: it needs locks or keeps meeting them, may have run before, or is no one-shot transaction.
 *
 * @param invocation its program and arguments, if it has any
 * @param binding null for a command that any node answers
 * @param needsLocks whether a run without locks has shown that it cannot do without
 * @param fetched the disk rows that were read for it so far
 * @param onTaken ends the charge for it among the session's requests
 */
public record HandedCall(
        Request.Call request,
        @Nullable Invocation invocation,
        @Nullable Binding binding,
        long deadlineNanos,
        boolean needsLocks,
        @Nullable Fetched fetched,
        Runnable onTaken) {
    /** For a command that has one. */
    public ProgramSource program() {
        return Objects.requireNonNull(invocation).program();
    }
}

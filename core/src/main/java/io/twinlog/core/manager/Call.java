package io.twinlog.core.manager;

import io.twinlog.core.transactions.Operation;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way through the lock manager.
 *
 * @param client null for the store's own work
 */
record Call(
        Consumer<Reply> caller,
        @Nullable Client client,
        long sequence,
        long deadlineNanos,
        Operation operation,
        Command.Ending ending) {

    /** Null for the store's own work. */
    Turns.@Nullable Line line() {
        return client == null ? null : client.line;
    }

    long clientId() {
        return client == null ? 0 : client.id;
    }
}

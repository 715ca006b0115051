package io.twinlog.node;

import io.twinlog.protocol.Command;
import io.twinlog.transactions.admission.ClientConnection;

/** Answers an operator's {@link Command.Admin}. It is called on the loop thread and must answer there, now or later. */
public interface AdminHandler {
    /** Sends one {@link Reply.Done} or {@link Reply.Failed} with this sequence number, or throws a {@link Failure}. */
    void handle(ClientConnection connection, long sequence, Command.Admin command);

    /** Whether the request only asks how things stand, and changes nothing. */
    default boolean isReport(Command.Admin command) {
        return true;
    }

    /** Frees whatever it holds for a connection. */
    default void onClosed(ClientConnection connection) {}
}

package io.twinlog.broker;

import java.util.concurrent.CompletionException;

/** The rules refuse a connection. Any other failure of an admission means that Twinlog could not be asked, and is worth a retry. */
public final class Denied extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Reason {
        /** No such user, a disabled one, or a wrong password. For a resumed connection, also a lost role or another tenant. */
        BAD_USER,
        /** The client ID is too long, or outside the user's patterns. */
        BAD_ID,
        /** A connection that this one may not displace has the ID. */
        ID_IN_USE,
        /** The user or its tenant has as many connections as it may. */
        LIMIT,
        KICKED,
        /** The client ID is banned for now. */
        BANNED
    }

    private final Reason reason;

    public Denied(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    /** A future would wrap it too, but with a stack trace, which costs more than the rest of a refusal. */
    CompletionException forAFuture() {
        return new CompletionException(this) {
            private static final long serialVersionUID = 1;

            @Override
            public synchronized Throwable fillInStackTrace() {
                return this;
            }
        };
    }

    public Reason reason() {
        return reason;
    }
}

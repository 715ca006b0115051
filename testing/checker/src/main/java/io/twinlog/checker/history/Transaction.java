package io.twinlog.checker.history;

import java.util.List;

/**
 * One transaction as its client saw it. Each attempt of an interactive transaction is one of these.
 *
 * @param style how it was sent
 */
public record Transaction(int client, Style style, Call call, List<Operation> operations) implements Evidence {
    public enum Style {
        ONE_SHOT,
        INTERACTIVE,
        /** Read-only, served by any node. */
        READ,
        /** Promises only to be true of its version. */
        STALE_READ
    }

    @Override
    public String toString() {
        return "client " + client + " " + style + " " + call + " " + operations;
    }
}

package io.twinlog.transactions.state;

/** A change of a table failed midway, so nothing that this node holds can be trusted. Nobody catches it: the node stops. */
public final class BrokenTablesError extends Error {
    private static final long serialVersionUID = 1;

    BrokenTablesError(int tableId, RuntimeException cause) {
        super("memory table " + tableId + " failed in the middle of a change", cause);
    }
}

package io.twinlog.transactions.locks;

/**
 * Whose connection a transaction came by.
 *
 * @param credential empty in a cluster that asks for none
 * @param connection its number on this node, or zero for the store's own work
 */
public record Origin(String credential, String address, long connection) {
    public static final Origin UNKNOWN = new Origin("", "", 0);
}

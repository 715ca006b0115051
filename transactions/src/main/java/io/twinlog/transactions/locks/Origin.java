package io.twinlog.transactions.locks;

/**
 * Whose connection a transaction came by.
 *
 * @param credential empty in a cluster that asks for none
 * @param connection its number on this node, or zero for the store's own work
 * @param isForATenant whether a node acts on it for a credential that is confined to a tenant
 */
public record Origin(String credential, String address, long connection, boolean isForATenant) {
    public static final Origin UNKNOWN = new Origin("", "", 0);

    public Origin(String credential, String address, long connection) {
        this(credential, address, connection, false);
    }
}

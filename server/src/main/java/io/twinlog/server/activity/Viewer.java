package io.twinlog.server.activity;

import io.twinlog.node.activity.ClientId;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.locks.Origin;

/**
 * What one report may show. Only an administrator sees others' calls, and nobody sees the keys of a table that they may not read.
 *
 * @param wanted the one credential that was asked about, or empty
 */
record Viewer(String node, ClientConnection asker, String wanted) {
    /** What a node does for a tenant passes over other tenants' rows, so its size would give their names away. */
    boolean mayKnow(Origin origin) {
        return asker.isAdmin() || (origin.credential().equals(asker.principal()) && !origin.isForATenant());
    }

    boolean sees(Origin origin) {
        return mayKnow(origin) && (wanted.isEmpty() || wanted.equals(origin.credential()));
    }

    boolean seesKeysOf(String table) {
        return asker.mayRead(table);
    }

    String clientOf(Origin origin) {
        return ClientId.format(node, origin.connection());
    }
}

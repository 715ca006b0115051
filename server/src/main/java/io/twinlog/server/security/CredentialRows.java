package io.twinlog.server.security;

import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives meaning to the rows of the table of credentials. A token that has been replaced but not yet retired has a row
 * of its own, named {@code NAME/HASH}, and has whatever rights its credential has now. Such a row with no name is the mark
 * of a restore, and no token works while there is one.
 */
public final class CredentialRows {
    public static final char OLD_TOKEN_MARK = '/';

    public static final String AWAITING_CONFIRMATION =
            "the credentials were restored from a backup, and may include some that"
                    + " were revoked since; with the root token, check them and run 'twinlog credentials confirm'";

    private final Map<String, Credential> byName = new HashMap<>();
    private final List<Credential> accepted = new ArrayList<>();
    private boolean restored;

    /** Takes rows in the order of their names. An administrator can write anything, and nonsense grants nothing. */
    void add(StoredRow row) {
        List<Value> columns = row.columns();
        if (columns.size() >= Credential.TABLE.columns().size()
                && columns.get(0) instanceof Value.Text(String name)
                && columns.get(1) instanceof Value.Text(String hash)) {
            int mark = name.indexOf(OLD_TOKEN_MARK);
            if (mark == 0) {
                restored = true;
            } else if (mark > 0) {
                addOldToken(name.substring(0, mark), hash);
            } else if (columns.get(2) instanceof Value.Text(String rights)) {
                addCredential(name, hash, rights);
            }
        }
    }

    private void addCredential(String name, String hash, String rights) {
        try {
            Credential credential = new Credential(name, hash, Rights.parse(rights));
            byName.put(name, credential);
            accepted.add(credential);
        } catch (IllegalArgumentException nonsense) {
            // A row that cannot be read grants no rights.
        }
    }

    private void addOldToken(String name, String hash) {
        Credential current = byName.get(name);
        if (current != null) {
            accepted.add(new Credential(name, hash, current.rights()));
        }
    }

    boolean awaitConfirmation() {
        return restored;
    }

    /** One for each token that is good. */
    List<Credential> accepted() {
        return accepted;
    }
}

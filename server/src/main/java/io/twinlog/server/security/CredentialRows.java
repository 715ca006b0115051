package io.twinlog.server.security;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.transactions.state.CredentialHold;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Gives meaning to the rows of the table of credentials. A token that has been replaced but not yet retired has a row
 * of its own, named {@code NAME/HASH}, and has whatever rights its credential has now. Such a row with no name is a
 * {@link CredentialHold}, and no token works while there is one.
 */
public final class CredentialRows {
    public static final char OLD_TOKEN_MARK = CredentialHold.MARK;

    public static final String AWAITING_CONFIRMATION =
            "the credentials come from a backup or from disks that may be old, and may include some that"
                    + " were revoked since; with the root token, check them and run 'twinlog credentials confirm'";

    /** Every node has all credentials on its heap. Rows past this are left out, and their tokens do not work. */
    static final long MOST_BYTES = 96 << 20;

    /** No credential is added past this, since calls need the heap too. Release 0.4 had no limit, so nodes take more. */
    private static final long ADDED_BYTES = 31 << 20;

    /** What a node keeps for a row beside its text. */
    private static final int ROW_BYTES = 256;

    private final UnaryOperator<Credential> shared;
    private final Map<String, Credential> byName = new HashMap<>();
    private final List<Credential> accepted = new ArrayList<>();
    private boolean restored;
    private long bytes;

    /** @param shared gives an equal credential that is on the heap already, or else its argument */
    CredentialRows(UnaryOperator<Credential> shared) {
        this.shared = shared;
    }

    /** Throws a {@link io.twinlog.protocol.Failure} unless there is room for another beside these rows. */
    public static void checkRoomBeside(Stream<StoredRow> rows) {
        Failure.checkLimit(
                rows.mapToLong(CredentialRows::weigh).sum(), ADDED_BYTES, "bytes of credentials before this one");
    }

    private static long weigh(StoredRow row) {
        return (long) ROW_BYTES + row.key().length + row.value().length;
    }

    /** Empty if none is. */
    String whySomeAreLeftOut() {
        return isOverfull()
                ? "the credentials are past their limit of " + MOST_BYTES + " bytes, so the last by name do not work"
                : "";
    }

    boolean isOverfull() {
        return bytes > MOST_BYTES;
    }

    /** Takes rows in the order of their names. An administrator can write anything, and nonsense grants nothing. */
    void add(StoredRow row) {
        bytes += weigh(row);
        List<Value> columns = isOverfull() ? List.of() : row.columns();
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
            Credential credential = shared.apply(new Credential(name, hash, Rights.parse(rights)));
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

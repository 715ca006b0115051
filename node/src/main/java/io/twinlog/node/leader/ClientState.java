package io.twinlog.node.leader;

import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.state.ClientRecord;
import org.jspecify.annotations.Nullable;

/** What the lock manager keeps, for its own registration only, beside a client's replicated {@link ClientRecord}. */
final class ClientState {
    final long id;
    final String principal;

    long attempt;
    /** Whether it has attached since the last sweep. Its binding knows of its other messages. */
    boolean heard = true;

    long lastHeardNanos;
    long diskPositionSent;

    /** The one connection whose calls count. */
    @Nullable
    ClientLink link;

    /** Null until the attach is committed. */
    @Nullable
    SessionBinding binding;

    ClientState(long id, String principal) {
        this.principal = principal;
        this.id = id;
    }
}

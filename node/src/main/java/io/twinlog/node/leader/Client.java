package io.twinlog.node.leader;

import io.twinlog.transactions.admission.Binding;
import io.twinlog.transactions.state.ClientRecord;
import org.jspecify.annotations.Nullable;

/** What the lock manager keeps, for its own registration only, beside a client's replicated {@link ClientRecord}. */
final class Client {
    final long id;

    long attempt;
    /** Whether it has attached since the last sweep. Its binding knows of its other messages. */
    boolean heard = true;

    long lastHeardNanos;
    long diskPositionSent;

    /** The one connection whose calls count. */
    @Nullable
    Link link;

    /** Null until the attach is committed. */
    @Nullable
    Binding binding;

    Client(long id) {
        this.id = id;
    }
}

package io.twinlog.server.manager;

import io.twinlog.server.state.Session;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the lock manager keeps, for its own registration only, beside a client's replicated {@link Session}. */
final class Client {
    final long id;
    /** Its interactive transactions that have not begun to commit. */
    final Map<Long, Transaction> transactions = new LinkedHashMap<>();

    /** All of its transactions that wait. */
    final Set<Transaction> waiting = new LinkedHashSet<>();

    long attempt;
    boolean heard = true;
    long lastHeardNanos;
    long diskPositionSent;

    /** The one connection whose calls count. */
    @Nullable
    Link link;

    /** Null until the attach is committed. */
    @Nullable
    Session session;

    Client(long id) {
        this.id = id;
    }
}

package io.twinlog.core.manager;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.state.ClientRecord;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the lock manager keeps, for its own registration only, beside a client's replicated {@link ClientRecord}. */
final class Client {
    final long id;
    /** Its interactive transactions that have not begun to commit. */
    final Map<Long, Transaction> transactions = new LinkedHashMap<>();

    /** All of its transactions that wait. */
    final Set<Transaction> waiting = new LinkedHashSet<>();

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

    final Turns.Line line;

    /** How far its clock is ahead of the lock manager's steady one. A transaction's first attempt shows all of that. */
    private long clockLeadMicros = Long.MIN_VALUE;

    Client(long id, Turns turns) {
        this.id = id;
        this.line = turns.newLine(() -> link != null && link.connection().congested());
    }

    /** Puts a transaction's age on the lock manager's clock, so that a client whose own is ahead does not lose every conflict. */
    long ageHere(long age, long nowMicros) {
        clockLeadMicros = Math.max(clockLeadMicros, age - nowMicros);
        return age - clockLeadMicros;
    }
}

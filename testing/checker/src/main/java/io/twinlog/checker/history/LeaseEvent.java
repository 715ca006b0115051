package io.twinlog.checker.history;

import java.util.Map;

/**
 * A request about leases or the table of leased rows. Leases are numbered from one. The verdict {@link
 * Verdict#CONDITION_FAILED} is the answer "the lease has ended".
 */
public sealed interface LeaseEvent extends Evidence {
    int NO_LEASE = 0;

    Call call();

    record Grant(Call call, int lease, long ttlNanos) implements LeaseEvent {}

    record Renew(Call call, int lease) implements LeaseEvent {}

    record End(Call call, int lease) implements LeaseEvent {}

    /** Writes a value that is unique in the history, and moves the row to this lease or to none. */
    record Put(Call call, int row, int value, int lease) implements LeaseEvent {}

    /**
     * Reads the whole table.
     *
     * @param settled taken after the last renewal, once the store has had ample time to clear every lease's rows
     */
    record Listing(Call call, Map<Integer, Integer> rows, boolean settled) implements LeaseEvent {}
}

package io.twinlog.core.manager;

import io.twinlog.core.callers.Pool;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The transactions that wait, for a lock, the disk, the loop or their client's next part, and the room that they take. */
final class Waiters {

    private static final int EXPIRED_AT_ONCE = 2_000;

    private final Set<Transaction> waiting = new LinkedHashSet<>();
    /** No deadline is before this. Most waits end long before theirs, so the waiters are rarely searched. */
    private long earliestNanos = Long.MAX_VALUE;

    int count() {
        return waiting.size();
    }

    /** Begins a wait, in place of any before. Returns false if there is no room for it. */
    boolean add(Transaction transaction, String waitingFor) {
        if (waiting.add(transaction) && transaction.call != null) {
            transaction.client = transaction.call.client();
            Link link = transaction.client == null ? null : transaction.client.link;
            transaction.account = link == null ? null : link.connection().waiting();
        }
        if (transaction.client != null) {
            transaction.client.waiting.add(transaction);
        }

        transaction.waitingFor = waitingFor;
        noteDeadline(transaction);
        transaction.endWait();
        return charge(transaction, transaction.heapBytes());
    }

    private static boolean charge(Transaction transaction, long bytes) {
        Pool.Account account = transaction.account;
        if (account == null) {
            return true;
        }
        account.add(-transaction.chargedBytes);
        boolean room = bytes == 0 || account.take(bytes);
        transaction.chargedBytes = room ? bytes : 0;
        return room;
    }

    void remove(Transaction transaction) {
        if (transaction.waitNumber == 0) {
            return;
        }
        transaction.endWait();
        waiting.remove(transaction);
        var _ = charge(transaction, 0);
        transaction.dropFetched();
        if (transaction.client != null) {
            transaction.client.waiting.remove(transaction);
        }
    }

    /** At the end of the registration. */
    void removeAll() {
        List.copyOf(waiting).forEach(this::remove);
    }

    /** Some of those whose time is up. */
    List<Transaction> overdue(long nowNanos) {
        List<Transaction> overdue = new ArrayList<>();
        if (nowNanos >= earliestNanos) {
            earliestNanos = Long.MAX_VALUE;
            for (Transaction transaction : waiting) {
                if (nowNanos >= transaction.deadlineNanos() && overdue.size() < EXPIRED_AT_ONCE) {
                    overdue.add(transaction);
                } else {
                    noteDeadline(transaction);
                }
            }
        }
        return overdue;
    }

    /** To be called when a waiter's deadline has changed. */
    void noteDeadline(Transaction transaction) {
        earliestNanos = Math.min(earliestNanos, transaction.deadlineNanos());
    }
}

package io.twinlog.core.manager;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The transactions that wait, for a lock, the disk, the loop or their client's next part, and the room that they take. */
final class Waiters {
    private static final int MAX_WAITING = 100_000;
    /** One this small may wait even when large ones have used up their room. */
    private static final int SMALL_BYTES = 16 << 10;

    private static final int EXPIRED_AT_ONCE = 2_000;

    private final long budget;
    private final Set<Transaction> waiting = new LinkedHashSet<>();
    private long bytes;
    /** No deadline is before this. Most waits end long before theirs, so the waiters are rarely searched. */
    private long earliestNanos = Long.MAX_VALUE;

    Waiters(EngineSettings settings) {
        this.budget = settings.pendingBytes();
    }

    int count() {
        return waiting.size();
    }

    /** Begins a wait, in place of any before. Returns false if there is no room for it. */
    boolean add(Transaction transaction, String waitingFor) {
        if (waiting.add(transaction) && transaction.call != null) {
            transaction.client = transaction.call.client();
        }
        if (transaction.client != null) {
            transaction.client.waiting.add(transaction);
        }
        long others = bytes - transaction.chargedBytes;
        transaction.chargedBytes = transaction.heapBytes();
        bytes = others + transaction.chargedBytes;
        transaction.waitingFor = waitingFor;
        noteDeadline(transaction);
        transaction.endWait();
        return waiting.size() <= MAX_WAITING && others <= (transaction.chargedBytes <= SMALL_BYTES ? 3 : 2) * budget;
    }

    void remove(Transaction transaction) {
        if (transaction.waitNumber == 0) {
            return;
        }
        transaction.endWait();
        waiting.remove(transaction);
        bytes -= transaction.chargedBytes;
        transaction.chargedBytes = 0;
        transaction.dropFetched();
        if (transaction.client != null) {
            transaction.client.waiting.remove(transaction);
        }
    }

    /** At the end of the registration. */
    void abandonFetches() {
        waiting.forEach(Transaction::dropFetched);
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

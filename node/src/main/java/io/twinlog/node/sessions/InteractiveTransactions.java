package io.twinlog.node.sessions;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.transactions.locks.LockTable;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** A worker's open interactive transactions. */
final class InteractiveTransactions {
    private static final Failure LOST =
            ErrorCode.CONFLICT.failure("the transaction lost its locks to an older one, a time limit or a failover");
    private static final Failure OVERLAP =
            ErrorCode.BAD_REQUEST.failure("a transaction runs one part at a time, and begins once");
    private static final Failure OUT_OF_TIME =
            ErrorCode.CONFLICT.failure("the transaction held its locks past its time limit");
    private static final Failure PART_REFUSED =
            ErrorCode.CONFLICT.failure("another part of the transaction was refused");

    private final Map<LockingTransaction.Id, LockingTransaction> open = new LinkedHashMap<>();

    /** The transactions that wait for their clients. */
    final Set<LockingTransaction> idle = new HashSet<>();

    /** Finds or begins the transaction of a part that is about to run, or throws. */
    LockingTransaction of(Call part, LockTable locks, ExecutionContext tools, long nowNanos) {
        LockingTransaction known = part.transaction;
        if (known != null) {
            return known;
        }
        LockingTransaction.Id id = idOf(part);
        known = open.get(id);
        if (known == null && part.encoded.isLaterPart()) {
            throw LOST;
        } else if (known == null) {
            long age = part.session.ageHere(part.encoded.age(), TimeUnit.NANOSECONDS.toMicros(nowNanos));
            known = new LockingTransaction(part, locks, age, id, tools.newLockingWorkspace());
            open.put(id, known);
        } else if (known.call != null || !part.encoded.isLaterPart()) {
            known.abort(OVERLAP);
            throw OVERLAP;
        }
        idle.remove(known);
        known.call = part;
        part.transaction = known;
        return known;
    }

    private static LockingTransaction.Id idOf(Call part) {
        return new LockingTransaction.Id(
                part.session, Objects.requireNonNull(part.binding), part.encoded.transactionId());
    }

    /** Any failure ends a transaction, even the refusal of a part that never ran. */
    void onRefused(Call part) {
        LockingTransaction transaction = part.transaction == null ? open.get(idOf(part)) : null;
        if (transaction != null) {
            transaction.abort(PART_REFUSED);
        }
    }

    void forget(LockingTransaction transaction) {
        idle.remove(transaction);
        open.remove(transaction.id, transaction);
    }

    boolean isEmpty() {
        return open.isEmpty();
    }

    void expire(long nowNanos) {
        open.values().stream()
                .filter(transaction -> transaction.isOver(nowNanos))
                .toList()
                .forEach(transaction -> transaction.abort(OUT_OF_TIME));
    }
}

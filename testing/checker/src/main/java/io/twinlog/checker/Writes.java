package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Evidence;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Verdict;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Who wrote each element, and what the sight of an element says about a transaction that is in doubt. */
final class Writes {
    /** An append, and the number of its transaction. */
    record Origin(int transaction, Key key, int element) {}

    private final List<Transaction> transactions;
    private final Findings findings;
    private final Map<Integer, Origin> origins = new HashMap<>();
    private final Map<Key, List<Origin>> doubtfulAppends = new HashMap<>();
    private final Map<Key, Integer> doubtfulDeletes = new HashMap<>();
    /** The epoch that a transaction committed in, or zero while that is not known. */
    private final long[] epochs;
    /** The lowest epoch in which one of a transaction's elements was seen, or zero. */
    private final long[] firstSeenIn;

    Writes(List<Transaction> transactions, Findings findings) {
        this.transactions = transactions;
        this.findings = findings;
        epochs = new long[transactions.size()];
        firstSeenIn = new long[transactions.size()];
        for (int number = 0; number < transactions.size(); number++) {
            index(number);
        }
    }

    private void index(int number) {
        Call call = transactions.get(number).call();
        epochs[number] = call.verdict().observes() ? call.epoch() : 0;
        for (Operation operation : transactions.get(number).operations()) {
            if (operation instanceof Operation.Append(Key key, int element, var _)) {
                Origin origin = new Origin(number, key, element);
                if (origins.put(element, origin) != null) {
                    throw new IllegalArgumentException("the element " + element + " is appended twice");
                }
                if (call.verdict().inDoubt()) {
                    doubtfulAppends.computeIfAbsent(key, _ -> new ArrayList<>()).add(origin);
                }
            } else if (operation instanceof Operation.Delete delete
                    && call.verdict().inDoubt()) {
                doubtfulDeletes.merge(delete.key(), 1, Integer::sum);
            }
        }
    }

    /**
     * Checks that each element of a list could be there.
     *
     * @param epoch when it was seen, or zero if the answer did not say
     */
    boolean account(Key key, Elements list, long epoch, Evidence seenBy) {
        for (int i = 0; i < list.size(); i++) {
            Origin origin = origins.get(list.get(i));
            if (origin == null || !origin.key().equals(key)) {
                findings.add(Kind.INVENTED, "nobody appended " + list.get(i) + " to " + key, seenBy);
                return false;
            }
            Kind problem = problemWith(origin, epoch);
            if (problem != null) {
                String summary = origin.element() + " is in " + key + " in epoch " + epoch;
                findings.add(problem, summary, transactions.get(origin.transaction()), seenBy);
                return false;
            }
        }
        return true;
    }

    private @Nullable Kind problemWith(Origin origin, long epoch) {
        int writer = origin.transaction();
        Call call = transactions.get(writer).call();
        boolean onDisk = origin.key().space().survivesReset();
        boolean erased = call.verdict() == Verdict.ERASED;
        if (!(call.committed() || call.verdict().inDoubt()) || (erased && onDisk)) {
            return Kind.REFUSED_WRITE_VISIBLE;
        }
        if (epoch == 0) {
            return null;
        }
        firstSeenIn[writer] = firstSeenIn[writer] == 0 ? epoch : Math.min(firstSeenIn[writer], epoch);
        if (onDisk) {
            return null;
        }
        if (epochs[writer] == 0) {
            epochs[writer] = epoch;
        }
        boolean outlivedErasure = erased && call.epoch() != 0 && epoch >= call.epoch();
        return epochs[writer] != epoch || outlivedErasure ? Kind.ROW_FROM_OLDER_EPOCH : null;
    }

    /** A transaction that began in an epoch, and whose disk part was seen in that epoch, committed in it. */
    void inferEpochs() {
        TreeMap<Long, Long> firstAnswerByEpoch = new TreeMap<>();
        for (Transaction transaction : transactions) {
            if (transaction.call().verdict().observes()) {
                firstAnswerByEpoch.merge(
                        transaction.call().epoch(), transaction.call().end(), Math::min);
            }
        }
        for (int number = 0; number < epochs.length; number++) {
            if (epochs[number] == 0 && firstSeenIn[number] != 0) {
                long epochKnownAt = firstAnswerByEpoch.getOrDefault(firstSeenIn[number], Long.MAX_VALUE);
                if (epochKnownAt < transactions.get(number).call().start()) {
                    epochs[number] = firstSeenIn[number];
                }
            }
        }
    }

    /** The number of the transaction that appended an element that {@link #account} has passed. */
    int writerOf(int element) {
        Origin origin = origins.get(element);
        if (origin == null) {
            throw new IllegalStateException("nobody appended " + element);
        }
        return origin.transaction();
    }

    long epochOf(int transaction) {
        return epochs[transaction];
    }

    boolean wasSeen(int transaction) {
        return firstSeenIn[transaction] != 0;
    }

    List<Origin> doubtfulAppends(Key key) {
        return doubtfulAppends.getOrDefault(key, List.of());
    }

    int doubtfulDeletes(Key key) {
        return doubtfulDeletes.getOrDefault(key, 0);
    }

    /** Whether a committed transaction changed a row, and so has a version of its own. */
    static boolean changesRows(Transaction transaction) {
        return transaction.call().committed()
                && transaction.operations().stream()
                        .anyMatch(operation -> operation instanceof Operation.Append
                                || (operation instanceof Operation.Delete delete
                                        && !Objects.equals(Elements.ABSENT, delete.found())));
    }
}

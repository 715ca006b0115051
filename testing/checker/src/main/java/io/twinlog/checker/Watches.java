package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Watch;
import io.twinlog.checker.history.Watch.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A watch delivers each change in its span once, in order, and nothing else. */
final class Watches {
    private final List<Transaction> transactions;
    private final Writes writes;
    private final Findings findings;
    private final TreeMap<Stamp, Transaction> writers = new TreeMap<>();
    private final Set<Key> deletedAtUnknownVersion = new HashSet<>();

    Watches(List<Transaction> transactions, Writes writes, Findings findings) {
        this.transactions = transactions;
        this.writes = writes;
        this.findings = findings;
    }

    void check(List<Watch> watches) {
        if (watches.isEmpty()) {
            return;
        }
        for (Transaction transaction : transactions) {
            if (versionIsUnknown(transaction.call())) {
                for (Operation operation : transaction.operations()) {
                    if (operation instanceof Operation.Delete delete) {
                        deletedAtUnknownVersion.add(delete.key());
                    }
                }
            } else if (Writes.changesRows(transaction)) {
                writers.put(transaction.call().stamp(), transaction);
            }
        }
        for (Watch watch : watches) {
            checkDelivered(watch);
            checkComplete(watch);
        }
    }

    private static boolean versionIsUnknown(Call call) {
        return call.verdict().inDoubt() || (call.committed() && !call.stamp().exact());
    }

    private void checkDelivered(Watch watch) {
        Map<Key, Change> latest = new HashMap<>();
        Change previous = null;
        for (Change change : watch.changes()) {
            Change sameRow = latest.put(change.key(), change);
            if (change.stamp().compareTo(watch.after()) <= 0) {
                findings.add(Kind.WATCH, "a change is from before the start, " + watch.after(), change);
            } else if (previous != null && change.stamp().compareTo(previous.stamp()) < 0) {
                findings.add(Kind.WATCH, "changes are out of order", previous, change);
            } else if (sameRow != null && !sameRow.after().equals(change.before())) {
                findings.add(Kind.WATCH, "a change was skipped or repeated", sameRow, change);
            } else if (writes.account(change.key(), change.after(), 0, change) && !happened(change)) {
                findings.add(Kind.WATCH, "no transaction made this change at this version", change);
            }
            previous = change;
        }
    }

    /** A reset can move a disk commit to the end of its epoch even after it was answered. */
    private static Change moved(Change change) {
        return new Change(Stamp.epochOnly(change.stamp().epoch()), change.key(), change.before(), change.after());
    }

    private static boolean isMoved(Change change) {
        return !change.stamp().exact() && change.key().space().survivesReset();
    }

    private boolean happened(Change change) {
        if (isMoved(change)
                && writers.values().stream()
                        .flatMap(any -> changesOf(any).stream())
                        .map(Watches::moved)
                        .anyMatch(moved(change)::equals)) {
            return true;
        }
        Transaction writer = writers.get(change.stamp());
        if (writer != null) {
            return changesOf(writer).contains(change);
        }
        if (change.after().isEmpty()) {
            return deletedAtUnknownVersion.contains(change.key());
        }
        int element = change.after().last();
        return change.after().equals(change.before().plus(element))
                && versionIsUnknown(transactions.get(writes.writerOf(element)).call());
    }

    private void checkComplete(Watch watch) {
        if (watch.through().compareTo(watch.after()) <= 0) {
            return;
        }
        Set<Change> delivered = new HashSet<>(watch.changes());
        watch.changes().stream().filter(Watches::isMoved).map(Watches::moved).forEach(delivered::add);
        for (Transaction writer :
                writers.subMap(watch.after(), false, watch.through(), true).values()) {
            for (Change change : changesOf(writer)) {
                if (change.key().space() == watch.space()
                        && !delivered.contains(change)
                        && !delivered.contains(moved(change))) {
                    String span = "a watch from " + watch.after() + " through " + watch.through();
                    findings.add(Kind.WATCH, span + " skipped a change to " + change.key(), writer);
                }
            }
        }
    }

    private static List<Change> changesOf(Transaction writer) {
        List<Change> changes = new ArrayList<>();
        Stamp stamp = writer.call().stamp();
        for (Operation operation : writer.operations()) {
            if (operation instanceof Operation.Append(Key key, int element, Elements found) && found != null) {
                changes.add(new Change(stamp, key, found, found.plus(element)));
            } else if (operation instanceof Operation.Delete(Key key, Elements found)
                    && found != null
                    && !found.isEmpty()) {
                changes.add(new Change(stamp, key, found, Elements.ABSENT));
            }
        }
        return changes;
    }
}

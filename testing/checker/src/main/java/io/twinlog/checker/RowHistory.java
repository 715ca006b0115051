package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that was seen of one row. From its creation to its deletion, each list seen is a prefix of the longest. */
final class RowHistory {
    static final int NOBODY = -1;

    /** A transaction saw the first {@code size} elements. */
    record Sighting(int transaction, int size) {}

    /** A transaction looked for the row and did not get it. */
    record Miss(int transaction, Test test) {
        enum Test {
            KEY,
            RANGE,
            TAG_0,
            TAG_1;

            /** Whether this way of looking rightly passes over a row with this list. */
            boolean misses(Elements list) {
                return list.isEmpty() || (byTag() && Operation.tagOf(list.last()) != (this == TAG_0 ? 0 : 1));
            }

            boolean byTag() {
                return this == TAG_0 || this == TAG_1;
            }
        }
    }

    /** The row from one creation to the next deletion, known by its first element. */
    static final class Life {
        final List<Sighting> sightings = new ArrayList<>();
        Elements longest = Elements.ABSENT;
        int longestSeenBy = NOBODY;
        int deleter = NOBODY;
        /** The lowest exact version at which it was seen, which orders it among the row's other lives. */
        @Nullable
        Stamp anchor;
    }

    private final Key key;
    private final List<Transaction> transactions;
    private final Findings findings;
    private final Map<Integer, Life> lives = new LinkedHashMap<>(2);
    private final List<Miss> misses = new ArrayList<>();

    RowHistory(Key key, List<Transaction> transactions, Findings findings) {
        this.key = key;
        this.transactions = transactions;
        this.findings = findings;
    }

    Key key() {
        return key;
    }

    Collection<Life> lives() {
        return lives.values();
    }

    List<Miss> misses() {
        return misses;
    }

    void missed(int transaction, Miss.Test test) {
        misses.add(new Miss(transaction, test));
    }

    void saw(int transaction, Elements list) {
        if (fits(transaction, list)) {
            lifeOf(list).sightings.add(new Sighting(transaction, list.size()));
        }
    }

    void appended(int transaction, Elements result) {
        fits(transaction, result);
    }

    void deleted(int transaction, Elements found) {
        Life life = lifeOf(found);
        if (life.deleter != NOBODY) {
            findings.add(
                    Kind.LOST_WRITE,
                    key + " was deleted twice and created once",
                    transactions.get(life.deleter),
                    transactions.get(transaction));
        }
        life.deleter = transaction;
    }

    private Life lifeOf(Elements list) {
        return lives.computeIfAbsent(list.get(0), _ -> new Life());
    }

    private boolean fits(int transaction, Elements list) {
        Life life = lifeOf(list);
        if (!life.longest.startsWith(list)) {
            if (!list.startsWith(life.longest)) {
                findings.add(
                        Kind.LOST_WRITE,
                        key + " was both " + life.longest + " and " + list,
                        transactions.get(life.longestSeenBy),
                        transactions.get(transaction));
                return false;
            }
            life.longest = list;
            life.longestSeenBy = transaction;
        }
        Stamp stamp = transactions.get(transaction).call().stamp();
        if (stamp.exact() && (life.anchor == null || stamp.compareTo(life.anchor) < 0)) {
            life.anchor = stamp;
        }
        return true;
    }
}

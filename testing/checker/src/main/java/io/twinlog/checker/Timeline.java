package io.twinlog.checker;

import static io.twinlog.checker.RowHistory.NOBODY;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.Graph.Reason;
import io.twinlog.checker.RowHistory.Life;
import io.twinlog.checker.RowHistory.Miss;
import io.twinlog.checker.RowHistory.Sighting;
import io.twinlog.checker.history.Call;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The states that one row went through, in order, and the dependencies that follow from them. A write that is in doubt
 * and that nobody saw appears as a state with an anonymous writer, so that it can excuse what it might have caused.
 */
final class Timeline {
    /** What a write left: no row, a row that ends with an element, or a row with an ending that nobody saw. */
    private record State(int writer, Elements ending, boolean unseen) {
        static State absent(int writer) {
            return new State(writer, Elements.ABSENT, false);
        }

        boolean explains(Miss miss) {
            return unseen ? miss.test().byTag() : miss.test().misses(ending);
        }
    }

    private final RowHistory row;
    private final Key key;
    private final long epoch;
    private final List<Transaction> transactions;
    private final Writes writes;
    private final Graph graph;
    private final Findings findings;
    private final Set<Integer> seenElements = new HashSet<>();

    /** The epoch is zero for a disk row. */
    Timeline(
            RowHistory row, long epoch, List<Transaction> transactions, Writes writes, Graph graph, Findings findings) {
        this.row = row;
        this.key = row.key();
        this.epoch = epoch;
        this.transactions = transactions;
        this.writes = writes;
        this.graph = graph;
        this.findings = findings;
    }

    void addEdges() {
        if (!eachElementAppearsOnce() || !eachLifeCouldEnd()) {
            return;
        }
        boolean unseenDeletes = writes.doubtfulDeletes(key) > 0;
        List<Writes.Origin> unseenAppends = writes.doubtfulAppends(key).stream()
                .filter(append -> !seenElements.contains(append.element()))
                .toList();
        List<State> states = new ArrayList<>(List.of(State.absent(NOBODY)));
        List<Life> ordered = new ArrayList<>();
        for (Life life : row.lives()) {
            if (life.anchor != null || (life.deleter == NOBODY && !unseenDeletes)) {
                ordered.add(life);
            } else {
                // Nothing says when it was. It lay where the others show no row, so it excuses no miss.
                addLife(life, new ArrayList<>(List.of(State.absent(NOBODY))), false, true);
            }
        }
        ordered.sort(Comparator.comparing((Life life) -> life.deleter == NOBODY && !unseenDeletes)
                .thenComparing(life -> life.anchor == null ? Stamp.NONE : life.anchor));
        ordered.forEach(life -> addLife(life, states, !unseenAppends.isEmpty(), unseenDeletes));
        if (!unseenDeletes) {
            placeLast(unseenAppends, states);
        }
        row.misses().forEach(miss -> place(miss, states));
    }

    private boolean eachElementAppearsOnce() {
        for (Life life : row.lives()) {
            for (int i = 0; i < life.longest.size(); i++) {
                int element = life.longest.get(i);
                if (!seenElements.add(element)) {
                    findings.add(
                            Kind.DOUBLED_EFFECT,
                            element + " was appended to " + key + " twice",
                            transactions.get(writes.writerOf(element)),
                            transactions.get(life.longestSeenBy));
                    return false;
                }
            }
        }
        return true;
    }

    private boolean eachLifeCouldEnd() {
        List<Transaction> neverDeleted = row.lives().stream()
                .filter(life -> life.deleter == NOBODY)
                .map(life -> transactions.get(life.longestSeenBy))
                .limit(writes.doubtfulDeletes(key) + 2L)
                .toList();
        boolean couldEnd = neverDeleted.size() <= writes.doubtfulDeletes(key) + 1;
        if (!couldEnd) {
            findings.add(Kind.LOST_WRITE, key + " began again from nothing, with no delete between", neverDeleted);
        }
        return couldEnd;
    }

    private void addLife(Life life, List<State> states, boolean unseenAppends, boolean unseenDeletes) {
        int before = states.size() - 1;
        for (int i = 0; i < life.longest.size(); i++) {
            int element = life.longest.get(i);
            push(states, new State(writes.writerOf(element), Elements.of(element), false));
        }
        if (life.deleter != NOBODY) {
            push(states, State.absent(life.deleter));
        } else {
            if (unseenAppends) {
                push(states, new State(graph.addAnonymous(), Elements.ABSENT, true));
            }
            if (unseenDeletes) {
                push(states, State.absent(graph.addAnonymous()));
            }
        }
        for (Sighting sighting : life.sightings) {
            int state = before + sighting.size();
            between(sighting.transaction(), states, state, state, Reason.READ_BEFORE);
        }
    }

    /** A transaction whose other writes were seen did commit, so its append comes after all that was seen here. */
    private void placeLast(List<Writes.Origin> unseenAppends, List<State> states) {
        for (Writes.Origin append : unseenAppends) {
            int writer = append.transaction();
            if (writes.wasSeen(writer) && (epoch == 0 || writes.epochOf(writer) == epoch)) {
                if (!states.getLast().unseen()) {
                    push(states, new State(graph.addAnonymous(), Elements.ABSENT, true));
                }
                graph.add(states.getLast().writer(), writer, Reason.OVERWRITTEN, key);
            }
        }
    }

    private void push(List<State> states, State state) {
        if (states.getLast().writer() != NOBODY) {
            graph.add(states.getLast().writer(), state.writer(), Reason.OVERWRITTEN, key);
        }
        states.add(state);
    }

    /** The reader saw one of the states from the first to the last. */
    private void between(int reader, List<State> states, int first, int last, Reason earlier) {
        if (states.get(first).writer() != NOBODY) {
            graph.add(states.get(first).writer(), reader, Reason.SEEN, key);
        }
        if (last + 1 < states.size()) {
            graph.add(reader, states.get(last + 1).writer(), earlier, key);
        }
    }

    /** A miss does not say which state it saw, so versions and real time narrow the choice. */
    private void place(Miss miss, List<State> states) {
        int reader = miss.transaction();
        int earliest = 0;
        int latest = states.size() - 1;
        for (int i = 1; i < states.size(); i++) {
            int writer = states.get(i).writer();
            if (writer == reader || (graph.isTransaction(writer) && surelyAfter(writer, reader))) {
                latest = Math.min(latest, i - 1);
            } else if (graph.isTransaction(writer) && surelyBefore(writer, reader)) {
                earliest = i;
            }
        }
        int first = earliest;
        int last = latest;
        while (first <= last && !states.get(first).explains(miss)) {
            first++;
        }
        while (first <= last && !states.get(last).explains(miss)) {
            last--;
        }
        boolean scan = miss.test() != Miss.Test.KEY;
        if (first <= last) {
            between(reader, states, first, last, scan ? Reason.SCANNED_BEFORE : Reason.READ_BEFORE);
        } else if (earliest <= latest) {
            findings.add(
                    scan ? Kind.PHANTOM : Kind.LOST_WRITE,
                    key + " was written, and then not found",
                    transactions.get(states.get(earliest).writer()),
                    transactions.get(reader));
        }
        // Otherwise the writers themselves are out of order, which is a cycle.
    }

    private boolean surelyBefore(int writer, int reader) {
        Call write = transactions.get(writer).call();
        Transaction read = transactions.get(reader);
        if (!write.committed()) {
            return false;
        }
        if (write.stamp().exact() && read.call().stamp().exact()) {
            return write.stamp().compareTo(read.call().stamp()) <= 0;
        }
        return write.epoch() < read.call().epoch()
                || (read.style() != Transaction.Style.STALE_READ
                        && write.end() < read.call().start());
    }

    private boolean surelyAfter(int writer, int reader) {
        Call write = transactions.get(writer).call();
        Call read = transactions.get(reader).call();
        if (write.committed() && write.stamp().exact() && read.stamp().exact()) {
            return write.stamp().compareTo(read.stamp()) > 0;
        }
        return read.end() < write.start() || (write.committed() && write.epoch() > read.epoch());
    }
}

package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.RowHistory.Miss;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Transaction;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Sorts what each transaction saw and did by row. A memory row is a new row in each epoch. */
final class Rows {
    private record RowInEpoch(Key key, long epoch) {}

    private final List<Transaction> transactions;
    private final Writes writes;
    private final Findings findings;
    private final Map<RowInEpoch, RowHistory> rows = new LinkedHashMap<>();

    Rows(List<Transaction> transactions, Writes writes, Findings findings) {
        this.transactions = transactions;
        this.writes = writes;
        this.findings = findings;
        for (int number = 0; number < transactions.size(); number++) {
            Steps steps = new Steps(number);
            transactions.get(number).operations().forEach(steps::take);
        }
        writes.inferEpochs();
    }

    void addDependencies(Graph graph) {
        rows.forEach((id, row) -> new Timeline(row, id.epoch(), transactions, writes, graph, findings).addEdges());
    }

    /** The steps of one transaction, in order. Once it has written a row, it must see its own write. */
    private final class Steps {
        private final int number;
        private final Transaction transaction;
        private final Map<Key, Elements> written = new HashMap<>(4);

        Steps(int number) {
            this.number = number;
            this.transaction = transactions.get(number);
        }

        void take(Operation operation) {
            switch (operation) {
                case Operation.Read(Key key, Elements found) -> saw(key, found, Miss.Test.KEY);
                case Operation.Append(Key key, int element, Elements found) -> append(key, element, found);
                case Operation.Delete(Key key, Elements found) -> delete(key, found);
                case Operation.Range(Space space, int bucket, int from, int to, var found) ->
                    scanned(space, bucket, from, to, found, Miss.Test.RANGE);
                case Operation.Tagged(Space space, int bucket, int slots, int tag, var found) ->
                    scanned(space, bucket, 0, slots, found, tag == 0 ? Miss.Test.TAG_0 : Miss.Test.TAG_1);
            }
        }

        private void append(Key key, int element, @Nullable Elements found) {
            if (found == null) {
                requireUncommitted();
                return;
            }
            boolean sound = found.isEmpty() || saw(key, found, Miss.Test.KEY);
            write(key, found.plus(element));
            if (sound && transaction.call().committed()) {
                row(key).appended(number, found.plus(element));
            }
        }

        private void delete(Key key, @Nullable Elements found) {
            if (found == null) {
                requireUncommitted();
                return;
            }
            boolean sound = saw(key, found, Miss.Test.KEY);
            write(key, Elements.ABSENT);
            if (sound && !found.isEmpty() && transaction.call().committed()) {
                row(key).deleted(number, found);
            }
        }

        private void requireUncommitted() {
            if (transaction.call().committed()) {
                throw new IllegalArgumentException("a committed write must record the old row: " + transaction);
            }
        }

        private void write(Key key, Elements list) {
            if (written.put(key, list) != null) {
                throw new IllegalArgumentException("a transaction writes " + key + " twice: " + transaction);
            }
        }

        private void scanned(Space space, int bucket, int from, int to, Map<Integer, Elements> found, Miss.Test test) {
            int accepted = 0;
            for (int slot = from; slot < to; slot++) {
                Elements list = found.getOrDefault(slot, Elements.ABSENT);
                accepted += test.misses(list) ? 0 : 1;
                saw(new Key(space, bucket, slot), list, test);
            }
            if (accepted != found.size()) {
                findings.add(Kind.INCONSISTENT_ANSWER, "a scan returned a row that it did not ask for", transaction);
            }
        }

        /** Returns false if the list cannot be part of any history. */
        private boolean saw(Key key, Elements found, Miss.Test test) {
            boolean observes = transaction.call().verdict().observes();
            Elements own = written.get(key);
            if (own != null) {
                if (observes && !found.equals(test.misses(own) ? Elements.ABSENT : own)) {
                    findings.add(Kind.INCONSISTENT_ANSWER, "it does not see its own write to " + key, transaction);
                }
                return true;
            }
            if (!writes.account(key, found, observes ? transaction.call().epoch() : 0, transaction)) {
                return false;
            }
            if (observes && found.isEmpty()) {
                row(key).missed(number, test);
            } else if (observes) {
                row(key).saw(number, found);
            }
            return true;
        }

        private RowHistory row(Key key) {
            long epoch = key.space().survivesReset() ? 0 : transaction.call().epoch();
            return rows.computeIfAbsent(new RowInEpoch(key, epoch), _ -> new RowHistory(key, transactions, findings));
        }
    }
}

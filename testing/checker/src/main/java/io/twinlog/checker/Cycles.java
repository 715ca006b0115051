package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.CycleSearch.Hop;
import io.twinlog.checker.Graph.Reason;
import io.twinlog.checker.history.Evidence;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names the worst kind of cycle in the graph, and tells it step by step. */
final class Cycles {
    private record Link(
            Transaction transaction,
            Reason reason,
            @Nullable Key key) implements Evidence {
        @Override
        public String toString() {
            return transaction + "\n        " + (key == null ? "" : "(" + key + ") ") + reason.phrase;
        }

        boolean onDisk() {
            return key != null && key.space().survivesReset();
        }
    }

    private Cycles() {}

    static void report(Graph graph, List<Transaction> transactions, Findings findings) {
        List<Hop> cycle = new CycleSearch(graph, Reason.VERSION).smallest();
        // A cycle that needs fewer assumptions is the graver finding.
        for (Reason weakest : List.of(Reason.REAL_TIME, Reason.SCANNED_BEFORE)) {
            List<Hop> plainer = cycle.isEmpty() ? cycle : new CycleSearch(graph, weakest).smallest();
            cycle = plainer.isEmpty() ? cycle : plainer;
        }
        List<Link> links = cycle.stream()
                .filter(hop -> graph.isTransaction(hop.from()))
                .map(hop -> new Link(transactions.get(hop.from()), graph.reason(hop.edge()), graph.key(hop.edge())))
                .toList();
        if (!links.isEmpty()) {
            findings.add(
                    kindOf(links), "each of these must come before the next, and the last before the first", links);
        }
    }

    private static Kind kindOf(List<Link> links) {
        List<Reason> reasons = links.stream().map(Link::reason).toList();
        if (reasons.contains(Reason.VERSION)) {
            return Kind.VERSION_ORDER;
        } else if (reasons.contains(Reason.REAL_TIME)) {
            return Kind.REAL_TIME_ORDER;
        } else if (links.size() == 2
                && reasons.contains(Reason.SEEN)
                && links.getFirst().onDisk() != links.getLast().onDisk()) {
            return Kind.HALF_APPLIED;
        }
        return reasons.contains(Reason.SCANNED_BEFORE) ? Kind.PHANTOM : Kind.NOT_SERIALIZABLE;
    }
}

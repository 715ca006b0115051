package io.twinlog.checker;

import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Transaction;
import java.util.List;

/** Judges a history by what clients saw. It knows nothing of how the store works. */
public final class Checker {
    private Checker() {}

    public static Report check(History history) {
        List<Transaction> transactions = history.transactions();
        Findings findings = new Findings();
        Graph graph = new Graph(transactions.size());

        Writes writes = new Writes(transactions, findings);
        new Rows(transactions, writes, findings).addDependencies(graph);
        Orders.addRealTime(transactions, graph);
        Orders.addVersions(transactions, writes, graph, findings);
        Cycles.report(graph, transactions, findings);

        Fences.check(transactions, findings);
        new Watches(transactions, writes, findings).check(history.watches());
        new Leases(history.leaseEvents(), findings).check();
        Resets.check(transactions, history.seatings(), history.downtimes(), findings);

        long operations = transactions.stream()
                .mapToLong(transaction -> transaction.operations().size())
                .sum();
        return findings.report(transactions.size(), operations);
    }
}

package io.twinlog.checker;

import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Transaction;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the writes to a disk row rise in the order of the writes, so they can serve as fencing tokens. Unlike
 * the order of all versions, this holds for those that a reset put at the end of their epoch too.
 */
final class Fences {
    private Fences() {}

    static void check(List<Transaction> transactions, Findings findings) {
        List<Transaction> committed = transactions.stream()
                .filter(transaction -> transaction.call().committed()
                        && transaction.call().stamp().hasPosition())
                .toList();
        Map<Integer, Transaction> appenders = new HashMap<>();
        for (Transaction transaction : committed) {
            for (Operation operation : transaction.operations()) {
                if (operation instanceof Operation.Append append) {
                    appenders.put(append.element(), transaction);
                }
            }
        }
        for (Transaction later : committed) {
            for (Operation operation : later.operations()) {
                if (operation instanceof Operation.Append append) {
                    check(later, append.key(), append.found(), appenders, findings);
                } else if (operation instanceof Operation.Delete delete) {
                    check(later, delete.key(), delete.found(), appenders, findings);
                }
            }
        }
    }

    private static void check(
            Transaction later,
            Key key,
            @Nullable Elements found,
            Map<Integer, Transaction> appenders,
            Findings findings) {
        for (int i = 0; found != null && key.space().survivesReset() && i < found.size(); i++) {
            Transaction earlier = appenders.get(found.get(i));
            // Two exact versions in the wrong order are reported as a cycle.
            if (earlier != null
                    && !earlier.call().stamp().exact()
                    && earlier.call().stamp().compareTo(later.call().stamp()) > 0) {
                findings.add(Anomaly.Kind.VERSION_ORDER, "a write to " + key + " outranks a later one", earlier, later);
            }
        }
    }
}

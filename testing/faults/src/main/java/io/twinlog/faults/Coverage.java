package io.twinlog.faults;

import io.twinlog.checker.history.History;
import io.twinlog.checker.history.LeaseEvent;
import io.twinlog.checker.history.Space;
import java.util.ArrayList;
import java.util.List;

/** Finds the checks that would pass only because a history gives them nothing to judge. */
final class Coverage {
    private Coverage() {}

    static List<String> gaps(History history, long commits) {
        List<String> gaps = new ArrayList<>();
        if (commits == 0) {
            gaps.add("no recorded transaction committed");
        }
        for (Space space : Space.values()) {
            if (history.watches().stream()
                    .noneMatch(
                            watch -> watch.space() == space && !watch.changes().isEmpty())) {
                gaps.add("no watch delivered a change of the table " + space);
            }
        }
        if (history.leaseEvents().stream().noneMatch(Coverage::wroteUnderALease)) {
            gaps.add("no row was written under a lease");
        }
        return gaps;
    }

    private static boolean wroteUnderALease(LeaseEvent event) {
        return event instanceof LeaseEvent.Put put
                && put.lease() != LeaseEvent.NO_LEASE
                && put.call().committed();
    }
}

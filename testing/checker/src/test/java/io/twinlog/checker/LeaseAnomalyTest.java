package io.twinlog.checker;

import static io.twinlog.checker.history.LeaseEvent.NO_LEASE;
import static io.twinlog.checker.history.Verdict.COMMITTED;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.LeaseEvent;
import io.twinlog.checker.history.Verdict;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LeaseAnomalyTest extends Script {
    private static final int LEASE = 1;
    private static final long TTL = 1_000;

    @BeforeEach
    void oneLeasedRowAndOneTakenOver() {
        history.add(new LeaseEvent.Grant(call(COMMITTED, "1.1"), LEASE, TTL));
        history.add(new LeaseEvent.Put(call(COMMITTED, "1.2"), 0, 10, LEASE));
        history.add(new LeaseEvent.Put(call(COMMITTED, "1.3"), 1, 11, LEASE));
        history.add(new LeaseEvent.Put(call(COMMITTED, "1.4"), 1, 12, NO_LEASE));
    }

    private void listed(Map<Integer, Integer> rows, boolean settled) {
        history.add(new LeaseEvent.Listing(call(COMMITTED, "1.9"), rows, settled));
    }

    @Test
    void exactlyItsRowsGo() {
        now += TTL;
        listed(Map.of(1, 12), true);
        passes();
    }

    @Test
    void cleanUpTakesARowThatWasTakenOver() {
        now += TTL;
        listed(Map.of(), false);
        shows(Kind.WRONG_LEASED_ROWS, 2);
    }

    @Test
    void rowOutlivesItsLease() {
        now += TTL;
        listed(Map.of(0, 10, 1, 12), true);
        shows(Kind.WRONG_LEASED_ROWS, 2);
    }

    @Test
    void rowGoesWhileTheLeaseIsRenewed() {
        now += TTL / 2;
        history.add(new LeaseEvent.Renew(call(COMMITTED, "1.4"), LEASE));
        now += TTL / 2;
        listed(Map.of(1, 12), false);
        shows(Kind.LEASE_ENDED_EARLY, 3);
    }

    @Test
    void renewalIsRefusedEarly() {
        history.add(new LeaseEvent.Renew(call(Verdict.CONDITION_FAILED, "1"), LEASE));
        shows(Kind.LEASE_ENDED_EARLY, 3);
    }

    @Test
    void writeAfterTheEnd() {
        overlapFromHere();
        history.add(new LeaseEvent.End(call(COMMITTED, "1.5"), LEASE));
        passes();
        history.add(new LeaseEvent.Put(call(COMMITTED, "1.6"), 2, 13, LEASE));
        shows(Kind.WRITE_UNDER_ENDED_LEASE, 2);
    }

    @Test
    void writeInTheNextEpoch() {
        history.add(new LeaseEvent.Put(call(COMMITTED, "2.1"), 2, 13, LEASE));
        shows(Kind.WRITE_UNDER_ENDED_LEASE, 2);
    }
}

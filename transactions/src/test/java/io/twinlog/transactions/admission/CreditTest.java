package io.twinlog.transactions.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A client that always has calls to send, and a worker that takes them 32 at a time. */
class CreditTest {
    private static final long MILLI = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long NANOS_PER_CALL = 10_000;
    private static final int TURN = 32;

    private final Credit credit = new Credit(0);
    private long now;
    private long granted = credit.grant();
    private long taken;

    /** In each round the worker first reads all its sockets, and then takes what the client had sent. */
    private long callsInLastRound(long readingNanos, int timeoutMs) {
        long calls = 0;
        for (int round = 0; round < 30; round++) {
            calls = granted - taken;
            long arrived = now;
            now += readingNanos;
            for (long left = calls; left > 0; ) {
                for (int call = 0; call < TURN && left > 0; call++, left--, taken++) {
                    credit.onTaken(timeoutMs);
                    now += NANOS_PER_CALL;
                }
                granted = credit.endTurn(now - arrived, left == 0, now) ? credit.grant() : granted;
            }
        }
        return calls;
    }

    @Test
    void slowPassesLeaveAPatientClientAboutATenthOfASecondOfWork() {
        assertThat(callsInLastRound(250 * MILLI, 30_000) * NANOS_PER_CALL).isBetween(50 * MILLI, 400 * MILLI);
    }

    @Test
    void theyLeaveLittleToOneWhoseCallsComeNearTheirDeadlines() {
        assertThat(callsInLastRound(250 * MILLI, 500)).isLessThan(TURN);
    }
}

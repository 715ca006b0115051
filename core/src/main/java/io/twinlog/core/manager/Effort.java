package io.twinlog.core.manager;

import io.twinlog.core.transactions.Workspace;

/**
 * Shares out the loop. A run cannot be interrupted, and a call of twenty bytes can start one of many milliseconds; so
 * once a turn's runs have done enough, the rest wait for a later pass. Work is counted, not timed, so that a pause of
 * the process changes nothing and the simulator sees the same turns.
 */
public final class Effort {
    /** In rows read, as {@link Workspace#work} counts. */
    private static final long TURN = 64_000;

    private static final long EACH_RUN = 20;

    private static final long LONG_RUN = 1_000;

    private long spent;
    private long spentOnLongRuns;

    /** For one connection's requests. A pass has many such turns, and their long runs together may take only two. */
    public void beginConnectionTurn() {
        spent = spentOnLongRuns >= 2 * TURN ? TURN : 0;
    }

    /** For the runs that have waited, at the end of each pass. */
    public void beginOwnTurn() {
        spent = 0;
        spentOnLongRuns = 0;
    }

    public void countRun(Workspace workspace) {
        long work = EACH_RUN + workspace.work();
        spent += work;
        spentOnLongRuns += work >= LONG_RUN ? work : 0;
    }

    public boolean isTurnOver() {
        return spent >= TURN;
    }
}

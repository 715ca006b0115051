package io.twinlog.server.manager;

import io.twinlog.server.transactions.Workspace;

/**
 * Shares out the loop. A run cannot be interrupted, and a call of twenty bytes can start one of many milliseconds; so
 * once a turn's runs have done enough, the rest wait for a later pass. Work is counted, not timed, so that a pause of
 * the process changes nothing and the simulator sees the same turns.
 */
public final class Effort {
    /** In rows read, as {@link Workspace#work} counts. */
    private static final long TURN = 64_000;

    private static final long EACH_RUN = 20;

    private long spent;

    /** A turn is one connection's requests in a pass, or the engine's own part of the pass. */
    public void beginTurn() {
        spent = 0;
    }

    public void countRun(Workspace workspace) {
        spent += EACH_RUN + workspace.work();
    }

    public boolean isTurnOver() {
        return spent >= TURN;
    }
}

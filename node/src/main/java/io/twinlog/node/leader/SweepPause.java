package io.twinlog.node.leader;

import java.util.concurrent.TimeUnit;

/** How long the workers have to themselves after a step of the {@link LeaseSweeper}, which stops them all. */
final class SweepPause {
    /** This much for each transaction since the step before, so an idle cluster hardly pauses. */
    private static final long PER_COMMIT_NANOS = TimeUnit.MICROSECONDS.toNanos(3);

    private static final long LONGEST_CALM_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** Reads make no commits, so a pause is also at least this part of its step. */
    private static final int STEP_PER_SHORTEST = 3;

    /** While calls queue, a pause lasts this many steps. See journal/where-the-time-goes.md. */
    private static final int STEPS_WHILE_CALLS_QUEUE = 15;

    /** A step that met a stall of the machine must not put off the next for long. */
    private static final long LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private SweepPause() {}

    /**
     * Commits show how busy the workers are only while they keep up. Those that are slow to wake commit little in a short
     * pause, which would make the next one shorter still. And the calls that queue after a broker's death are mostly its
     * devices, whose return replaces the rows that the sweep would delete.
     *
     * @param stepNanos with the wait for the workers to stop
     */
    static long after(long stepNanos, long commits, boolean callsQueue) {
        return callsQueue
                ? Math.clamp(STEPS_WHILE_CALLS_QUEUE * stepNanos, LONGEST_CALM_NANOS, LONGEST_NANOS)
                : Math.min(LONGEST_CALM_NANOS, Math.max(commits * PER_COMMIT_NANOS, stepNanos / STEP_PER_SHORTEST));
    }
}

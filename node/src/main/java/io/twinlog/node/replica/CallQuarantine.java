package io.twinlog.node.replica;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.Logs;
import io.twinlog.node.sessions.WorkerGroup;
import java.util.concurrent.TimeUnit;

/**
 * The time from a lock manager's death until a node is first spare again. A call that it left unanswered may be what
 * ended it, and would now take the majority. So the heavy ones wait.
 */
final class CallQuarantine {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With fewer, no node is ever spare. */
    private static final int FEWEST_SEATS = 3;

    private final WorkerGroup workerGroup;
    private final Logs logs;
    private boolean lasts;
    private long reviewAtNanos;

    CallQuarantine(WorkerGroup workerGroup, Logs logs) {
        this.workerGroup = workerGroup;
        this.logs = logs;
    }

    /** @param registeredAt the registration's index in the disk log */
    void begin(long registeredAt, long nowNanos) {
        workerGroup.suspectCallsBefore(registeredAt);
        lasts = true;
        reviewAtNanos = nowNanos;
        poll(nowNanos);
    }

    /** Runs in each pass of a lock manager. */
    void poll(long nowNanos) {
        if (lasts && nowNanos >= reviewAtNanos) {
            reviewAtNanos = nowNanos + REVIEW_NANOS;
            ClusterStatus status = logs.status();
            if (logs.wasHandedTheLead() || status.mayLoseOne() || status.seats().size() < FEWEST_SEATS) {
                lasts = false;
                workerGroup.suspectCallsBefore(0);
            }
        }
    }
}

package io.twinlog.core.manager;

import io.twinlog.core.port.ClientConnection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The runs that wait only for the loop. Those that a lock or the disk has woken go first. Then each connection in turn
 * gets one of those that were deferred, unless it is not taking its replies.
 */
public final class RunQueue {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private final Effort effort;
    private final BooleanSupplier roomForResults;
    private final Deque<Runnable> woken = new ArrayDeque<>();
    private final LinkedHashMap<ClientConnection, Deque<Runnable>> deferred = new LinkedHashMap<>();

    public RunQueue(Effort effort, BooleanSupplier roomForResults) {
        this.effort = effort;
        this.roomForResults = roomForResults;
    }

    public void wake(Runnable run) {
        woken.add(run);
    }

    public void defer(ClientConnection connection, Runnable run) {
        deferred.computeIfAbsent(connection, _ -> new ArrayDeque<>()).add(run);
    }

    public boolean hasWoken() {
        return !woken.isEmpty();
    }

    /** The nanoseconds until {@link #runSome} may have something to do. */
    public long waitNanos() {
        if (hasWoken()) {
            return 0;
        } else if (deferred.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return roomForResults.getAsBoolean() && !deferred.keySet().stream().allMatch(ClientConnection::congested)
                ? 0
                : RETRY_NANOS;
    }

    /** Runs as many as fit into this turn. */
    public void runSome() {
        while (hasWoken() && !effort.isTurnOver()) {
            woken.removeFirst().run();
        }
        int passedOver = 0;
        while (passedOver < deferred.size() && !effort.isTurnOver() && roomForResults.getAsBoolean()) {
            Map.Entry<ClientConnection, Deque<Runnable>> next = deferred.pollFirstEntry();
            Runnable run = next.getKey().congested() ? null : next.getValue().removeFirst();
            if (!next.getValue().isEmpty()) {
                deferred.put(next.getKey(), next.getValue());
            }
            passedOver = run == null ? passedOver + 1 : 0;
            if (run != null) {
                run.run();
            }
        }
    }
}

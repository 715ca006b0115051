package io.twinlog.core.manager;

import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.Clock;
import io.twinlog.core.transactions.Workspace;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Lets a connection that has made only short runs lately pass those that wait in a {@link RunQueue}. Taking turns is not
 * enough for it: one round of a hundred long runs takes seconds.
 */
public final class ExpressLane {
    /** In rows read, as {@link Workspace#work} counts. */
    private static final long SHORT_RUN = 200;
    /** So many short runs are under half a turn of the loop, so the others are never starved. */
    private static final int PLACES = 128;

    private static final long BARRED_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final RunQueue queue;
    private final Clock clock;
    /** The earliest first. */
    private final SequencedMap<ClientConnection, Long> barredUntil = new LinkedHashMap<>();

    private int placesTaken;

    public ExpressLane(RunQueue queue, Clock clock) {
        this.queue = queue;
        this.clock = clock;
    }

    public static boolean isLong(Workspace lastRun) {
        return lastRun.work() > SHORT_RUN;
    }

    /** For a connection that has made a long run. */
    public void bar(ClientConnection connection) {
        forgetOld();
        barredUntil.putLast(connection, clock.nowNanos() + BARRED_NANOS);
    }

    public boolean admits(ClientConnection connection) {
        forgetOld();
        return !barredUntil.containsKey(connection) && !connection.congested();
    }

    private void forgetOld() {
        while (!barredUntil.isEmpty() && barredUntil.firstEntry().getValue() <= clock.nowNanos()) {
            barredUntil.pollFirstEntry();
        }
    }

    /** As {@link RunQueue#defer}. A run in the lane goes even while there is no room for large results. */
    public void defer(ClientConnection connection, Runnable run) {
        if (placesTaken >= PLACES || !admits(connection)) {
            queue.defer(connection, run);
            return;
        }
        placesTaken++;
        queue.wake(() -> {
            placesTaken--;
            if (admits(connection)) {
                run.run();
            } else {
                queue.defer(connection, run);
            }
        });
    }
}

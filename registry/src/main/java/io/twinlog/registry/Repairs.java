package io.twinlog.registry;

import io.twinlog.client.ClientThreads;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The connections whose rows must be put back, or whose release must be repeated. After a reset that is all of them, so they
 * go a window at a time. One that fails keeps its place for a pause, which slows the rest while the trouble lasts.
 */
final class Repairs {
    /** Enough to keep the lock manager busy, and few enough that new admissions do not queue for long behind them. */
    private static final int WINDOW = 2048;

    private final ClientThreads threads;
    private final Queue<Registration> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean woken = new AtomicBoolean();
    // These belong to the event thread.
    private int inFlight;
    private int failedInARow;

    Repairs(ClientThreads threads) {
        this.threads = threads;
    }

    /** Any thread may call this. */
    void add(Registration registration) {
        waiting.add(registration);
        if (!woken.getAndSet(true)) {
            threads.execute(() -> {
                woken.set(false);
                fill();
            });
        }
    }

    private void fill() {
        while (inFlight < WINDOW && !waiting.isEmpty()) {
            if (waiting.remove().repair()) {
                inFlight++;
            }
        }
    }

    void onSettled() {
        failedInARow = 0;
        leave();
    }

    void onFailed(Registration registration) {
        threads.backOff(failedInARow, () -> {
            waiting.add(registration);
            leave();
        });
        failedInARow = Math.min(failedInARow + 1, WINDOW);
    }

    private void leave() {
        inFlight--;
        fill();
    }
}

package io.twinlog.core.port;

/**
 * The threads that drive a node: its loop, and one for each worker. Several may be the same thread. A task is never run
 * before the call that hands it over has returned, tasks for one thread run in order, and a poll follows them.
 */
public interface Threads {
    int MOST_WORKERS = 16;

    /** From 1 to {@link #MOST_WORKERS}. */
    int workers();

    void onLoop(Runnable task);

    void onWorker(int worker, Runnable task);

    /** Runs a share of the loop's work beside it, on a thread that is not the loop's. There is one for each worker. */
    default void help(int helper, Runnable task) {
        onWorker(helper, task);
    }

    /** Has the loop polled soon. */
    default void wakeLoop() {
        onLoop(() -> {});
    }

    default void wakeWorker(int worker) {
        onWorker(worker, () -> {});
    }

    /** On the loop. The tasks that this work hands to workers may be held back until its end, and then go together. */
    default void gatheringWakeUps(Runnable work) {
        work.run();
    }

    /**
     * Called again and again by the loop while workers finish their batches.
     *
     * @param times how often it has been called in this wait
     */
    void awaitWorkers(int times);
}

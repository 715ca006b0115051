package io.twinlog.ports;

/**
 * The threads that drive a node: its loop, and one for each worker. Several may be the same thread. A task is never run
 * before the call that hands it over has returned, tasks for one thread run in order, and a poll follows them.
 */
public interface Threads {
    int MOST_WORKERS = 16;

    /** The number of workers, from 1 to {@link #MOST_WORKERS}. */
    int workers();

    void onLoop(Runnable task);

    void onWorker(int worker, Runnable task);

    /** Work that can be done a little at a time, so that a simulation can interleave it. */
    interface Job {
        /** Returns whether there is more. */
        boolean run(int mostSteps);
    }

    /** How many threads beside the loop's can {@link #help} it. They are at most as many as the workers. */
    default int helpers() {
        return 0;
    }

    /** Runs a job to its end, on a thread that is not the loop's. */
    default void help(int helper, Job job) {
        onWorker(helper, () -> job.run(Integer.MAX_VALUE));
    }

    /** For the copies that this node gives. */
    default Pace newCopyPace() {
        return Pace.UNLIMITED;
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
     * Called again and again by the loop while workers finish their batches, or helpers their jobs.
     *
     * @param times how often it has been called in this wait
     */
    void awaitWorkers(int times);
}

package io.twinlog.workload;

/** The workload's clock and its one thread, real or simulated. Any thread may call either method. */
public interface Scheduler {
    long nanoTime();

    /** Runs the task later, never before returning. Tasks with no delay run in the order given. */
    void schedule(long delayNanos, Runnable task);
}

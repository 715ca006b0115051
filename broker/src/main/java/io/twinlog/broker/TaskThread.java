package io.twinlog.broker;

import io.twinlog.client.port.Driver;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks in order on one thread, which may have other work. A burst of them is one task of that thread. */
final class TaskThread implements Executor {
    /** Then the thread's other work gets its turn. */
    private static final int MOST_IN_A_TURN = 1024;

    private final Executor thread;
    private final Driver driver;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTurnDue = new AtomicBoolean();
    private volatile boolean isStopped;

    TaskThread(Executor thread, Driver driver) {
        this.driver = driver;
        this.thread = thread;
    }

    @Override
    public void execute(Runnable task) {
        if (!isStopped) {
            tasks.add(task);
            askForATurn();
        }
    }

    void after(Duration pause, Runnable task) {
        driver.execute(() -> driver.scheduleBeyondClose(pause.toNanos(), () -> execute(task)));
    }

    /** Runs the task after a random pause, of between half of this one and all of it. */
    void afterUpTo(Duration longest, Runnable task) {
        after(longest.minusNanos(Math.floorMod(driver.randomLong(), longest.toNanos() / 2)), task);
    }

    long nanoTime() {
        return driver.nanoTime();
    }

    void stop() {
        isStopped = true;
    }

    private void askForATurn() {
        if (!isTurnDue.get() && !isTurnDue.getAndSet(true)) {
            try {
                thread.execute(this::takeTurn);
            } catch (RejectedExecutionException threadHasEnded) {
                stop();
            } catch (RuntimeException | Error noThreadForNow) {
                isTurnDue.set(false);
                after(Duration.ofSeconds(1), () -> {});
            }
        }
    }

    private void takeTurn() {
        try {
            for (int done = 0; done < MOST_IN_A_TURN && !tasks.isEmpty() && !isStopped; done++) {
                Callbacks.run(tasks.remove());
            }
        } finally {
            // Even the logging can fail, on a full heap.
            isTurnDue.set(false);
            if (!tasks.isEmpty()) {
                askForATurn();
            }
        }
    }
}

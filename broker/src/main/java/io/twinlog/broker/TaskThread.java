package io.twinlog.broker;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/** One thread that runs tasks in order. A burst of them costs its scheduler's heap and lock one entry. */
final class TaskThread implements Executor {
    /** Then the delayed tasks that are due get their turn. */
    private static final int MOST_IN_A_TURN = 1024;

    private final ScheduledThreadPoolExecutor scheduler;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTurnDue = new AtomicBoolean();

    TaskThread(ThreadFactory factory) {
        scheduler = new ScheduledThreadPoolExecutor(1, factory, new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void execute(Runnable task) {
        if (!scheduler.isShutdown()) {
            tasks.add(task);
            askForATurn();
        }
    }

    void after(Duration pause, Runnable task) {
        var unused = scheduler.schedule(() -> execute(task), pause.toNanos(), TimeUnit.NANOSECONDS);
    }

    void stop() {
        scheduler.shutdownNow();
    }

    private void askForATurn() {
        if (!isTurnDue.get() && !isTurnDue.getAndSet(true)) {
            scheduler.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        for (int done = 0; done < MOST_IN_A_TURN && !tasks.isEmpty() && !scheduler.isShutdown(); done++) {
            try {
                tasks.remove().run();
            } catch (RuntimeException | LinkageError error) {
                LoggerFactory.getLogger(TaskThread.class).error("A task has failed", error);
            }
        }
        isTurnDue.set(false);
        if (!tasks.isEmpty()) {
            askForATurn();
        }
    }
}

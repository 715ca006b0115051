package io.twinlog.broker;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs tasks in order on one thread, which may have other work. A burst of them is one task of that thread. */
final class TaskThread implements Executor {
    /** Then the thread's other work gets its turn. */
    private static final int MOST_IN_A_TURN = 1024;

    private final Executor thread;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isTurnDue = new AtomicBoolean();
    private volatile boolean isStopped;

    TaskThread(Executor thread) {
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
        CompletableFuture.delayedExecutor(pause.toNanos(), TimeUnit.NANOSECONDS, this)
                .execute(task);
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

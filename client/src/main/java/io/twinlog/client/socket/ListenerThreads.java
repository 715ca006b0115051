package io.twinlog.client.socket;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Runs tasks that may block, so that none waits for another. Waking a thread costs far more than most listeners do, so a
 * thread goes on from task to task. While any task waits, one more thread is on its way in case the others block.
 */
final class ListenerThreads implements Executor {
    private final Executor threads;
    private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean waking = new AtomicBoolean();

    /** @param threads gives each task a thread at once */
    ListenerThreads(Executor threads) {
        this.threads = threads;
    }

    /** If no thread can be made, this throws and the task does not run. */
    @Override
    public void execute(Runnable task) {
        waiting.add(task);
        try {
            wakeAnother();
        } catch (OutOfMemoryError full) {
            if (waiting.remove(task)) {
                throw full;
            }
        }
    }

    private void wakeAnother() {
        if (!waiting.isEmpty() && waking.compareAndSet(false, true)) {
            try {
                threads.execute(this::work);
            } catch (OutOfMemoryError full) {
                waking.set(false);
                throw full;
            }
        }
    }

    private void work() {
        waking.set(false);
        for (Runnable task = waiting.poll(); task != null; task = waiting.poll()) {
            try {
                wakeAnother();
            } catch (OutOfMemoryError full) {
                // The others wait for this thread, or for the next try to make one.
            }
            task.run();
            // A listener's interrupt must not reach the next.
            Thread.interrupted();
        }
    }
}

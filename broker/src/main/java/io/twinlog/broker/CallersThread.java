package io.twinlog.broker;

import io.twinlog.client.TwinlogException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;

/** Lends a thread that waits for some work to the steps of that work which may block. */
final class CallersThread implements Executor {
    private final BlockingQueue<Runnable> steps = new LinkedBlockingQueue<>();
    private boolean hasLeft;

    private CallersThread() {}

    /** After an interruption, the work fails at its next such step. */
    static <T> T await(Function<Executor, CompletableFuture<T>> work) throws InterruptedException {
        CallersThread thread = new CallersThread();
        CompletableFuture<T> outcome = work.apply(thread);
        var unused = outcome.whenComplete((result, error) -> thread.steps.add(() -> {}));
        try {
            while (!outcome.isDone()) {
                thread.steps.take().run();
            }
            return outcome.join();
        } catch (CompletionException failure) {
            throw TwinlogException.unwrap(failure) instanceof RuntimeException cause ? cause : failure;
        } finally {
            thread.leave();
        }
    }

    /** A step that was dropped would leave its transaction open. */
    private void leave() {
        synchronized (this) {
            hasLeft = true;
        }
        steps.forEach(Runnable::run);
    }

    @Override
    public synchronized void execute(Runnable step) {
        if (hasLeft) {
            throw new CancellationException("the caller was interrupted");
        }
        steps.add(step);
    }
}

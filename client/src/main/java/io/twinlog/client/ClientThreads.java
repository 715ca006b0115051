package io.twinlog.client;

import io.twinlog.client.port.Driver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** A client's clock and threads, for a library on top of it, which then needs none of its own and runs in the simulator. */
public final class ClientThreads {
    private final Calls calls;

    ClientThreads(Calls calls) {
        this.calls = calls;
    }

    /** What the client runs on. Its clocks, random numbers and tasks go on after the client has closed. */
    public Driver driver() {
        return calls.driver();
    }

    /** A steady clock, in nanoseconds. */
    public long now() {
        return calls.timing().now();
    }

    /** Runs a task on the event thread, where it must not block. */
    public void execute(Runnable task) {
        calls.driver().execute(task);
    }

    /** Runs a task on the event thread after a random pause, which doubles with each retry up to a quarter of a second. */
    public void backOff(int retries, Runnable task) {
        execute(() -> calls.driver().schedule(calls.timing().backoff(retries), task));
    }

    /** Runs a task as {@link #execute} does, after a delay, even if the client has closed by then. */
    public void after(long delayNanos, Runnable task) {
        execute(() -> calls.driver().scheduleBeyondClose(delayNanos, task));
    }

    /** A new queue for listeners. They run one at a time and in order, off the event thread, and may block. */
    public Executor newListenerQueue() {
        return new Mailbox(calls.driver());
    }

    /** A future like the client's own, which refuses to be waited for on the event thread. */
    public <T> CompletableFuture<T> newFuture() {
        return calls.promise();
    }

    /** Starts some work and waits for it, as a blocking call of the client does. Throws the future's own exception. */
    public <T> T await(Supplier<CompletableFuture<T>> work) {
        return calls.await(work);
    }
}

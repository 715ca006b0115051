package io.twinlog.client;

import io.twinlog.client.port.Driver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** A future that refuses to be waited for on an event thread, where the wait would never end. */
final class Promise<T> extends CompletableFuture<T> {
    private final Driver driver;

    Promise(Driver driver) {
        this.driver = driver;
    }

    /**
     * The error as a dependent future would wrap it, but with no stack trace. Under overload most transactions fail, and
     * taking a trace at each stage cost more than running them.
     */
    static Throwable wrap(Throwable error) {
        return error instanceof CompletionException ? error : new Wrapper(error);
    }

    private static final class Wrapper extends CompletionException {
        private static final long serialVersionUID = 1;

        Wrapper(Throwable cause) {
            super(null, cause);
        }

        @Override
        public synchronized Throwable fillInStackTrace() {
            return this;
        }
    }

    static void requireMayBlock(Driver driver) {
        if (!driver.mayBlock()) {
            throw new IllegalStateException(
                    "a callback must not wait for Twinlog: use the async form, or move to another thread");
        }
    }

    /** Throws the future's own exception. An interrupt is kept for later: every call ends by its deadline. */
    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof TwinlogException cause) {
                // The exception was made on the event thread, so give it the caller's stack instead.
                cause.fillInStackTrace();
            }
            if (e.getCause() instanceof Error cause) {
                throw cause;
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
        return new Promise<>(driver);
    }

    @Override
    public T join() {
        prepareToWait();
        return super.join();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
        prepareToWait();
        return super.get();
    }

    @Override
    public T get(long timeout, TimeUnit unit) throws InterruptedException, ExecutionException, TimeoutException {
        if (!isDone()) {
            driver.hurry();
        }
        return super.get(timeout, unit);
    }

    private void prepareToWait() {
        if (!isDone()) {
            requireMayBlock(driver);
            driver.hurry();
        }
    }
}

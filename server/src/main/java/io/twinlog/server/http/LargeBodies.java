package io.twinlog.server.http;

import io.twinlog.transactions.admission.AdmissionQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Parses large bodies on a thread of their own, so that they hold up no small request. Parsing one takes several times
 * its size for a moment, so it waits for its turn among the node's large runs.
 */
final class LargeBodies implements AutoCloseable {
    private static final int SMALL_BYTES = 64 << 10;

    private final AdmissionQueue.Caller line;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("http-parser").daemon().factory());

    LargeBodies(AdmissionQueue largeRun) {
        this.line = largeRun.newCaller();
    }

    Executor parserFor(byte[] body) {
        return body.length <= SMALL_BYTES ? Runnable::run : task -> thread.execute(() -> runInTurn(task));
    }

    private void runInTurn(Runnable task) {
        AdmissionQueue.Pass pass = line.join(1, Long.MAX_VALUE, () -> {});
        try {
            while (!pass.isAdmitted() && !thread.isShutdown()) {
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
            }
            task.run();
        } finally {
            pass.leave();
        }
    }

    @Override
    public void close() {
        thread.close();
    }
}

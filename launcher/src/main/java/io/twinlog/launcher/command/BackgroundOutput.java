package io.twinlog.launcher.command;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Writes the log from its own thread, so that a stalled disk or pipe loses lines and never holds up the loop. */
final class BackgroundOutput extends OutputStream {
    private static final int QUEUED_WRITES = 4096;
    private static final long LAST_LINES_MILLIS = 200;

    private final PrintStream target;
    private final Executor writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUED_WRITES),
            new DefaultThreadFactory("log", true),
            new ThreadPoolExecutor.DiscardPolicy());

    BackgroundOutput(PrintStream target) {
        this.target = target;
    }

    @Override
    public void write(int value) {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        writer.execute(() -> target.writeBytes(copy));
    }

    /** Waits a moment for what is queued, before the process ends. */
    void awaitWritten() {
        CompletableFuture.runAsync(target::flush, writer)
                .completeOnTimeout(null, LAST_LINES_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}

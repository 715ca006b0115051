package io.twinlog.server.storage;

import io.twinlog.core.port.Store.Fault;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * Brings the results of a store's work back to the loop, for one stretch of its life: from its opening, or its being
 * set aside, to its first fault. Nothing is delivered after that fault.
 */
final class Completions {
    interface Work {
        /** Runs on one of the store's threads, and returns what the loop is to run. */
        Runnable perform() throws IOException;
    }

    private final Executor loop;
    private final BiConsumer<Fault, String> faults;
    private final CompletableFuture<String> end = new CompletableFuture<>();
    private boolean failed;
    private boolean superseded;
    private boolean filesSuspect;

    Completions(Executor loop, BiConsumer<Fault, String> faults) {
        this.loop = loop;
        this.faults = faults;
    }

    /** The content that this stretch worked on is set aside, so its faults no longer matter. */
    void supersede() {
        superseded = true;
        end.complete("its files are being opened anew");
    }

    /** Completes on the loop, with the reason, once the work of this stretch may never finish. */
    CompletionStage<String> end() {
        return end;
    }

    /** Whether it ended in a failure that a bad block could explain. */
    boolean filesSuspect() {
        return filesSuspect;
    }

    boolean failed() {
        return failed;
    }

    void submit(Executor threads, Work work) {
        if (!failed) {
            threads.execute(() -> run(work));
        }
    }

    void run(Work work) {
        try {
            Runnable result = work.perform();
            loop.execute(() -> {
                if (!failed) {
                    result.run();
                }
            });
        } catch (IOException e) {
            loop.execute(() -> fail(e));
        }
    }

    private void fail(IOException cause) {
        boolean news = !failed && !superseded;
        failed = true;
        filesSuspect |= cause instanceof SuspectFilesException;
        if (news) {
            faults.accept(DamageException.faultOf(cause), String.valueOf(cause.getMessage()));
        }
        end.complete(String.valueOf(cause.getMessage()));
    }
}

package io.twinlog.server.storage;

import io.twinlog.ports.Store.Fault;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the results of a store's work back to the loop, for one stretch of its life: from its opening, or its being
 * set aside, to its first fault. After that only reads are delivered, and only if it was a write that
 * the disk refused.
 */
final class Completions {
    interface Work {
        /** Runs on one of the store's threads, and returns what the loop is to run. */
        Runnable perform() throws IOException;
    }

    /** Those that have not ended, in the order in which they begin. */
    private final SequencedSet<TimedRead> reads = new LinkedHashSet<>();

    private final Executor loop;
    private final BiConsumer<Fault, String> faults;
    private final CompletableFuture<String> end = new CompletableFuture<>();
    private boolean failed;
    private boolean reported;
    private boolean unreadable;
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
            threads.execute(() -> run(work, null));
        }
    }

    void submitRead(Executor threads, Work work) {
        if (readable()) {
            TimedRead read = new TimedRead();
            reads.add(read);
            threads.execute(() -> {
                read.begin(System.nanoTime());
                run(work, read);
            });
        }
    }

    /** Time in the queue does not count, since that comes from the load and not from the disk. */
    long slowestReadNanos(long now) {
        long slowest = 0;
        for (TimedRead read : reads) {
            slowest = Math.max(slowest, read.waitedNanos(now));
            if (!read.isLong()) {
                break;
            }
        }
        return slowest;
    }

    private boolean readable() {
        return !unreadable && !(failed && superseded);
    }

    private void run(Work work, @Nullable TimedRead read) {
        try {
            Runnable result = work.perform();
            loop.execute(() -> {
                reads.remove(read);
                if (read == null ? !failed : readable()) {
                    result.run();
                }
            });
        } catch (IOException e) {
            loop.execute(() -> {
                reads.remove(read);
                fail(e, read != null);
            });
        }
    }

    private void fail(IOException cause, boolean inRead) {
        failed = true;
        unreadable |= inRead || cause instanceof DamageException;
        report(cause);
    }

    /** Tells of the stretch's first fault. By itself that stops no work. */
    void report(IOException cause) {
        boolean news = !reported && !superseded;
        reported = true;
        filesSuspect |= cause instanceof SuspectFilesException;
        if (news) {
            faults.accept(DamageException.faultOf(cause), String.valueOf(cause.getMessage()));
        }
        end.complete(String.valueOf(cause.getMessage()));
    }
}

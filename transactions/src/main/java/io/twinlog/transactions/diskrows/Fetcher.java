package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Fetches what a run missed, and says when to run it again. */
public final class Fetcher {
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private record Retry(long atNanos, Runnable again) {}

    private final Clock clock;
    private final DiskReader reader;
    private final DiskRows rows;
    private final Deque<Retry> retries = new ArrayDeque<>();

    public Fetcher(Clock clock, DiskReader reader, DiskRows rows) {
        this.clock = clock;
        this.reader = reader;
        this.rows = rows;
    }

    /** The callback gets what is of use, which may be nothing. It may never come, so the caller keeps its own deadline. */
    public void fetch(List<FetchRequest> missed, DiskReader.Asker asker, Consumer<List<FetchResult>> done) {
        WritePins.Hold hold = rows.beginFetch(asker, clock.nowNanos());
        reader.fetch(missed, asker, found -> {
            hold.endFetch(clock.nowNanos());
            // The rows go into the cache even if the request has ended, so that a retry finds them.
            List<FetchResult> usable = rows.accept(found, asker instanceof FetchedRows);
            if (asker.isAbandoned()) {
                return;
            }
            if (usable.isEmpty()) {
                retries.add(new Retry(clock.nowNanos() + RETRY_NANOS, () -> done.accept(usable)));
            } else {
                done.accept(usable);
            }
        });
    }

    /** Returns the nanoseconds until it has more to do. */
    public long poll(long nowNanos) {
        rows.noteWait(reader.waitNanos());
        while (!retries.isEmpty() && retries.getFirst().atNanos <= nowNanos) {
            retries.removeFirst().again.run();
        }
        return Math.min(
                rows.scanAhead(nowNanos, reader),
                retries.isEmpty() ? Long.MAX_VALUE : retries.getFirst().atNanos - nowNanos);
    }
}

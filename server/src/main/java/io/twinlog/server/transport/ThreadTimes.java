package io.twinlog.server.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** For how long a thread has run, and for how long it has waited for a core or for its quota, as Linux counts them. */
public record ThreadTimes(long runningNanos, long waitingNanos) {
    /** @param thread its folder under {@code /proc} */
    public static ThreadTimes read(Path thread) throws IOException {
        String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", -1);
        return new ThreadTimes(Long.parseLong(fields[0]), Long.parseLong(fields[1]));
    }

    public ThreadTimes since(ThreadTimes earlier) {
        return new ThreadTimes(runningNanos - earlier.runningNanos, waitingNanos - earlier.waitingNanos);
    }
}

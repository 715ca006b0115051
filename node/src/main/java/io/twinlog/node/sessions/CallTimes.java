package io.twinlog.node.sessions;

import io.twinlog.transactions.locks.Origin;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Where a call's time has gone. It is used again with its {@link Call}. */
final class CallTimes {
    private static final int MOST_KINDS = 8;

    long arrivedNanos;
    boolean hasRun;

    /** Whether it has waited for a lock since its last run. */
    boolean metLock;

    /** Null unless somebody will look at how it ends. */
    Tracer.@Nullable Trace trace;

    @Nullable
    Origin blocker;

    private final String[] causes = new String[MOST_KINDS];
    private final long[] nanos = new long[MOST_KINDS];
    private int count;

    void begin(long arrived) {
        arrivedNanos = arrived;
        hasRun = false;
        if (count > 0 || metLock) {
            metLock = false;
            blocker = null;
            count = 0;
        }
    }

    void onLock(Origin holder) {
        metLock = true;
        blocker = holder;
    }

    void addWait(String cause, long waitedNanos) {
        int at = 0;
        while (at < count && !causes[at].equals(cause)) {
            at++;
        }
        if (at < count) {
            nanos[at] += waitedNanos;
        } else if (count < MOST_KINDS) {
            causes[count] = cause;
            nanos[count++] = waitedNanos;
        }
    }

    void addWaitsTo(Map<String, Long> spent) {
        for (int i = 0; i < count; i++) {
            spent.merge(causes[i], nanos[i], Long::sum);
        }
    }
}

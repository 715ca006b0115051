package io.twinlog.bench.load;

import org.jspecify.annotations.Nullable;

/** One thread's share of a workload. It owns its keys, so it makes and checks calls without locks. */
public interface Traffic {
    /** How often to call {@link #arrive} when the whole workload runs at this rate. Infinity means flat out. */
    double arrivalsPerSecond(double rate);

    /** The next call, or null if this arrival fell to another thread. */
    @Nullable
    Call arrive();

    /** Work to be done as fast as the store allows, outside the schedule. Null if there is none just now. */
    default @Nullable Call backlog() {
        return null;
    }

    /** Whether {@link #backlog} has more to come. */
    default boolean hasBacklog() {
        return false;
    }

    default Flow flow() {
        return Flow.MAIN;
    }
}

package io.twinlog.node.activity;

import io.twinlog.ports.Clock;
import java.util.concurrent.atomic.AtomicLong;

/** What all of a node's threads note for an operator. */
public final class Activity {
    public final Samples samples;
    public final SlowCalls slowCalls = new SlowCalls();
    public final AuditQueue audit;

    private final Clock clock;
    private final AtomicLong lastConnection = new AtomicLong();

    public Activity(Clock clock) {
        this.clock = clock;
        samples = new Samples(clock.nowNanos());
        audit = new AuditQueue(clock);
    }

    /** They follow the time, so that a number from before a restart names no other connection. */
    public long numberConnection() {
        return lastConnection.accumulateAndGet(clock.wallMillis(), (last, now) -> Math.max(last + 1, now));
    }

    public Samples.Window recentSamples() {
        return samples.window(clock.nowNanos());
    }
}

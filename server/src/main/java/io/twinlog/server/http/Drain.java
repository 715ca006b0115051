package io.twinlog.server.http;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The time before a planned stop in which the node says that it is not ready, but serves whatever still comes. */
final class Drain {
    /** After this part of the limit with no request, the load balancers have turned away, or there are none. */
    private static final int QUIET_PART = 7;

    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
    /** These go on whatever the node says. */
    private static final Set<String> PROBES = Set.of("/v1/ready", "/v1/live", "/v1/status", "/v1/activity", "/metrics");

    private volatile boolean begun;
    private volatile long lastRequestNanos = System.nanoTime() - TimeUnit.DAYS.toNanos(30);

    boolean hasBegun() {
        return begun;
    }

    /** A connection that stayed open might carry a write just as the node closes it. */
    boolean closesAfter(String uri) {
        return begun && !PROBES.contains(uri);
    }

    void onRequest(String uri, long nanos) {
        if (nanos - lastRequestNanos > LOOK_NANOS && !PROBES.contains(uri)) {
            lastRequestNanos = nanos;
        }
    }

    void await(Duration limit, BooleanSupplier givenUp) {
        begun = true;
        long start = System.nanoTime();
        for (long now = start;
                now - lastRequestNanos < limit.toNanos() / QUIET_PART
                        && now - start < limit.toNanos()
                        && !givenUp.getAsBoolean();
                now = System.nanoTime()) {
            LockSupport.parkNanos(LOOK_NANOS);
        }
    }
}

package io.twinlog.server.json;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;

/** How long a request may take, from the moment at which it arrived. */
public record Deadline(long arrivedNanos, Duration timeout) {
    Deadline after(Duration otherTimeout) {
        return new Deadline(arrivedNanos, otherTimeout);
    }

    /** A view for a call that is made now. Throws a {@link io.twinlog.protocol.Failure} if no time is left. */
    public Twinlog applyTo(Twinlog client) {
        long left = arrivedNanos + timeout.toNanos() - System.nanoTime();
        if (left <= 0) {
            throw ErrorCode.TIMED_OUT.failure("its time ran out before it could run");
        }
        return client.withTimeout(Duration.ofNanos(left));
    }
}

package io.twinlog.client.internal;

import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * Whether work that starts over as new calls may have ended a node. Those calls then say so, lest they end the next one too. The calls
 * of a transaction share one. Only the event thread uses it.
 */
public final class Suspicion {
    private static final long NONE = Long.MAX_VALUE;

    private long diskPosition = NONE;

    /** The first loss under a lock manager counts for most, since a later one may be that of a call which only waited. */
    void onLost(long sentAtDiskPosition) {
        if (diskPosition == NONE || diskPosition == Request.FirstSent.LOST_READ) {
            diskPosition = sentAtDiskPosition;
        }
    }

    /** With the present session, a lock manager looks for no record that the call could have lost. */
    Request.@Nullable FirstSent markIn(Version session) {
        return diskPosition == NONE ? null : new Request.FirstSent(session, diskPosition);
    }
}

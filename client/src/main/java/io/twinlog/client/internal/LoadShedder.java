package io.twinlog.client.internal;

/**
 * Says which of the calls or transactions in a queue are refused unsent. One that would be answered too late always is. Once the queue has proved
 * too long to serve, so are those that much newer ones wait behind, until it is empty. Otherwise every call would take
 * nearly its whole timeout, for long after the overload had ended. See journal/fair-shares.md.
 */
final class LoadShedder {
    private static final long SECOND = 1000 * Timing.MS;

    private static final int SECONDS_FOR_A_FORECAST = 3;

    /** A burst that was made within this time is left whole, since nothing else needs the node. */
    private static final long KEPT_SPAN = 250 * Timing.MS;

    /** The wait of an older call says nothing of the load. */
    private long attachedAt = Timing.NEVER;

    private long lastJoinedAt;

    /** Calls with up to this timeout have no hope at the end of the queue. It is zero when there is no overload. */
    private long overloadedTimeout;

    private long secondBegan;
    private long joinedInSecond;
    private long servedInSecond;
    private long mostServedInASecond;

    /** For how many seconds in a row more have joined than were served. An outage does not count. */
    private int overloadedSeconds;

    void onAttached(long now) {
        attachedAt = now;
        onQueueEmpty();
    }

    void onJoined(Flight call) {
        lastJoinedAt = call.joinedAt;
        if (lastJoinedAt - secondBegan >= SECOND) {
            mostServedInASecond = Math.max(mostServedInASecond, servedInSecond * SECOND / (lastJoinedAt - secondBegan));
            overloadedSeconds = servedInSecond > 0 && joinedInSecond > servedInSecond ? overloadedSeconds + 1 : 0;
            secondBegan = lastJoinedAt;
            servedInSecond = joinedInSecond = 0;
        }
        joinedInSecond++;
    }

    void onServed() {
        servedInSecond++;
    }

    void onQueueEmpty() {
        overloadedTimeout = 0;
    }

    /** The queue that begins with this call is too long to be served. */
    void onOverflow(Flight first) {
        if (first.joinedAt >= attachedAt) {
            overloadedTimeout = Math.max(overloadedTimeout, first.timeout);
        }
    }

    /** @param queued how many calls wait, of which this is the first */
    boolean sheds(Flight first, boolean late, int queued) {
        if (lastJoinedAt - first.joinedAt <= KEPT_SPAN) {
            return late;
        }
        if (late
                || (overloadedSeconds >= SECONDS_FOR_A_FORECAST
                        && queued > mostServedInASecond * (first.timeout / (double) SECOND))) {
            onOverflow(first);
        }
        return late || first.timeout <= overloadedTimeout;
    }
}

package io.twinlog.client.core;

/**
 * Says which of the calls that wait for credit are refused unsent. One that would be answered too late always is. Once the queue has proved
 * too long to serve, so are those that much newer ones wait behind, until it is empty. Otherwise every call would take
 * nearly its whole timeout, for long after the overload had ended. See journal/fair-shares.md.
 */
final class LoadShedder {
    private static final long SECOND = 1000 * Timing.MS;

    /** A burst that was made within this time is left whole, since nothing else needs the node. */
    private static final long KEPT_SPAN = 500 * Timing.MS;

    /** The wait of an older call says nothing of the load. */
    private long servedSince = Timing.NEVER;

    private long lastJoinedAt;
    private long lastFlight;
    private long lastAnswered;

    /** Calls with up to this timeout have no hope at the end of the queue. It is zero when there is no overload. */
    private long overloadedTimeout;

    private long countedSince;
    private int sentSince;
    private int mostSentInASecond;

    /** After a silence or a failover, how long the calls up to this one take says nothing of the next ones. */
    void onInterruption(long lastSequence) {
        lastAnswered = lastSequence;
        lastFlight = 0;
    }

    void onAttached(long now) {
        servedSince = now;
        onQueueEmpty();
    }

    void onJoined(Call call) {
        lastJoinedAt = call.isRenewal() ? lastJoinedAt : call.joinedAt;
    }

    void onSent(long now) {
        if (now - countedSince > SECOND) {
            countedSince = now;
            sentSince = 0;
        }
        mostSentInASecond = Math.max(mostSentInASecond, ++sentSince);
    }

    /** A call that a later one has overtaken waited for a lock or a disk, as the next need not. */
    void onEnded(Call call, boolean ran, long now) {
        if (call.sequence > lastAnswered && !call.isRenewal()) {
            lastAnswered = ran ? call.sequence : lastAnswered;
            lastFlight = Math.max(ran ? 0 : lastFlight, now - call.sentAt);
        }
    }

    void onQueueEmpty() {
        overloadedTimeout = 0;
    }

    /** The queue that begins with this call is too long to be served. */
    void onOverflow(Call first) {
        if (first.joinedAt >= servedSince) {
            overloadedTimeout = Math.max(overloadedTimeout, first.timeout);
        }
    }

    /** @param queued how many calls wait, of which this is the first */
    boolean sheds(Call first, int queued, long now) {
        boolean late = now >= first.runBy() || first.isHopeless(lastFlight, now);
        if (lastJoinedAt - first.joinedAt <= KEPT_SPAN) {
            return late;
        }
        if (late || queued > 2.0 * mostSentInASecond * first.timeout / SECOND) {
            onOverflow(first);
        }
        return late || first.timeout <= overloadedTimeout;
    }
}

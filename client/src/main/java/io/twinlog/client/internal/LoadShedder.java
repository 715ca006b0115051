package io.twinlog.client.internal;

/**
 * Says which of the calls or transactions in a queue are refused unsent. One that would be answered too late always is. Once the queue has proved
 * too long, by that or by the time that a growing one takes, so are those that much newer ones wait behind, until it is empty. Otherwise every call would take
 * nearly its whole timeout, for long after the overload had ended. See journal/fair-shares.md.
 */
final class LoadShedder {
    private static final long SECOND = 1000 * Timing.MS;

    /** A queue that has grown for so long is no burst. */
    private static final int SECONDS_OF_AN_OVERLOAD = 3;

    /** In an overload, no call waits for more than one such part of its timeout. */
    private static final int PARTS_OF_TIMEOUT = 20;

    /** Callers that wait for their answers keep a queue level but for one such part, however long it is. */
    private static final int PARTS_OF_RATE = 16;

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

    /** For how many seconds in a row more have joined than were served. An outage does not count. */
    private int overloadedSeconds;

    /** Those that have joined and were not served, since the queue was last short; and the most that they have been. */
    private long backlog;

    private long highestBacklog;

    // Counted seconds begin anywhere, so a growth of just over one may touch three. These say how long it has lasted.
    private long shortAt;
    private long highestAt;

    /** Whether that has been shown of the seconds which are being counted. Refusals then keep the queue short, which proves nothing. */
    private boolean isOverloaded;

    void onAttached(long now) {
        isOverloaded = false;
        attachedAt = now;
        onQueueEmpty();
    }

    void onJoined(Flight call) {
        lastJoinedAt = call.joinedAt;
        if (lastJoinedAt - secondBegan >= SECOND) {
            boolean hasGrown = joinedInSecond > servedInSecond + servedInSecond / PARTS_OF_RATE;
            boolean followsOn = lastJoinedAt - secondBegan < 2 * SECOND;
            overloadedSeconds = servedInSecond > 0 && hasGrown && followsOn ? overloadedSeconds + 1 : 0;
            isOverloaded &= overloadedSeconds > 0;
            secondBegan = lastJoinedAt;
            servedInSecond = joinedInSecond = 0;
        }
        joinedInSecond++;
        shortAt = highestBacklog == 0 ? lastJoinedAt : shortAt;
        if (++backlog > highestBacklog) {
            highestBacklog = backlog;
            highestAt = lastJoinedAt;
        }
    }

    void onServed() {
        servedInSecond++;
        backlog--;
    }

    void onQueueEmpty() {
        overloadedTimeout = 0;
        noteShort();
    }

    private void noteShort() {
        backlog = highestBacklog = 0;
    }

    private boolean hasGrownForLong() {
        isOverloaded = overloadedSeconds >= SECONDS_OF_AN_OVERLOAD
                && (isOverloaded || highestAt - shortAt + KEPT_SPAN >= SECONDS_OF_AN_OVERLOAD * SECOND);
        return isOverloaded;
    }

    /** The queue that begins with this call is too long to be served. */
    void onOverflow(Flight first) {
        if (first.joinedAt >= attachedAt) {
            overloadedTimeout = Math.max(overloadedTimeout, first.timeout);
        }
    }

    boolean sheds(Flight first, boolean late) {
        long waited = lastJoinedAt - first.joinedAt;
        if (waited <= KEPT_SPAN) {
            noteShort();
            return late;
        }
        if ((hasGrownForLong() && waited > first.timeout / PARTS_OF_TIMEOUT) || late) {
            onOverflow(first);
        }
        return late || first.timeout <= overloadedTimeout;
    }
}

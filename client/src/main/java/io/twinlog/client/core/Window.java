package io.twinlog.client.core;

/**
 * How many calls may queue at the lock manager. A call that waits there until its time is nearly up is shed at some cost,
 * or commits and is answered too late, while one that waits in the client can be dropped for nothing. So the window is
 * what the lock manager has lately run for this client in a quarter of a call's timeout. From there it creeps up until
 * answers take two fifths of the timeout, and is cut back. Small windows creep faster, so clients get equal shares.
 *
 * <p>The lock manager takes a client's calls in order. One that a later call has overtaken therefore waits for a lock or a
 * disk and not for its turn, so it neither fills the window nor says anything about its size.
 */
final class Window {
    static final int MOST_CALLS = 16_384;
    private static final int LEAST_CALLS = 4;

    /** When nothing has run for this long, the calls that fill the window are stuck, and others may not be. */
    private static final long STUCK = 250 * Timing.MS;

    /** A longer queue would only fill the node's memory, whatever the timeout. */
    private static final long LONGEST_TARGET = 250 * Timing.MS;

    /** Until a new lock manager has shown how fast it is. */
    private static final int FIRST_CALLS = 32;

    /** Its first answers may take this much longer, although nothing is stuck. */
    private static final long COLD_START = 500 * Timing.MS;

    private final int timeoutsPerTarget;
    private int size = MOST_CALLS;

    private long sent;
    /** The ordinal of the latest call that is known to have had its turn. */
    private long taken;

    private long ran;
    private long lastRanAt;

    /** From sending to answer, when there is no queue. */
    private long leastFlight = Timing.NEVER;

    private long lastFlight;

    /** @param timeoutsPerTarget an answer should take a timeout divided by this */
    Window(int timeoutsPerTarget) {
        this.timeoutsPerTarget = timeoutsPerTarget;
    }

    boolean hasRoom(int inFlight, long now) {
        return Math.min(inFlight, sent - taken) < size || now - lastRanAt >= STUCK;
    }

    long lastFlight() {
        return lastFlight;
    }

    /** Another lock manager has attached the client, and may be cold. */
    void restart(long now) {
        onInterruption();
        size = FIRST_CALLS;
        lastRanAt = now + COLD_START;
    }

    /** Whether the call would probably be answered too late. One that has hardly waited is always worth trying. */
    boolean isHopeless(Call call, long now) {
        long needed = Math.max(lastFlight + lastFlight / 4, Math.min(2 * lastFlight, call.timeout / 2));
        return call.deadline - now < needed && now - call.joinedAt > call.timeout / 8;
    }

    void onSent(Call call, int inFlight, long now) {
        lastRanAt = inFlight == 0 ? Math.max(now, lastRanAt) : lastRanAt;
        call.ordinal = ++sent;
        call.sentAt = now;
        call.ranBefore = ran;
        call.sentAlone = inFlight < LEAST_CALLS;
    }

    /** The lock manager has run a call of this client, perhaps one that has been given up. */
    void onProgress(long now) {
        ran++;

        lastRanAt = now;
    }

    void onRan(Call call, long now) {
        if (call.ordinal > taken) {
            taken = call.ordinal;
            long flight = Math.max(1, now - call.sentAt);
            // What is slow even with the least window is slow for some other reason than this client's queue.
            leastFlight = call.sentAlone && size == LEAST_CALLS ? flight : Math.min(leastFlight, flight);
            resize(call, flight);
        }
    }

    /** The call was refused, or its time ran out. */
    void onLost(Call call, long now) {
        long flight = now - call.sentAt;
        if (call.ordinal > taken && isSlow(call, flight)) {
            resize(call, flight);
        }
    }

    /** After a silence or a failover, how long the calls now in flight take says nothing of the next ones. */
    void onInterruption() {
        taken = sent;
        lastFlight = 0;
    }

    private long target(Call call) {
        return Math.max(
                Math.min(call.timeout / timeoutsPerTarget, LONGEST_TARGET),
                leastFlight == Timing.NEVER ? 0 : 2 * leastFlight);
    }

    private boolean isSlow(Call call, long flight) {
        return 5 * flight > 8 * target(call);
    }

    private void resize(Call call, long flight) {
        lastFlight = flight;
        double ranMeanwhile = (double) (ran - call.ranBefore);
        if (isSlow(call, flight)) {
            size = sizeFor(ranMeanwhile * target(call) / flight);
        } else if (size < MOST_CALLS) {
            // Any other answer cannot shrink it, since the client may have had little to send.
            size = Math.max(size, sizeFor(ranMeanwhile * Math.max(target(call), flight) / flight));
        }
    }

    private static int sizeFor(double calls) {
        return (int) Math.max(LEAST_CALLS, Math.min(MOST_CALLS, calls + Math.sqrt(calls)));
    }
}

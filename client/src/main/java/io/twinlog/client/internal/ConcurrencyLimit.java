package io.twinlog.client.internal;

import org.jspecify.annotations.Nullable;

/**
 * How many interactive transactions may be making round trips. Their reads go to any node, so the lock manager's credit does not
 * bound them. The window is what has lately ended in a fixed part of the timeout. From there it creeps up until they take three fifths longer, and is cut back.
 *
 * <p>One that a later one has overtaken waits for a lock or a disk, so it neither fills the window nor says anything about its size.
 */
final class ConcurrencyLimit {
    private static final int LEAST_CALLS = 4;

    // How long it waits for an answer: twice what the last one took, within these bounds.
    private static final long LEAST_PATIENCE = 250 * Timing.MS;
    private static final long MOST_PATIENCE = 3000 * Timing.MS;

    /** A longer queue would only fill the node's memory, whatever the timeout. */
    private static final long LONGEST_TARGET = 250 * Timing.MS;

    /** A transaction, with what the window noted when it began. */
    static class Slot extends Flight {
        long ordinal;
        long ranBefore;
        boolean sentAlone;

        Slot(Call.Terms terms) {
            super(terms);
        }
    }

    private final int partsOfTimeout;
    private int size;

    private long sent;
    /** The ordinal of the latest call that is known to have had its turn. */
    private long taken;

    private long ran;

    /** If nothing has run by then, the calls that fill the window are stuck, and others may not be. */
    private long stuckAt;

    /** The time from sending a call to its answer, when there is no queue. */
    private long leastFlight = Timing.NEVER;

    private long lastFlight;

    /** One timeout after the last cut. */
    private long waryUntil = Long.MIN_VALUE;

    /** @param partsOfTimeout it aims at flights of one such part */
    ConcurrencyLimit(int firstSize, int partsOfTimeout) {
        this.size = firstSize;
        this.partsOfTimeout = partsOfTimeout;
    }

    boolean hasRoom(int inFlight) {
        return Math.min(inFlight, sent - taken) < size;
    }

    boolean isStuck(long now) {
        return now >= stuckAt;
    }

    void onProgress(long at) {
        stuckAt = Math.max(stuckAt, at + LEAST_PATIENCE);
    }

    /** Makes room for one more window of calls beside those that are stuck. */
    void passStuck(long now) {
        taken = sent;
        stuckAt = now + LEAST_PATIENCE;
    }

    boolean isHopeless(Slot call, long now) {
        return call.isHopeless(lastFlight, now);
    }

    void onSent(Slot call, int inFlight, long now) {
        stuckAt = inFlight == 0 ? Math.max(now + LEAST_PATIENCE, stuckAt) : stuckAt;
        call.ordinal = ++sent;
        call.sentAt = now;
        call.ranBefore = ran;
        call.sentAlone = inFlight < LEAST_CALLS;
    }

    /** @param call null if it had been given up */
    void onRan(@Nullable Slot call, long now) {
        ran++;
        long flight = call == null ? lastFlight : Math.max(1, now - call.sentAt);
        stuckAt = now + Math.max(LEAST_PATIENCE, Math.min(2 * flight, MOST_PATIENCE));
        if (call != null && call.ordinal > taken) {
            taken = call.ordinal;
            // What is slow even with the least window is slow for some other reason than this client's queue.
            leastFlight = call.sentAlone && size == LEAST_CALLS ? flight : Math.min(leastFlight, flight);
            resize(call, flight, now);
        }
    }

    /** The call was refused, or its time ran out. */
    void onLost(Slot call, long now) {
        long flight = now - call.sentAt;
        if (call.ordinal > taken && isSlow(call, flight)) {
            resize(call, flight, now);
        } else if (call.ordinal > taken && call.deadline - now < call.timeout / 8) {
            // It was sent too late, and was not stuck. So the next needs more time, and the window must stay shut.
            lastFlight = Math.max(lastFlight, call.deadline - call.sentAt);
            onProgress(now);
        }
    }

    /** After a silence or a failover, how long the calls now in flight take says nothing of the next ones. */
    void onInterruption() {
        taken = sent;
        lastFlight = 0;
    }

    private long target(Slot call) {
        return Math.max(
                Math.min(call.timeout / partsOfTimeout, LONGEST_TARGET),
                leastFlight == Timing.NEVER ? 0 : 2 * leastFlight);
    }

    private boolean isSlow(Slot call, long flight) {
        return 5 * flight > 8 * target(call);
    }

    private void resize(Slot call, long flight, long now) {
        lastFlight = flight;
        double ranMeanwhile = (double) (ran - call.ranBefore);
        if (isSlow(call, flight)) {
            size = sizeFor(ranMeanwhile * target(call) / flight);
            waryUntil = now + partsOfTimeout * target(call);
        } else if (size < LeaderSession.MOST_CALLS) {
            // Any other answer cannot shrink it, since the client may have had little to send.
            double growth = Math.max(1, Math.min(mostGrowth(now), target(call) / (double) flight));
            size = Math.max(size, sizeFor(ranMeanwhile * growth));
        }
    }

    /** Clients take turns, so one quick flight may be luck. */
    private double mostGrowth(long now) {
        return now < waryUntil ? 1.25 : 2;
    }

    private static int sizeFor(double calls) {
        return (int) Math.max(LEAST_CALLS, Math.min(LeaderSession.MOST_CALLS, calls + Math.sqrt(calls)));
    }
}

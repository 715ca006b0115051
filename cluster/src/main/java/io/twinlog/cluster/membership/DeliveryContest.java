package io.twinlog.cluster.membership;

/**
 * Finds out which way carries more across racks while calls queue. Rotation spares the leader's link and processors, but each
 * entry then waits for one relay, so every stall of any follower stops the log. A queue does not tell which of these is the
 * limit. So the way that last won runs for a spell, and then the other has a short try. See journal/where-the-time-goes.md.
 */
final class DeliveryContest {
    private static final int FIRST_SPELL_IN_TRIES = 2;
    private static final int LONGEST_SPELL_IN_TRIES = 32;

    private final long tryNanos;
    private boolean rotationWon = true;
    private boolean trying;
    private long spellNanos;
    private double winnersBytesPerNano;
    private long bytes;
    private long nanos;

    DeliveryContest(Intervals intervals) {
        tryNanos = intervals.silence();
        callOff();
    }

    boolean favoursRotation() {
        return rotationWon != trying;
    }

    /** Counts what was committed in a period of overload. Returns whether the direct way has just won. */
    boolean onPeriod(long periodBytes, long periodNanos) {
        bytes += periodBytes;
        nanos += periodNanos;
        if (nanos < (trying ? tryNanos : spellNanos)) {
            return false;
        }
        double bytesPerNano = bytes / (double) nanos;
        if (!trying) {
            winnersBytesPerNano = bytesPerNano;
        } else if (bytesPerNano > winnersBytesPerNano) {
            rotationWon = !rotationWon;
            spellNanos = FIRST_SPELL_IN_TRIES * tryNanos;
        } else {
            spellNanos = Math.min(2 * spellNanos, LONGEST_SPELL_IN_TRIES * tryNanos);
        }
        begin(!trying);
        return !trying && !rotationWon;
    }

    /** With no queue, the rate is the callers' and says nothing of the way. The last winner will begin the next contest. */
    void callOff() {
        spellNanos = FIRST_SPELL_IN_TRIES * tryNanos;
        begin(false);
    }

    private void begin(boolean aTry) {
        trying = aTry;
        bytes = 0;
        nanos = 0;
    }
}

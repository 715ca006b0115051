package io.twinlog.bench.load;

import io.twinlog.protocol.Version;

/** A call whose right answer depends on the earlier calls with the same key. A {@link SerialOrder} has it judged. */
public abstract class KeyedCall extends Call {
    public final int key;

    // Kept by the serial order, for each attempt.
    long sentTurn;
    long answeredTurn;
    long floorEpoch;
    long floorPosition;

    // From the answer.
    long epoch;
    long position;
    boolean wrote;

    protected KeyedCall(int key) {
        this.key = key;
    }

    /** Notes where the answer lies in the serial order. */
    public final void ranAt(long inEpoch, long atPosition, boolean changedSomething) {
        epoch = inEpoch;
        position = atPosition;
        wrote = changedSomething;
    }

    public final Version version() {
        return new Version(epoch, position);
    }

    /** Judges the answer. Every call on the key that comes before it in the serial order has been judged. */
    protected abstract void judge();
}

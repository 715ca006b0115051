package io.twinlog.client.internal;

/**
 * How many reads one node may have from this client. Receiving and refusing a read costs the node time too, so it gets only as many as it
 * answers in a third of the time for which they may wait there. See journal/bugs/refusing-reads-takes-a-nodes-time.md.
 */
final class ReadWindow {
    private static final int LEAST = 32;
    private static final int FIRST = 256;
    private static final long SERVING_FOR = 100 * Timing.MS;

    private int size = FIRST;
    private long servingUntil;

    /** Whether the node has just answered a read, so that a late one only shows that it is busy. */
    boolean isServing(long now) {
        return now < servingUntil;
    }

    boolean admits(int inFlight) {
        return inFlight < size;
    }

    void onAnswered(long waited, long timeout, int inFlight, long now) {
        servingUntil = now + SERVING_FOR;
        if (waited > Math.min(timeout, Timing.READ_PATIENCE) / 3) {
            shrink();
        } else if (2 * inFlight >= size && size < LeaderSession.MOST_CALLS) {
            size++;
        }
    }

    void shrink() {
        size = Math.max(LEAST, size - 1);
    }
}

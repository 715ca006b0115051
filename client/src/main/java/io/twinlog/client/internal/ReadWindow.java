package io.twinlog.client.internal;

/**
 * How many reads one node may have from this client. Refusing a read costs the node time too, so once its queue has made one late, it gets
 * only as many as it can serve. The others go elsewhere, and at last wait in the client. See journal/fair-shares.md.
 */
final class ReadWindow {
    private static final int LEAST = 16;

    private int size = Integer.MAX_VALUE;
    private int answered;

    boolean admits(int inFlight) {
        return inFlight < size;
    }

    /** A count that may wrap. */
    int answered() {
        return answered;
    }

    /** @param patience how long the read was allowed to wait */
    void onAnswered(long waited, long patience) {
        answered++;
        if (size < LeaderSession.MOST_CALLS && waited < patience / 3) {
            size++;
        }
    }

    /**
     * Returns false if the node served too few reads meanwhile for its queue to be the cause.
     *
     * @param answeredBefore the count when the late read was sent
     */
    boolean onLate(int answeredBefore) {
        int half = (answered - answeredBefore) / 2;
        if (half >= LEAST) {
            size = Math.min(size, half);
        }
        return half >= LEAST;
    }
}

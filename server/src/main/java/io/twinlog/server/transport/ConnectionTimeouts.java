package io.twinlog.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * How long the connections to one address wait, at each step, before a new one is tried. The waits are short, because after a
 * cut a new connection works long before TCP tries the old one again. They grow by the round trip where that proves long.
 * Any thread may use it.
 */
final class ConnectionTimeouts {
    /** This is under the second that TCP waits before it tries again, so a healed cut is found sooner. */
    private static final long CONNECT = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long RECEIPT = TimeUnit.MILLISECONDS.toNanos(900);

    /** For a connection that gets no receipt while another does, so that neither the path nor the peer can be the cause. */
    private static final long RECEIPT_BESIDE_OTHERS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A first TLS handshake, between two JVMs that have just started, is slow. */
    private static final long TLS_HELLO = TimeUnit.SECONDS.toNanos(3);

    private static final long LONGEST_ROUND_TRIP = TimeUnit.MILLISECONDS.toNanos(1500);

    /** While nothing answers, one attempt in so many allows for the longest round trip. */
    private static final int ATTEMPTS_TO_A_PATIENT_ONE = 4;

    /** TCP needs that many round trips to make good a packet that a full queue has dropped, and its copy. */
    private static final int DELAYS_FOR_A_RECEIPT = 4;

    private volatile long roundTrip;

    /** What the node's probes take, which shows a queue that has filled since the last greeting. */
    private volatile long delay;

    /** A greeting sets it before any receipt is owed. */
    private volatile long receiptAt;

    private volatile boolean timedOut;

    /** Until then it may be far away. A failed attempt loses its messages, and a replica asks only every few seconds. */
    private volatile boolean hasGreeted;

    /** @param timeouts how many attempts in a row have had no answer */
    long connectNanos(int timeouts) {
        return Math.max(CONNECT, allowance(timeouts));
    }

    long helloNanos(int timeouts, boolean tls) {
        return (tls ? TLS_HELLO : RECEIPT) + allowance(timeouts);
    }

    private long allowance(int timeouts) {
        return !hasGreeted || (timeouts + 1) % ATTEMPTS_TO_A_PATIENT_ONE == 0
                ? LONGEST_ROUND_TRIP
                : Math.max(roundTrip, delay) * 3 / 2;
    }

    /** How long a receipt may take that has been owed since then. It shrinks once another connection gets one. */
    long receiptNanos(long owedSince) {
        return Math.max(roundTrip, DELAYS_FOR_A_RECEIPT * delay)
                + (receiptAt - owedSince > 0 ? RECEIPT_BESIDE_OTHERS : RECEIPT);
    }

    long leastReceiptNanos() {
        return roundTrip + RECEIPT_BESIDE_OTHERS;
    }

    void expectDelay(long nanos) {
        delay = Math.min(nanos, LONGEST_ROUND_TRIP);
    }

    void onReceipt(long now) {
        receiptAt = now;
    }

    void onTimeout() {
        timedOut = true;
    }

    /** A proxy hides the distance from the first, and a cold peer is slow with the second, which so counts only after a timeout. */
    void onGreeted(long connectNanos, long helloNanos) {
        long seen = Math.min(LONGEST_ROUND_TRIP, Math.max(connectNanos, timedOut ? helloNanos : 0));
        // Any greeting bounds the round trip from above.
        roundTrip = Math.min(helloNanos, Math.max(seen, roundTrip));
        timedOut = false;
        hasGreeted = true;
    }
}

package io.twinlog.cluster.membership;

/**
 * How much later a node's messages arrive than they used to, by the times of sending that they carry. It shows a filling queue
 * a whole round trip before any answer could, and the two clocks need not agree.
 */
final class QueueDelay {
    /** It forgets this part of the time that passes, or a sender's slow clock would pass for a growing queue. */
    private static final int FORGETTING = 50;

    private String sender = "";
    private long sentAt;
    private long arrivedAt;
    private long nanos;

    /** @param sent by the sender's clock */
    void onArrival(String from, long sent, long now) {
        long sentApart = sent - sentAt;
        boolean continues = from.equals(sender) && sentApart >= 0;
        nanos = continues ? Math.max(0, nanos + (now - arrivedAt) - sentApart - sentApart / FORGETTING) : 0;
        sender = from;
        sentAt = sent;
        arrivedAt = now;
    }

    /** Zero for any node but the last sender. */
    long nanosOf(String seat) {
        return seat.equals(sender) ? nanos : 0;
    }
}

package io.twinlog.raft;

/**
 * The deliveries that a leader chooses among. It takes the first that keeps its traffic within the allowance.
 *
 * @param bytesPerSecond what it may send to its followers. It allows itself less after it has seen the link queue.
 */
public record LinkPolicy(Delivery first, Delivery last, long bytesPerSecond) {
    public static LinkPolicy always(Delivery delivery) {
        return new LinkPolicy(delivery, delivery, 1);
    }

    public static LinkPolicy byLoad(long bytesPerSecond) {
        return new LinkPolicy(Delivery.DIRECT, Delivery.ROTATING, bytesPerSecond);
    }
}

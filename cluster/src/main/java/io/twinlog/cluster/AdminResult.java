package io.twinlog.cluster;

/**
 * The answer to an operator's order, with one line that says what happened or what stands in the way.
 *
 * @param underWay whether an order that is not done may still take effect
 */
public record AdminResult(boolean done, boolean underWay, String message) {
    public AdminResult(boolean done, String message) {
        this(done, false, message);
    }
}

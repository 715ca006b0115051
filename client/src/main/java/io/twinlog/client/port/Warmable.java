package io.twinlog.client.port;

/**
 * A task whose memory another core has just written. Waiting for each line of it in turn is a large part of what a call costs
 * the event thread, so that thread first loads the lines of many tasks together.
 */
public interface Warmable {
    /** Reads from each cache line that will be needed, and returns anything that depends on them all. */
    int warm();
}

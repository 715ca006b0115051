package io.twinlog.client.internal;

/** The room that a node has taken for the results of an HTTP write. Only the event thread uses it. */
public interface ResultRoom {
    /** A transaction whose results are larger does not commit. */
    int bytes();

    /** Returns whether there is now room for results of this size. */
    boolean widenTo(int resultBytes);
}

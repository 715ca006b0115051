package io.twinlog.node.sessions;

/** What a node knows of the other seats at one moment. */
public interface SeatNews {
    /** Whether one may have ended shortly before this time, so that the cluster could not bear the loss of another. */
    boolean mayLackSpareSince(long nanos);
}

package io.twinlog.core.transactions;

import io.twinlog.protocol.ByteSink;

/** The body of a request. It may be run several times, and all but the last run are thrown away. */
public interface Operation {
    /** About what it takes to keep a call that waits, beside its own bytes. */
    long WAITING_BYTES = 512;

    /** Throws a {@link Failure} to end the transaction with nothing applied. */
    void run(Workspace workspace, ByteSink result);

    /** About what it costs to keep while it waits. */
    default long heapBytes() {
        return WAITING_BYTES;
    }
}

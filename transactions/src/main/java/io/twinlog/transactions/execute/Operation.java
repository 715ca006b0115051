package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Failure;
import io.twinlog.transactions.diskrows.FetchResult;
import java.util.List;

/** The body of a request. It may be run several times, and all but the last run are thrown away. */
public interface Operation {

    /** Throws a {@link Failure} to end the transaction with nothing applied. */
    void run(Workspace workspace, ByteSink result);

    /** Runs on the loop when disk rows that it missed have come, before it is woken for them. */
    default void onFetched(List<FetchResult> found) {}
}

package io.twinlog.server.transport;

import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Arrival;
import io.twinlog.protocol.Reply;
import io.twinlog.server.transport.RequestMemory.Loan;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The requests of one frame, on their way to the loop.
 *
 * @param refusals the answers to those calls that the node is not to see
 * @param taken tells the reader's {@link Backlog} that the frame no longer waits
 * @param fillsBacklog whether the reader may have stopped after it, and must be told when there is room
 */
record RequestBatch(
        RemoteClient client,
        List<Arrival> requests,
        List<Reply.Failed> refusals,
        Loan loan,
        AtomicBoolean taken,
        boolean fillsBacklog) {

    /** See {@link Touches}. */
    int touch() {
        return requests.size() + (int) loan.bytes() + client.touch();
    }

    /** The test of its type is the load. */
    int touchFirstRequest() {
        return !requests.isEmpty() && requests.getFirst() instanceof Arrival.Plain ? 1 : 0;
    }

    /** On the loop, once its requests are delivered or dropped. */
    void release() {
        loan.repay();
        // A fence here would wait for the other core to give up the line.
        taken.setRelease(true);
    }
}

package io.twinlog.server.transport;

import io.twinlog.protocol.Reply;
import io.twinlog.server.port.Arrival;
import io.twinlog.server.transport.RequestMemory.Loan;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one client that wait for the loop. Frames that arrive while the loop is busy join one batch, since
 * every hand-over costs the loop several cache misses. When too much waits, reading stops, which slows a burst at no
 * cost. When that lasts, the queue has only moved into the socket, so the client's new work is refused instead.
 */
final class Backlog {
    /** In the bytes of {@link RequestMemory}'s loans: some four thousand small requests. */
    private static final long FULL_BYTES = 8 << 20;

    private static final long LATE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** For a short queue. It outlasts a pause, or the slow first moments of a new lock manager. */
    private static final long STUCK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int REQUESTS_PER_BATCH = 128;

    /** Requests, and the answers to those calls that the node is not to see. */
    static final class Batch {
        final List<Arrival> requests;
        final List<Reply.Failed> refusals;
        private final long arrivedAt;
        private Loan loan;
        private long bytes;
        private boolean taken;

        private Batch(List<Arrival> requests, List<Reply.Failed> refusals, Loan loan, long arrivedAt) {
            this.requests = requests;
            this.refusals = refusals;
            this.loan = loan;
            this.bytes = loan.bytes();
            this.arrivedAt = arrivedAt;
        }

        private boolean join(List<Arrival> more, List<Reply.Failed> moreRefusals, Loan moreLoan) {
            boolean fits = !taken && requests.size() + refusals.size() + more.size() <= REQUESTS_PER_BATCH;
            Loan joined = fits ? loan.plus(moreLoan) : null;
            if (joined != null) {
                requests.addAll(more);
                refusals.addAll(moreRefusals);
                loan = joined;
                bytes += moreLoan.bytes();
            }
            return joined != null;
        }
    }

    private final Runnable onRoom;
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();
    private long bytes;
    private long overHalfSince;

    /** @param onRoom run on the loop when there is room where there was none */
    Backlog(Runnable onRoom) {
        this.onRoom = onRoom;
    }

    synchronized boolean isEmpty() {
        return batches.isEmpty();
    }

    synchronized long bytes() {
        return bytes;
    }

    synchronized boolean isFull() {
        return bytes >= FULL_BYTES;
    }

    synchronized boolean isLate(long now) {
        return !batches.isEmpty()
                && (now - batches.getFirst().arrivedAt > STUCK_NANOS
                        || (bytes > FULL_BYTES / 2 && now - overHalfSince > LATE_NANOS));
    }

    /** Takes over the lists and the loan. Returns true if the backlog was empty, so that the loop must be told. */
    synchronized boolean add(List<Arrival> requests, List<Reply.Failed> refusals, Loan loan, long now) {
        if (bytes <= FULL_BYTES / 2) {
            overHalfSince = now;
        }
        bytes += loan.bytes();
        boolean wasEmpty = batches.isEmpty();
        if (wasEmpty || !batches.getLast().join(requests, refusals, loan)) {
            batches.add(new Batch(requests, refusals, loan, now));
        }
        return wasEmpty;
    }

    /** Drops the batch that it gave last, and gives the next, which no frame joins any more. Null if there is none. */
    synchronized @Nullable Batch next() {
        if (!batches.isEmpty() && batches.getFirst().taken) {
            Batch delivered = batches.removeFirst();
            boolean wasFull = isFull();
            bytes -= delivered.bytes;
            delivered.loan.repay();
            if (wasFull && !isFull()) {
                onRoom.run();
            }
        }
        Batch next = batches.peekFirst();
        if (next != null) {
            next.taken = true;
        }
        return next;
    }
}

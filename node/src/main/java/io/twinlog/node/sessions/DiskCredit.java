package io.twinlog.node.sessions;

import io.twinlog.protocol.Reply;
import java.util.concurrent.TimeUnit;

/**
 * How much one client may send of calls that write disk tables. Those that the disk cannot take yet then wait in the client, where
 * its other calls pass them. See journal/disk-lane.md.
 */
final class DiskCredit {
    private static final long LEAST_BYTES = 64 << 10;
    private static final long WIDE_BYTES = 8 << 10;
    private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    // The most that one client gets of the room for waiting calls, when waits are short and when they are long.
    private static final int PART_IF_QUICK = 8;
    private static final int PART_IF_SLOW = 32;

    private final Session session;
    private boolean isTold;
    private long through;
    private long waitingBytes;
    private boolean isSlow;

    // Since the last grant.
    private long takenBytes;
    private long grantedBytes;

    DiskCredit(Session session) {
        this.session = session;
    }

    /** Just before a client that knows the message is told that it is attached. */
    void begin() {
        isTold = true;
        grant(Math.max(0, window() - waitingBytes));
    }

    private static long bytesOf(Call call) {
        return (long) call.encoded.bytes() + Reply.DiskCredit.BYTES_BESIDE_A_CALL;
    }

    /** The call has run, and would write a disk table. */
    void onTaken(Call call) {
        if (call.encoded.sequence() > through) {
            through = call.encoded.sequence();
            takenBytes += bytesOf(call);
            review();
        }
    }

    /** Returns what the call counts for until its wait ends. A wide one counts for its locks and missed keys too, which no client can foresee. */
    long onWaitBegun(Call call) {
        long bytes = bytesOf(call) + (call.heldBytes() > WIDE_BYTES ? call.heldBytes() : 0);
        waitingBytes += bytes;
        return bytes;
    }

    void onWaitEnded(long bytes, boolean served, long waitedNanos) {
        waitingBytes -= bytes;
        isSlow = served ? waitedNanos > LONG_WAIT_NANOS : isSlow;
        review();
    }

    /** All clients together get half of the room. */
    private long window() {
        WorkerGroup place = session.worker.place;
        long part = Math.max(isSlow ? PART_IF_SLOW : PART_IF_QUICK, 2L * place.sessions.get());
        return Math.max(LEAST_BYTES, place.budget.waiting().capacityBytes() / part);
    }

    private void review() {
        long window = window();
        long free = Math.max(0, window - waitingBytes);
        if (isTold && takenBytes + Math.abs(free - grantedBytes) >= window / 4) {
            grant(free);
        }
    }

    private void grant(long bytes) {
        takenBytes = 0;
        grantedBytes = bytes;
        session.outbox.send(new Reply.DiskCredit(through, bytes));
    }
}

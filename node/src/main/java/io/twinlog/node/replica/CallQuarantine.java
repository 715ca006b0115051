package io.twinlog.node.replica;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.Logs;
import io.twinlog.node.sessions.WorkerGroup;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The time from a lock manager's death until a node is first spare again. A call that it left unanswered may be what
 * ended it, and would now take the majority. So the heavy ones wait, as do heavy reads under which any seat was lost.
 */
final class CallQuarantine {
    private static final long REVIEW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With fewer, no node is ever spare. */
    private static final int FEWEST_SEATS = 3;

    /** The last words of a node may arrive this long after a read that it left unanswered. */
    private static final long LAST_WORDS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A seat that was last heard this long before a read came was not lost under it. */
    private static final long LATELY_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final WorkerGroup workerGroup;
    private final Logs logs;
    private boolean lasts;
    private long reviewAtNanos;
    private long reviewReadsAtNanos = Long.MIN_VALUE;

    CallQuarantine(WorkerGroup workerGroup, Logs logs) {
        this.workerGroup = workerGroup;
        this.logs = logs;
    }

    /** @param registeredAt the registration's index in the disk log */
    void begin(long registeredAt, long nowNanos) {
        workerGroup.suspectCallsBefore(registeredAt);
        lasts = true;
        reviewAtNanos = nowNanos;
        poll(nowNanos);
    }

    /** Runs in each pass of any node, since a read goes from one to the next. Its client says that it was lost. */
    void reviewLostReads(long nowNanos) {
        if (nowNanos >= reviewReadsAtNanos) {
            reviewReadsAtNanos = nowNanos + REVIEW_NANOS / 4;
            if (workerGroup.takeWishForSeatNews()) {
                List<Logs.Contact> others = logs.contacts();
                boolean mayLoseOne = logs.status().mayLoseOne();
                workerGroup.tell(since -> mayLackSpare(others, mayLoseOne, since));
            }
        }
    }

    /** The status takes a while to notice a frozen node. So a seat counts only once it has been heard again. */
    private static boolean mayLackSpare(List<Logs.Contact> others, boolean mayLoseOne, long sinceNanos) {
        int seats = others.size() + 1;
        long lately = sinceNanos - LATELY_NANOS;
        Predicate<Logs.Contact> isAlive = seat -> seat.heardAtNanos() > sinceNanos + LAST_WORDS_NANOS;
        boolean oneMayHaveEnded = others.stream()
                .anyMatch(seat -> (isAlive.test(seat) ? seat.brokenAtNanos() : seat.heardAtNanos()) > lately);
        boolean hasSpare = mayLoseOne && others.stream().filter(isAlive).count() > seats / 2;
        return seats >= FEWEST_SEATS && oneMayHaveEnded && !hasSpare;
    }

    /** Runs in each pass of a lock manager. */
    void poll(long nowNanos) {
        if (lasts && nowNanos >= reviewAtNanos) {
            reviewAtNanos = nowNanos + REVIEW_NANOS;
            ClusterStatus status = logs.status();
            if (logs.wasHandedTheLead() || status.mayLoseOne() || status.seats().size() < FEWEST_SEATS) {
                lasts = false;
                workerGroup.suspectCallsBefore(0);
            }
        }
    }
}

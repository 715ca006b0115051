package io.twinlog.core.callers;

import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Says whose call runs next: that of the caller for whom the least work has been done. Work is counted and not timed,
 * so a pause of the process changes nothing and the simulator sees the same turns. Idleness earns no credit, so a
 * caller that returns goes first, but only once.
 */
public final class FairQueue<T> {
    private final PriorityQueue<Share> line = new PriorityQueue<>(
            Comparator.<Share>comparingLong(share -> share.place).thenComparingLong(share -> share.arrival));

    /** The place of the last caller served. */
    private long front;

    private long arrivals;

    public Share newShare(T caller) {
        return new Share(caller);
    }

    public boolean isEmpty() {
        return line.isEmpty();
    }

    /** Takes the next caller out of the line. It joins again if it still has calls when its turn is over. */
    public @Nullable T next() {
        Share share = line.poll();
        if (share == null) {
            return null;
        }
        share.inLine = false;
        front = share.place;
        return share.caller;
    }

    /** One caller's record of work. */
    public final class Share {
        private final T caller;
        private long work;
        private long place;
        private long arrival;
        private boolean inLine;

        private Share(T caller) {
            this.caller = caller;
        }

        /** Does nothing if it is in line already. */
        public void join() {
            if (!inLine) {
                inLine = true;
                work = Math.max(work, front);
                place = work;
                arrival = ++arrivals;
                line.add(this);
            }
        }

        public void charge(long workDone) {
            work += workDone;
        }
    }
}

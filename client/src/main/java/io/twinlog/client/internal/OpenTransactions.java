package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Lets interactive transactions begin, as many at a time as can end in time. The rest wait here before their functions have
 * run, so that under overload they fail at almost no cost to the client or the cluster. Safe on any thread.
 */
public final class OpenTransactions {
    private static final int FIRST_SIZE = 256;

    /** More than for single calls, because a transaction that ends too late has wasted all its trips. */
    private static final int PARTS_OF_TIMEOUT = 10;

    private static final int FEW_TRIPS = 16;

    /**
     * Callers may retry at once, so refusals could keep the processors from the transactions that have begun. So many are made in
     * a pass of the event thread, and so many refused threads may be waiting for a processor.
     */
    private static final int REFUSALS_AT_ONCE = 256;

    /** As many as the client holds of the smallest unanswered calls. */
    private static final int MOST_WAITING = 1 << 20;

    private static final Reply.Failed TOO_MANY =
            new Reply.Failed(0, 0, ErrorCode.OVERLOADED, MOST_WAITING + " transactions wait in this client, the limit");

    /** A transaction that waits for a call ends with that call's error, which says more. So the others get this much longer. */
    private static final long GRACE_NANOS = 100 * Timing.MS;

    private static final Reply.Failed OVERDUE =
            new Reply.Failed(0, 0, ErrorCode.TIMED_OUT, "the transaction's function did not finish in time");

    /** One transaction, through all its attempts. */
    public abstract static class Ticket extends ConcurrencyLimit.Slot {
        private long tripNanos;

        protected Ticket(Call.Terms terms) {
            super(terms);
            joinedAt = deadline - timeout;
        }

        /** Called at once, or on the event thread if it had to wait. It must {@link #leave} when it has ended. */
        protected abstract void begin();

        /** It must call {@link #onRefusalHeard} once its caller runs again. */
        protected abstract void refuse(Reply.Failed why);

        /** It has begun, and should have ended by now. It ends so, unless it is waiting for a call. */
        protected abstract void onOverdue(Reply.Failed why);
    }

    private final Driver driver;
    private final Timing timing;
    private final Alarm alarm;
    private final ConcurrencyLimit window = new ConcurrencyLimit(FIRST_SIZE, PARTS_OF_TIMEOUT);
    private final LoadShedder shedder = new LoadShedder();

    /** Those that must wait. They take no lock, for which the open transactions would queue behind them. */
    private final Queue<Ticket> arrivals = new ConcurrentLinkedQueue<>();

    /** Counts the arrivals, the waiting and the late. */
    private final AtomicInteger queued = new AtomicInteger();

    private final AtomicInteger unheardRefusals = new AtomicInteger();

    /** Only the event thread uses this queue and the next. */
    private final Deque<Ticket> waiting = new ArrayDeque<>();

    /** The tickets that are too late and have yet to be refused. */
    private final Queue<Ticket> late = new ArrayDeque<>();

    private final Set<Ticket> open = new LinkedHashSet<>();
    private long lookedAt;

    private final AtomicInteger trips = new AtomicInteger();
    private final AtomicInteger count = new AtomicInteger();
    private volatile long lastTripEndedAt;
    private long earliestDeadline = Timing.NEVER;
    private final AtomicBoolean willAdvance = new AtomicBoolean();
    private boolean closed;

    OpenTransactions(Driver driver, Timing timing) {
        this.driver = driver;
        this.timing = timing;
        this.alarm = new Alarm(driver, timing, this::tend);
    }

    /** Counts the transactions that have begun and not ended. */
    public int count() {
        return count.get();
    }

    /** Whether its trips have taken a fifth of its time, among so many others that fewer at once would be quicker. Ask between its trips. */
    public boolean isCrowdedOut(Ticket ticket) {
        return ticket.tripNanos > ticket.timeout / 5 && count() > FIRST_SIZE / 4;
    }

    /** Only round trips that take no locks show how busy the cluster is, so only they fill the window. */
    public void onTripBegun(Ticket ticket) {
        ticket.tripNanos -= timing.now();
        trips.incrementAndGet();
    }

    /** Call this on the event thread. */
    public void onTripEnded(Ticket ticket) {
        long now = timing.now();
        ticket.tripNanos += now;
        lastTripEndedAt = now;
        trips.decrementAndGet();
    }

    public void enter(Ticket ticket) {
        if (queued.get() == 0 && begins(ticket, 0, ticket.joinedAt)) {
            ticket.begin();
        } else if (queued.incrementAndGet() > MOST_WAITING) {
            driver.execute(() -> refuse(ticket, TOO_MANY));
        } else {
            arrivals.add(ticket);
            advanceSoon();
        }
    }

    private void takeArrivals() {
        // Callers may add them as fast as this takes them.
        for (int left = queued.get(); left > 0 && !arrivals.isEmpty(); left--) {
            Ticket ticket = arrivals.remove();
            if (waiting.isEmpty()) {
                shedder.onQueueEmpty();
            }
            shedder.onJoined(ticket);
            waiting.add(ticket);
            earliestDeadline = Math.min(earliestDeadline, ticket.deadline);
        }
    }

    private synchronized boolean begins(Ticket ticket, int alsoBegun, long now) {
        int inFlight = trips.get() + alsoBegun;
        boolean room = closed || window.hasRoom(inFlight);
        if (room) {
            window.onSent(ticket, inFlight, now);
            count.incrementAndGet();
            open.add(ticket);
        }
        return room;
    }

    /** @param answered false if it was refused, or its time ran out */
    public void leave(Ticket ticket, boolean answered) {
        long now = timing.now();
        ticket.sentAt = now - ticket.tripNanos;
        // Its later trips have queued behind those of transactions that began after it.
        ticket.sentAlone &= trips.get() < FEW_TRIPS;
        count.decrementAndGet();
        synchronized (this) {
            open.remove(ticket);
            if (answered) {
                shedder.onServed();
                window.onRan(ticket.tripNanos == 0 ? null : ticket, now);
            } else {
                window.onLost(ticket, now);
            }
        }
        if (queued.get() > 0) {
            advanceSoon();
        }
    }

    private void advanceSoon() {
        if (!willAdvance.get() && !willAdvance.getAndSet(true)) {
            driver.execute(this::advance);
        }
    }

    /** They begin in order, unless the first has waited for half of its time. Then not all can, and the newest have the best chance. */
    private void advance() {
        long now = timing.now();
        List<Ticket> begun = new ArrayList<>();
        synchronized (this) {
            willAdvance.set(false);
            takeArrivals();
            // Long transactions are not stuck while their trips are answered, though none of them ends.
            window.onProgress(lastTripEndedAt);
            if (window.isStuck(now)) {
                window.passStuck(now);
            }
            for (Ticket first = waiting.peek(); first != null; first = waiting.peek()) {
                boolean overloaded = now - first.joinedAt > first.timeout / 2;
                if (!closed && shedder.sheds(first, window.isHopeless(first, now))) {
                    late.add(waiting.removeFirst());
                } else if (begins(overloaded ? waiting.getLast() : first, begun.size(), now)) {
                    begun.add(overloaded ? waiting.removeLast() : waiting.removeFirst());
                } else {
                    alarm.ringBy(now + Timing.TICK_BUSY);
                    break;
                }
            }
        }
        queued.addAndGet(-begun.size());
        begun.forEach(Ticket::begin);
        if (!late.isEmpty()) {
            alarm.ringBy(unheardRefusals.get() < REFUSALS_AT_ONCE ? now : now + Timing.TICK_BUSY);
        }
    }

    private void tend() {
        expire(timing.now());
        refuse(REFUSALS_AT_ONCE - unheardRefusals.get());
        advance();
    }

    /** One with a short timeout may wait behind one that is still worth beginning. */
    private void expire(long now) {
        if (now >= earliestDeadline) {
            earliestDeadline = Timing.NEVER;
            waiting.removeIf(ticket -> {
                earliestDeadline = Math.min(earliestDeadline, ticket.deadline > now ? ticket.deadline : Timing.NEVER);
                return ticket.deadline <= now && late.add(ticket);
            });
            earliestDeadline = Math.max(earliestDeadline, now + Timing.TICK_BUSY);
        }
    }

    private void refuse(int most) {
        for (int left = most; left > 0 && !late.isEmpty(); left--) {
            refuse(late.remove(), Call.tooLate(0));
        }
    }

    private void refuse(Ticket ticket, Reply.Failed why) {
        queued.decrementAndGet();
        unheardRefusals.incrementAndGet();
        ticket.refuse(why);
    }

    public void onRefusalHeard() {
        if (unheardRefusals.decrementAndGet() == REFUSALS_AT_ONCE / 2) {
            driver.execute(() -> alarm.ringBy(timing.now()));
        }
    }

    void tick(long now) {
        if (now - lookedAt >= GRACE_NANOS && count() > 0) {
            lookedAt = now;
            dueBy(now - GRACE_NANOS).forEach(ticket -> ticket.onOverdue(OVERDUE));
        }
    }

    private synchronized List<Ticket> dueBy(long time) {
        return open.stream().filter(ticket -> ticket.deadline <= time).toList();
    }

    synchronized void onFailover() {
        window.onInterruption();
        shedder.onAttached(timing.now());
    }

    /** Lets every waiting transaction begin, so that it finds that the client is closed. */
    void close() {
        synchronized (this) {
            closed = true;
        }
        refuse(Integer.MAX_VALUE);
        advance();
        dueBy(Timing.NEVER).forEach(ticket -> ticket.onOverdue(ClientCore.CLOSURE));
    }
}

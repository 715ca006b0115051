package io.twinlog.core.worker;

import io.twinlog.core.disk.Fetched;
import io.twinlog.core.disk.Found;
import io.twinlog.core.disk.Wanted;
import io.twinlog.core.locks.LockOwner;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's calls that wait for disk rows, for a lock, or for proof that a follower is current. They hold up no other call. */
final class ParkedCalls {
    /** After this long, a read on a follower is better off at the lock manager. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final Failure NO_ROOM = ErrorCode.OVERLOADED.failure("too many calls are waiting on this node");
    private static final Failure LATE_READ =
            ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state, or its disk, in time");
    private static final Failure LATE_CALL =
            ErrorCode.TIMED_OUT.failure("the request's time ran out while it waited for a disk read");

    private static final Failure LATE_WRITE =
            ErrorCode.TIMED_OUT.failure("the request's time ran out while it waited for a lock");

    /** A call that has met locks this often goes to the loop, to take locks and with them a place in line. */
    private static final int MOST_BLOCKS = 8;

    private record Ticket(Call call, int waitNumber) {
        boolean isVoid() {
            return call.waitNumber != waitNumber;
        }
    }

    /** The calls that wait for one transaction's locks. */
    private final class Blocked implements LockOwner.Bystanders {
        final LockOwner holder;
        final List<Ticket> tickets = new ArrayList<>();
        final AtomicInteger count = new AtomicInteger();

        Blocked(LockOwner holder) {
            this.holder = holder;
        }

        void add(Ticket ticket) {
            tickets.add(ticket);
            count.lazySet(tickets.size());
        }

        void dropVoidTickets() {
            tickets.removeIf(Ticket::isVoid);
            count.lazySet(tickets.size());
        }

        @Override
        public int count() {
            return count.get();
        }

        @Override
        public void onReleased() {
            worker.execute(() -> {
                blocked.remove(holder, this);
                for (Ticket ticket : tickets) {
                    if (unpark(ticket)) {
                        ticket.call.session.intake.wake(ticket.call);
                    }
                }
                tickets.clear();
            });
        }
    }

    private final Worker worker;
    private final Workplace place;
    private final SequencedSet<Call> parked = new LinkedHashSet<>();

    private final Map<LockOwner, Blocked> blocked = new LinkedHashMap<>();
    /** The reads of this pass that need proof, which they share. */
    private List<Ticket> unasked = new ArrayList<>();

    private @Nullable MemoryState unaskedIn;
    private long nextExpiryNanos;

    ParkedCalls(Worker worker) {
        this.worker = worker;
        this.place = worker.place;
    }

    void awaitCurrent(Call call, MemoryState memory) {
        if (!memory.equals(unaskedIn)) {
            ask();
            unaskedIn = memory;
        }
        if (park(call)) {
            unasked.add(new Ticket(call, call.waitNumber));
        }
    }

    /** At the end of each pass. */
    void ask() {
        List<Ticket> tickets = unasked;
        MemoryState memory = unaskedIn;
        unaskedIn = null;
        if (memory != null && !tickets.isEmpty()) {
            unasked = new ArrayList<>();
            Runnable proved = () -> tickets.forEach(ticket -> onCurrent(ticket, memory));
            place.threads.onLoop(() -> worker.desk.whenCurrent(memory, () -> worker.execute(proved)));
        }
    }

    private void onCurrent(Ticket ticket, MemoryState memory) {
        if (unpark(ticket)) {
            ticket.call.currentIn = memory;
            ticket.call.session.intake.wake(ticket.call);
        }
    }

    /** Inside the gate, so that the lock cannot go meanwhile. One that holds locks must not wait here, where it could deadlock. */
    void awaitRelease(Call call, LockOwner holder) {
        if (call.resting != null || ++call.timesBlocked > MOST_BLOCKS) {
            call.session.intake.handOver(call, true);
        } else if (park(call)) {
            call.awaitsLock = true;
            Blocked line = blocked.get(holder);
            if (line == null) {
                line = new Blocked(holder);
                blocked.put(holder, line);
                holder.add(line);
            }
            line.add(new Ticket(call, call.waitNumber));
        }
    }

    void awaitRows(Call call, List<Wanted> missed) {
        Fetched fetched = call.fetched != null ? call.fetched : new Fetched();
        call.fetched = fetched;
        if (park(call)) {
            Ticket ticket = new Ticket(call, call.waitNumber);
            List<Wanted> wanted = List.copyOf(missed);
            Consumer<List<Found>> done = found -> worker.execute(() -> onRows(ticket, fetched, found));
            place.threads.onLoop(() -> worker.desk.fetch(wanted, fetched, done));
        }
    }

    private void onRows(Ticket ticket, Fetched fetched, List<Found> found) {
        if (unpark(ticket)) {
            fetched.addAll(found);
            if (hasRoomToWait(ticket.call)) {
                ticket.call.session.intake.wake(ticket.call);
            }
        }
    }

    private boolean park(Call call) {
        if (!hasRoomToWait(call)) {
            return false;
        }
        if (!(place.view() instanceof View.Leading)) {
            call.deadlineNanos = Math.min(call.deadlineNanos, place.clock.nowNanos() + PATIENCE_NANOS);
        }
        call.awaitsLock = false;
        return parked.add(call);
    }

    /** Returns false, having refused the call, if there is no room. */
    private static boolean hasRoomToWait(Call call) {
        boolean room = call.chargeForWaiting();
        if (!room) {
            call.session.intake.refuse(call, NO_ROOM);
        }
        return room;
    }

    private boolean unpark(Ticket ticket) {
        boolean waiting = !ticket.isVoid();
        if (waiting) {
            ticket.call.waitNumber++;
            parked.remove(ticket.call);
        }
        return waiting;
    }

    /** They were waiting under other rules, so each is run again from the start. */
    void wakeAll() {
        blocked.clear();
        while (!parked.isEmpty()) {
            Call call = parked.removeFirst();
            call.waitNumber++;
            call.session.intake.wake(call);
        }
    }

    int count() {
        return parked.size();
    }

    /** Ends the calls whose time is up or whose caller is gone. Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (!parked.isEmpty() && nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_PERIOD_NANOS;
            for (Iterator<Call> calls = parked.iterator(); calls.hasNext(); ) {
                Call call = calls.next();
                if (nowNanos >= call.deadlineNanos || call.isOrphan()) {
                    calls.remove();
                    Failure late = call.awaitsLock ? LATE_WRITE : LATE_CALL;
                    call.session.intake.refuse(call, call.binding == null ? LATE_READ : late);
                }
            }
            blocked.values().forEach(Blocked::dropVoidTickets);
        }
        return parked.isEmpty() ? Long.MAX_VALUE : nextExpiryNanos - nowNanos;
    }
}

package io.twinlog.core.worker;

import io.twinlog.core.callers.Line;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.disk.Found;
import io.twinlog.core.disk.Wanted;
import io.twinlog.core.locks.LockOwner;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's calls that wait: for a lock, disk rows, their turn in a line, or proof that a follower is current. They hold up no other call. */
final class ParkedCalls {
    /** After this long, a read on a follower is better off at the lock manager. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final Failure NO_ROOM = ErrorCode.OVERLOADED.failure("too many calls are waiting on this node");
    private static final Failure DISK_BUSY = ErrorCode.OVERLOADED.failure("too many reads are waiting for the disk");
    private static final Failure LATE_READ =
            ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state, or its disk, in time");
    private static final String LOCK = "a lock";
    private static final String ROOM_FOR_ANSWER = "room for its answer";

    /** A call that has met locks this often takes locks itself, and with them a place in line. */
    private static final int MOST_BLOCKS = 8;

    private record Ticket(Call call, int waitNumber) {
        Ticket(Call call) {
            this(call, call.waitNumber);
        }

        boolean isVoid() {
            return call.waitNumber != waitNumber;
        }
    }

    private record Alarm(long atNanos, List<Ticket> tickets) {}

    /** The calls that wait for one transaction's locks. */
    private final class Blocked implements LockOwner.Waiters {
        final LockOwner holder;
        final List<Ticket> bystanders = new ArrayList<>();
        final List<Ticket> lockers = new ArrayList<>();
        final AtomicInteger bystanderCount = new AtomicInteger();
        final AtomicInteger lockerCount = new AtomicInteger();

        Blocked(LockOwner holder) {
            this.holder = holder;
            holder.add(this);
        }

        void add(Ticket ticket) {
            (ticket.call.transaction == null ? bystanders : lockers).add(ticket);
            recount();
        }

        void dropVoidTickets() {
            bystanders.removeIf(Ticket::isVoid);
            lockers.removeIf(Ticket::isVoid);
            recount();
        }

        private void recount() {
            bystanderCount.lazySet(bystanders.size());
            lockerCount.lazySet(lockers.size());
        }

        @Override
        public int count() {
            return bystanderCount.get() + lockerCount.get();
        }

        @Override
        public int bystanders() {
            return bystanderCount.get();
        }

        @Override
        public void onReleased(long pauseNanos) {
            worker.execute(() -> {
                blocked.remove(holder, this);
                bystanders.forEach(ParkedCalls.this::wake);
                alarms.add(new Alarm(place.clock.nowNanos() + pauseNanos, lockers));
            });
        }
    }

    private final Worker worker;
    private final Workplace place;
    private final SequencedSet<Call> parked = new LinkedHashSet<>();
    private final Map<LockOwner, Blocked> blocked = new LinkedHashMap<>();
    private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));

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
        if (park(call, "the lock manager's word")) {
            unasked.add(new Ticket(call));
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
        if (!ticket.isVoid()) {
            ticket.call.currentIn = memory;
            wake(ticket);
        }
    }

    void awaitRelease(Call call, LockOwner holder) {
        if (call.transaction == null && ++call.timesBlocked > MOST_BLOCKS) {
            call.takesLocks = true;
            call.session.intake.wake(call);
        } else if (park(call, LOCK)) {
            blocked.computeIfAbsent(holder, Blocked::new).add(new Ticket(call));
        }
    }

    void awaitRows(Call call, List<Wanted> missed) {
        if (call.fetched == null && !place.diskRows.canFetchWithin(call.deadlineNanos - place.clock.nowNanos())) {
            call.session.intake.refuse(call, DISK_BUSY);
            return;
        }
        Fetched fetched = call.fetched != null ? call.fetched : new Fetched();
        call.fetched = fetched;
        if (park(call, "a disk read")) {
            Ticket ticket = new Ticket(call);
            List<Wanted> wanted = List.copyOf(missed);
            Consumer<List<Found>> done = found -> worker.execute(() -> onRows(ticket, fetched, found));
            place.threads.onLoop(() -> worker.desk.fetch(wanted, fetched, done));
        }
    }

    private void onRows(Ticket ticket, Fetched fetched, List<Found> found) {
        if (!ticket.isVoid()) {
            fetched.addAll(found);
            if (ticket.call.chargeForWaiting(true)) {
                wake(ticket);
            } else {
                parked.remove(ticket.call);
                ticket.call.session.intake.refuse(ticket.call, NO_ROOM);
            }
        }
    }

    /** Each of these three returns true if it is the call's turn. Otherwise the call waits for that, or has been refused. */
    boolean mayRunLarge(Call call) {
        if (call.runPass == null) {
            // One that may have run would be refused with an unknown outcome, so it waits for as long as it can.
            call.runPass =
                    call.session.largeRuns.join(1, call.mayHaveRun ? Long.MAX_VALUE : call.deadlineNanos, onTurn(call));
        }
        return awaitTurn(call, call.runPass, "its turn to run");
    }

    boolean mayAnswer(Call call, int bytes) {
        if (call.session.answers.hasShareFor(bytes)) {
            call.answerPass = Call.leave(call.answerPass);
            return true;
        }
        if (call.answerPass == null) {
            call.answerPass = call.session.largeAnswers.join(1, call.deadlineNanos, onTurn(call));
            call.answerBytes = bytes;
        }
        return awaitTurnAfterRun(call, call.answerPass, ROOM_FOR_ANSWER);
    }

    boolean mayCommitOnDisk(Call call, long weight) {
        if (call.diskPass == null || call.diskPass.weight() < weight / 2) {
            call.diskPass = Call.leave(call.diskPass);
            call.diskPass = call.session.diskCommits.join(weight, call.deadlineNanos, onTurn(call));
        }
        return awaitTurnAfterRun(call, call.diskPass, "the disk log");
    }

    private boolean awaitTurnAfterRun(Call call, Line.Pass pass, String what) {
        if (pass.isAdmitted()) {
            return true;
        }
        call.leaveRunLine();
        return awaitTurn(call, pass, what);
    }

    private Runnable onTurn(Call call) {
        Ticket ticket = new Ticket(call);
        return () -> worker.execute(() -> wake(ticket));
    }

    private boolean awaitTurn(Call call, Line.Pass pass, String what) {
        if (pass.isAdmitted()) {
            return true;
        }
        if (pass.isOut()) {
            refuseAsHopeless(call, what);
        } else if (call.chargeForWaiting(true)) {
            call.waitsFor = what;
            parked.add(call);
        } else {
            call.session.intake.refuse(call, NO_ROOM);
        }
        return false;
    }

    private static void refuseAsHopeless(Call call, String what) {
        call.session.intake.refuse(
                call, ErrorCode.OVERLOADED.failure("the request would wait for " + what + " past its deadline"));
    }

    /** Returns false, having refused the call, if there is no room. */
    private boolean park(Call call, String what) {
        call.leaveLines();
        if (!call.chargeForWaiting(!what.equals(LOCK))) {
            call.session.intake.refuse(call, NO_ROOM);
            return false;
        }
        if (!(place.view() instanceof View.Leading)) {
            call.deadlineNanos = Math.min(call.deadlineNanos, place.clock.nowNanos() + PATIENCE_NANOS);
        }
        call.waitsFor = what;
        return parked.add(call);
    }

    private void wake(Ticket ticket) {
        if (!ticket.isVoid()) {
            wake(ticket.call);
        }
    }

    /** Does nothing unless the call waits. */
    void wake(Call call) {
        if (parked.remove(call)) {
            call.waitNumber++;
            if (call.stopWaitingInLine()) {
                call.session.intake.wake(call);
            } else {
                refuseAsHopeless(call, call.waitsFor);
            }
        }
    }

    /** They were waiting under other rules, so each is run again from the start. */
    void wakeAll() {
        blocked.clear();
        List.copyOf(parked).forEach(this::wake);
    }

    /** A session has closed, and others may wait for its locks. */
    void reviewSoon() {
        nextExpiryNanos = Math.min(nextExpiryNanos, place.clock.nowNanos() + EXPIRY_PERIOD_NANOS / 4);
    }

    int count() {
        return parked.size();
    }

    /** Wakes the calls whose pause is over, and ends the calls and transactions whose time is up or whose caller is gone. */
    void poll(long nowNanos) {
        while (!alarms.isEmpty() && alarms.element().atNanos <= nowNanos) {
            alarms.remove().tickets.forEach(this::wake);
        }
        if (hasDeadlines() && nowNanos >= nextExpiryNanos) {
            nextExpiryNanos = nowNanos + EXPIRY_PERIOD_NANOS;
            List.copyOf(parked).forEach(call -> review(call, nowNanos));
            worker.transactions.expire(nowNanos);
            blocked.values().forEach(Blocked::dropVoidTickets);
        }
    }

    private void review(Call call, long nowNanos) {
        if (nowNanos >= call.deadlineNanos || call.isOrphan()) {
            if (parked.remove(call)) {
                call.session.intake.refuse(
                        call,
                        call.binding == null
                                ? LATE_READ
                                : ErrorCode.TIMED_OUT.failure(
                                        "the request's time ran out while it waited for " + call.waitsFor));
            }
        } else if (call.waitsFor.equals(ROOM_FOR_ANSWER) && call.session.answers.hasShareFor(call.answerBytes)) {
            wake(call);
        }
    }

    private boolean hasDeadlines() {
        return !parked.isEmpty() || !worker.transactions.isEmpty();
    }

    /** The nanoseconds until {@link #poll} has more to do. */
    long waitNanos(long nowNanos) {
        long next = Math.min(
                hasDeadlines() ? nextExpiryNanos : Long.MAX_VALUE,
                alarms.isEmpty() ? Long.MAX_VALUE : alarms.element().atNanos);
        return next == Long.MAX_VALUE ? next : Math.max(0, next - nowNanos);
    }
}

package io.twinlog.node.sessions;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.diskrows.FetchedRows;
import io.twinlog.transactions.diskrows.RowsInTransit;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.state.MemoryState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker's calls that wait: for a lock, disk rows, their turn in a line, or proof that a follower is current. They hold up no other call. */
final class ParkedCalls {
    /** After this long, a read on a follower is better off at the lock manager. */
    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(Limits.READ_PATIENCE_MS);

    private static final long EXPIRY_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A review wakes disk commits with this much in results. More would run again only to find the room taken. */
    private static final long WOKEN_RESULT_BYTES = 8 << 20;

    /** A disk commit that finds room in this last part of its time is refused, since its answer might come too late. */
    private static final int LAST_PART = 8;

    private static final long NOT_FOR_DISK = Long.MIN_VALUE;
    private static final Failure NO_ROOM = ErrorCode.OVERLOADED.failure("too many calls are waiting on this node");
    private static final Failure DISK_BUSY = ErrorCode.OVERLOADED.failure("too many reads are waiting for the disk");
    private static final Failure LATE_READ =
            ErrorCode.UNAVAILABLE.failure("this node could not reach a confirmed state, or its disk, in time");

    /** One wait of one call. A wake-up that comes after it has ended does nothing. */
    private final class Ticket {
        final Call call;

        final Wait waitsFor;
        final long sinceNanos = place.clock.nowNanos();

        AdmissionQueue.@Nullable Pass pass;

        /** When it began to wait for the disk, if it does. */
        long diskWaitBeganNanos = NOT_FOR_DISK;

        /** What that wait takes of its client's {@link DiskCredit}, if it is of a write. */
        long creditBytes;
        /** What the call held as that wait began. */
        long heldBytes;

        Ticket(Call call, Wait waitsFor) {
            this.call = call;
            this.waitsFor = waitsFor;
        }

        boolean isVoid() {
            return !equals(parked.get(call));
        }

        AdmissionQueue.Pass join(AdmissionQueue.Caller line, long weight, boolean urgent, long deadlineNanos) {
            pass = line.join(weight, urgent, deadlineNanos, () -> worker.execute(() -> wake(this)));
            return pass;
        }
    }

    private record Alarm(long atNanos, List<Ticket> tickets) {}

    /** The calls that wait for one transaction's locks. */
    private final class Blocked extends LockOwner.Waiters {
        final LockOwner holder;
        final List<Ticket> bystanders = new ArrayList<>();
        final List<Ticket> lockers = new ArrayList<>();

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
            setCount(bystanders.size() + lockers.size(), bystanders.size());
        }

        @Override
        protected void onPassedOn() {
            worker.execute(this::wakeLine);
        }

        /**
         * The one-shot calls further back will most likely get their turns too, each right after the one before. If each were woken
         * only then, new calls would join the line as fast as it moved. One that is woken in vain is not woken early again.
         */
        private void wakeLine() {
            Queue<Blocked> line = new ArrayDeque<>(List.of(this));
            for (Blocked next = line.poll(); next != null; next = line.poll()) {
                for (Ticket ticket : List.copyOf(next.lockers)) {
                    LockingTransaction waiting = ticket.isVoid() ? null : ticket.call.transaction;
                    boolean isEarly = !next.equals(this);
                    if (waiting == null || (isEarly && (ticket.call.isPart() || waiting.wasWokenEarly))) {
                        continue;
                    }
                    waiting.wasWokenEarly |= isEarly;
                    Blocked behind = ticket.call.isPart() ? null : blocked.get(waiting.owner);
                    wake(ticket);
                    if (behind != null) {
                        line.add(behind);
                    }
                }
                next.dropVoidTickets();
            }
        }

        @Override
        protected void onReleased(long pauseNanos) {
            worker.execute(() -> {
                blocked.remove(holder, this);
                bystanders.forEach(ParkedCalls.this::wake);
                alarms.add(new Alarm(place.clock.nowNanos() + pauseNanos, lockers));
            });
        }
    }

    private final Worker worker;
    private final WorkerGroup place;
    private final Map<Call, Ticket> parked = new LinkedHashMap<>();
    private final Map<LockOwner, Blocked> blocked = new LinkedHashMap<>();
    private final Queue<Alarm> alarms = new PriorityQueue<>(Comparator.comparingLong(Alarm::atNanos));

    /** The reads of this pass that need proof, which they share. */
    private List<Ticket> unasked = new ArrayList<>();

    private @Nullable MemoryState unaskedIn;
    private long nextExpiryNanos;
    private long wokenResultBytes;

    ParkedCalls(Worker worker) {
        this.worker = worker;
        this.place = worker.place;
    }

    void awaitCurrent(Call call, MemoryState memory) {
        if (!memory.equals(unaskedIn)) {
            ask();
            unaskedIn = memory;
        }
        Ticket ticket = new Ticket(call, new Wait.Proof());
        if (park(ticket, true)) {
            unasked.add(ticket);
        }
    }

    /** Runs at the end of each pass. */
    void ask() {
        List<Ticket> tickets = unasked;
        MemoryState memory = unaskedIn;
        unaskedIn = null;
        if (memory != null && !tickets.isEmpty()) {
            unasked = new ArrayList<>();
            Runnable proved = () -> tickets.forEach(ticket -> onCurrent(ticket, memory));
            place.threads.onLoop(() -> worker.loopRequests.whenCurrent(memory, () -> worker.execute(proved)));
        }
    }

    private void onCurrent(Ticket ticket, MemoryState memory) {
        if (!ticket.isVoid()) {
            ticket.call.freshness = new Call.Freshness.Proved(memory);
            wake(ticket);
        }
    }

    void awaitRelease(Call call, LockOwner holder) {
        Ticket ticket = new Ticket(call, new Wait.Lock());
        call.waitedForLock = true;
        call.times.onLock(holder.origin());
        call.timesBlocked += call.transaction == null ? 1 : 0;
        if (call.transaction == null && call.hasMetLocksOften()) {
            call.takesLocks = true;
            call.session.intake.wake(call);
        } else if (park(ticket, false)) {
            blocked.computeIfAbsent(holder, Blocked::new).add(ticket);
        }
    }

    /** For a heavy call that the worker group {@link WorkerGroup#suspects suspects}. It is known never to have committed. */
    void awaitSpareNode(Call call) {
        call.dropOneShotLocks();
        var _ = park(new Ticket(call, new Wait.SpareNode()), false);
    }

    /** For a disk commit whose result has no room until earlier commits have ended. */
    void awaitRoomForResult(Call call, int bytes, BooleanSupplier hasRoom) {
        call.dropOneShotLocks();
        var _ = park(new Ticket(call, new Wait.RoomForResult(bytes, hasRoom)), true);
    }

    void awaitRows(Call call, List<FetchRequest> missed) {
        if (call.fetched == null
                && !call.session.diskBacklog.isSmall()
                && !place.diskRows.canFetchWithin(call.deadlineNanos - place.clock.nowNanos())) {
            call.session.intake.refuse(call, DISK_BUSY);
            return;
        }
        FetchedRows fetched = call.fetched != null
                ? call.fetched
                : new FetchedRows().by(call.session.link().principal());
        call.fetched = fetched;
        call.wantedBytes = missed.stream().mapToLong(FetchRequest::bytes).sum();
        Ticket ticket = new Ticket(call, new Wait.DiskRead());
        if (park(ticket, true)) {
            countAsDiskWait(ticket);
            Operation operation = call.operation;
            Consumer<List<FetchResult>> done = found -> {
                if (operation != null) {
                    operation.onFetched(found);
                }
                RowsInTransit inTransit = place.diskRows.inTransit();
                long bytes = inTransit.add(found);
                worker.execute(() -> {
                    if (inTransit.remove(bytes)) {
                        // The loop's next pass lets the disk go on.
                        place.threads.onLoop(() -> {});
                    }
                    onRows(ticket, fetched, found);
                });
            };
            place.threads.onLoop(() -> worker.loopRequests.fetch(missed, fetched, done));
        }
    }

    private void onRows(Ticket ticket, FetchedRows fetched, List<FetchResult> found) {
        if (!ticket.isVoid()) {
            fetched.addAll(found);
            ticket.call.wantedBytes = 0;
            end(ticket, ticket.call.chargeForWaiting(true) ? null : NO_ROOM);
        }
    }

    /** Each of these three returns true if it is the call's turn. Otherwise the call waits for that, or has been refused. */
    boolean mayRunLarge(Call call) {
        if (call.runPass != null || (call.mayHaveRun() && call.encoded.bytes() <= Call.SMALL_BYTES)) {
            return true;
        }
        Ticket ticket = new Ticket(call, new Wait.TurnToRun());
        // A call that may have run would be refused with an unknown outcome, so it waits for as long as it can.
        call.runPass =
                ticket.join(call.session.largeRuns, 1, false, call.mayHaveRun() ? Long.MAX_VALUE : call.deadlineNanos);
        return awaitTurn(ticket, call.runPass);
    }

    boolean mayAnswer(Call call, int bytes) {
        if (call.session.answers.hasShareFor(bytes)) {
            call.answerPass = Call.leave(call.answerPass);
        } else if (call.answerPass == null) {
            Ticket ticket = new Ticket(call, new Wait.RoomForAnswer(bytes));
            call.answerPass = ticket.join(call.session.largeAnswers, 1, false, call.deadlineNanos);
            return awaitTurn(ticket, call.answerPass);
        }
        return true;
    }

    boolean mayCommitOnDisk(Call call, long weight) {
        if (call.diskPass != null && call.diskPass.weight() >= weight / 2) {
            return true;
        }
        Ticket ticket = new Ticket(call, new Wait.DiskLog());
        call.leaveDiskLine();
        call.diskPass = ticket.join(call.session.diskCommits, weight, call.isContended(), call.deadlineNanos);
        boolean admitted = awaitTurn(ticket, call.diskPass);
        if (!ticket.isVoid()) {
            countAsDiskWait(ticket);
        } else if (admitted) {
            call.session.diskCredit.onTaken(call);
        }
        return admitted;
    }

    private void countAsDiskWait(Ticket ticket) {
        ticket.diskWaitBeganNanos = place.clock.nowNanos();
        Call call = ticket.call;
        boolean isOfAWrite = ticket.waitsFor instanceof Wait.DiskLog || (call.transaction != null && !call.isPart());
        ticket.heldBytes = Call.WAITING_BYTES + call.heldBytes() + call.encoded.bytes();
        call.session.diskBacklog.onWaitBegun(isOfAWrite, ticket.heldBytes, ticket.diskWaitBeganNanos);
        if (isOfAWrite) {
            ticket.creditBytes = call.session.diskCredit.onWaitBegun(call);
            call.session.diskCredit.onTaken(call);
        }
    }

    private boolean awaitTurn(Ticket ticket, AdmissionQueue.Pass pass) {
        Call call = ticket.call;
        if (pass.isAdmitted()) {
            return true;
        } else if (!pass.equals(call.runPass)) {
            call.leaveRunLine();
        }
        parked.put(call, ticket);
        if (pass.isOut()) {
            wake(ticket);
        } else if (!call.chargeForWaiting(true) && !call.mayHaveRun()) {
            // One that may have run is large, and stays in its frame, which is paid for.
            end(ticket, NO_ROOM);
        }
        return false;
    }

    /** Returns false, having refused the call, if there is no room. */
    private boolean park(Ticket ticket, boolean briefly) {
        Call call = ticket.call;
        call.leaveLines();
        if (call.session.isOutOfHeap() || !call.chargeForWaiting(briefly)) {
            call.session.intake.refuse(call, NO_ROOM);
            return false;
        }
        if (!(place.view() instanceof TableView.Leading)) {
            call.deadlineNanos = Math.min(call.deadlineNanos, place.clock.nowNanos() + PATIENCE_NANOS);
        }
        parked.put(call, ticket);
        return true;
    }

    /** Does nothing unless the call waits. */
    void wake(Call call) {
        Ticket ticket = parked.get(call);
        if (ticket != null) {
            wake(ticket);
        }
    }

    private void wake(Ticket ticket) {
        end(ticket, ticket.pass == null || !ticket.pass.isOut() ? null : tooLate(ticket));
    }

    private static Failure tooLate(Ticket ticket) {
        return ErrorCode.OVERLOADED.failure(
                "the request would wait for " + ticket.waitsFor.describe() + " past its deadline");
    }

    /** The call is refused, or else runs again. It then keeps only the passes that have been admitted. */
    private void end(Ticket ticket, @Nullable Failure refusal) {
        Call call = ticket.call;
        if (!parked.remove(call, ticket)) {
            return;
        }
        call.times.addWait(ticket.waitsFor.describe(), place.clock.nowNanos() - ticket.sinceNanos);
        if (ticket.diskWaitBeganNanos != NOT_FOR_DISK) {
            long now = place.clock.nowNanos();
            call.session.diskBacklog.onWaitEnded(
                    ticket.creditBytes > 0, ticket.heldBytes, refusal == null, ticket.diskWaitBeganNanos, now);
            if (ticket.creditBytes > 0) {
                call.session.diskCredit.onWaitEnded(
                        ticket.creditBytes, refusal == null, now - ticket.diskWaitBeganNanos);
            }
        }
        if (refusal != null) {
            call.session.intake.refuse(call, refusal);
            return;
        } else if (ticket.pass != null && !ticket.pass.isAdmitted()) {
            call.leaveLines();
        }
        call.session.intake.wake(call);
    }

    /** Runs each parked call again from the start, since it began to wait under other rules. */
    void wakeAll() {
        blocked.clear();
        List.copyOf(parked.values()).forEach(this::wake);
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
            wokenResultBytes = 0;
            List.copyOf(parked.values()).forEach(ticket -> review(ticket, nowNanos));
            worker.transactions.expire(nowNanos);
            blocked.values().forEach(Blocked::dropVoidTickets);
        }
    }

    private void review(Ticket ticket, long nowNanos) {
        Call call = ticket.call;
        if (nowNanos >= call.deadlineNanos || call.isOrphan()) {
            String why = "the request's time ran out while it waited for " + ticket.waitsFor.describe();
            // A read that is told of a time-out goes to the lock manager, where it can wait for longer.
            boolean triesOtherNodes = call.binding == null && !(ticket.waitsFor instanceof Wait.SpareNode);
            end(ticket, triesOtherNodes ? LATE_READ : ErrorCode.TIMED_OUT.failure(why));
            return;
        }
        switch (ticket.waitsFor) {
            case Wait.RoomForResult room -> reviewRoomForResult(ticket, room, nowNanos);
            case Wait.RoomForAnswer(int bytes) when call.session.answers.hasShareFor(bytes) -> wake(ticket);
            case Wait.SpareNode _ when !place.suspects(call) -> wake(ticket);
            default -> {}
        }
    }

    private void reviewRoomForResult(Ticket ticket, Wait.RoomForResult room, long nowNanos) {
        try {
            if (wokenResultBytes >= WOKEN_RESULT_BYTES || !room.hasCome().getAsBoolean()) {
                return;
            }
        } catch (Failure refusal) {
            end(ticket, refusal);
            return;
        }
        Call call = ticket.call;
        if (call.deadlineNanos - nowNanos < TimeUnit.MILLISECONDS.toNanos(call.encoded.timeoutMs()) / LAST_PART) {
            end(ticket, tooLate(ticket));
        } else {
            wokenResultBytes += room.bytes();
            wake(ticket);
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

package io.twinlog.node.sessions;

import io.twinlog.ports.Access;
import io.twinlog.ports.Caps;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.admission.BulkLimiter;
import io.twinlog.transactions.admission.Credit;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.admission.HeapMeter;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.execute.ProgramSource;
import io.twinlog.transactions.execute.SchemaChanges;
import io.twinlog.transactions.execute.SiteOperations;
import io.twinlog.transactions.site.SiteRequest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Takes a session's calls from its inbox in order. Each is dropped, refused, handed to the loop, held back for lack of
 * room, or given to the worker to run. A call is shed before any work on it: here, or by {@link ExpiredCalls}.
 */
final class Intake {
    private static final Logger LOG = NodeLog.of(Intake.class);

    /** A turn ends after this many messages that gave the worker nothing to run. */
    private static final int MOST_PASSED = 1024;

    private static final Failure OVER_RATE = ErrorCode.OVERLOADED.failure("the credential is at the cap on its rate");
    private static final Failure TOO_MANY_RENEWALS = ErrorCode.OVERLOADED.failure("too many renewals at once");
    private static final Failure LOOP_BUSY =
            ErrorCode.OVERLOADED.failure("the credential reads the change log or past tables too often");
    private static final Failure TOO_LATE = ErrorCode.TIMED_OUT.failure("its time ran out before it could run");
    private static final Failure TOO_LATE_TO_READ =
            ErrorCode.TIMED_OUT.failure("it has too little time left to wait for a disk read");
    /** A call that has waited this long for its turn shows that more is asked for than the cluster can do. */
    private static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

    private static final long[] NONE = {};
    private static final long NO_PROGRAM = Long.MIN_VALUE;

    final SerialCaller serial = new SerialCaller();
    Caps caps = Caps.NONE;
    BulkLimiter.Caller bulk;

    private final Session session;
    private final Worker worker;
    private final WorkerGroup place;
    private final FairQueue<Intake>.Share share;

    private final Credit credit;
    private final SessionPrograms programs;

    /** Calls that were taken and must be taken again, before any new one. */
    private final ArrayDeque<Call> returned = new ArrayDeque<>(2);

    /** The calls to take again that others wait behind. They go first. */
    private final ArrayDeque<Call> awaited = new ArrayDeque<>(0);

    /** The calls that were sent again and had never run. They go before those that were sent later. */
    private final ArrayDeque<Call> resent = new ArrayDeque<>(0);

    private final HeldWrites heldWrites;

    private @Nullable SessionBinding binding;
    private Version boundRecord = Version.ZERO;
    private long lastSequence;
    private long confirmedBelow;
    private long[] unconfirmed = NONE;

    /** The next calls' timeouts count from this moment or a later one, if the client has named it. */
    private long sentAtNanos = Long.MAX_VALUE;

    /** When the first call that was read in this turn had arrived. */
    private long arrivedNanos = Long.MAX_VALUE;

    /** For the next one-shot calls, or zero. */
    private int resultLimit;

    private boolean stalled;

    /** Its place in the line for large runs, while a large program is next to be prepared. */
    private AdmissionQueue.@Nullable Pass preparing;

    private long largeProgram = NO_PROGRAM;
    private long coldProgram = NO_PROGRAM;

    Intake(Session session, MemoryPool.Account requests) {
        this.heldWrites = new HeldWrites(requests);
        this.session = session;
        this.worker = session.worker;
        this.place = worker.place;
        this.share = worker.queue.newShare(this);
        this.bulk = place.bulkLimiter.newCaller("");

        this.credit = new Credit(place.clock.nowNanos());
        this.programs =
                new SessionPrograms(place.programs, place.budget.programs().newAccount());
    }

    /** The caller has authenticated. */
    void identify(Access access) {
        caps = access.caps();
        bulk = place.bulkLimiter.newCaller(access.principal());
        share.belongTo(access.principal());
    }

    void bind(SessionBinding newBinding, Version record) {
        binding = newBinding;
        boundRecord = record;
        lastSequence = 0;
        grantCredit();
    }

    private void grantCredit() {
        session.outbox.send(new Reply.Credit(credit.grant()));
    }

    /** A confirmation may name calls that their client has given up on, and that are still in the inbox. */
    void noteConfirmed(Request.Confirm confirm) {
        if (confirm.below() >= confirmedBelow) {
            long[] except = confirm.except().clone();
            Arrays.sort(except);
            session.waiting.add(-(long) Long.BYTES * unconfirmed.length);
            boolean room = except.length == 0 || session.waiting.take((long) Long.BYTES * except.length);
            unconfirmed = room ? except : NONE;
            confirmedBelow = room ? confirm.below() : Math.min(confirm.below(), except[0]);
        }
    }

    /** On arrival, steps over a call. A renewal goes at once, since a backlog of calls must not cost a client its lease. */
    void screenCall(Inbox.Frame frame, ByteSource in) {
        int start = in.position();
        worker.screened.read(in);
        session.expired.onArrived(frame, worker.screened);
        if (worker.screened.isRenewal() && binding != null) {
            Call call = worker.newCall(session);
            call.read(session, frame, new ByteSource(in.array(), start, in.position() - start), frame.arrivedNanos);
            call.binding = binding;
            if (session.link().hasRoomOutOfTurn()) {
                var _ = dispatch(call);
            } else {
                refuse(call, TOO_MANY_RENEWALS);
            }
        }
        worker.screened.clear();
    }

    void onFrame() {
        if (binding != null) {
            binding.noteHeard();
        }
        if (!stalled) {
            share.join();
        }
    }

    /** Lets a stalled session try again. Returns whether it was stalled. */
    boolean resume() {
        boolean was = stalled;
        if (stalled && !bulk.rests(place.clock.nowNanos())) {
            stalled = false;
            share.join();
        }
        return was;
    }

    /**
     * The next call for the worker to run, or null if the turn is over.
     *
     * @param first false if earlier calls of this turn have yet to run, which nothing may then overtake
     */
    @Nullable
    Call next(boolean first, long nowNanos) {
        try {
            return take(first, nowNanos);
        } catch (MalformedException e) {
            // Screening looks only at the outside of each message, so any decoding here may be the first to fail.
            session.closeAsMalformed(e);
            return null;
        }
    }

    private @Nullable Call take(boolean first, long nowNanos) {
        if (!heldWrites.isEmpty() && !session.outbox.isCongested()) {
            heldWrites.removeExpired(nowNanos, call -> refuse(call, TOO_LATE));
        }
        for (int passed = 0; passed < MOST_PASSED && !stalled && !session.isClosed(); passed++) {
            // Room is shared with other cores, so it is looked at only once for a turn of calls that all run here.
            if ((first || passed > 0)
                    && (!session.outbox.hasRoom() || session.link().isFull())) {
                stall();
                if (!session.outbox.hasRoom()) {
                    standAside();
                }
                break;
            }
            if (!first && bulk.lastWasBulk()) {
                break;
            }
            Call call = toTakeAgain().pollFirst();
            boolean isNew = call == null;
            boolean isDiskFull = isNew && session.diskBacklog.isFull(nowNanos);
            if (isNew && !isDiskFull && !heldWrites.isEmpty()) {
                call = heldWrites.removeFirst();
            } else if (isNew) {
                ByteSource in = session.inbox.unread();
                if (in == null) {
                    if (!heldWrites.isEmpty()) {
                        stall();
                    }
                    break;
                } else if (isDiskFull && !(session.diskBacklog.isMostlyWrites() && heldWrites.hasRoom())) {
                    stall();
                } else if (EncodedCall.comesNext(in)) {
                    call = read(in);
                    if (call != null && isDiskFull && mayWriteDisk(call)) {
                        heldWrites.add(call);
                        share.charge(call.encoded.bytes() / 8);
                        call = null;
                    }
                } else if (!takeMessage(in, first)) {
                    break;
                }
            }
            if (call != null && !isShed(call, nowNanos)) {
                call.large |= isLikelyLarge(call);
                if (isNew && !call.mayHaveRun() && session.link().hasLookUps()) {
                    // This call would overtake those that were sent again before it.
                    putBack(call);
                    stall();
                } else if (!first && (call.large || !runsHere(call))) {
                    putBack(call);
                    break;
                } else if (admit(call, first, nowNanos)) {
                    return call;
                }
            }
            share.charge(1);
        }
        return null;
    }

    /** A large program is decoded only in its turn to run, so it is taken for one that does. */
    private boolean mayWriteDisk(Call call) {
        if (!call.encoded.isRun() || call.mayHaveRun()) {
            return false;
        } else if (call.large && call.prepared == null) {
            return true;
        }
        try {
            check(call);
        } catch (RuntimeException reportedInItsTurn) {
            return false;
        }
        return Objects.requireNonNull(call.program).mayWriteDisk(place.schema());
    }

    /**
     * Takes the plain calls that come next in the first frame, and returns their bytes. It follows a call that {@link #next} has given, so
     * the turn has room. Whatever it leaves is for {@code next} to judge.
     */
    long takePlain(CallQueue queue, long roomBytes, long nowNanos) {
        SessionBinding bound = binding;
        ByteSource in = session.inbox.unread();
        if (bound == null || in == null || !mayTakePlain(nowNanos)) {
            return 0;
        }
        Inbox.Frame frame = session.inbox.first();
        long sentAt = Math.min(sentAtNanos, frame.arrivedNanos);
        CallQueue.Sender sender = new CallQueue.Sender(
                session, bound, frame, in.array(), sentAt, resultLimit > 0 ? resultLimit : Integer.MAX_VALUE);
        ByteSource ahead = new ByteSource(in.array(), in.position(), in.remaining());
        EncodedCall call = worker.screened;
        int bytes = 0;
        while (bytes < roomBytes && !queue.isFull() && ahead.hasRemaining() && EncodedCall.comesNext(ahead)) {
            call.read(ahead);
            long deadlineNanos = sentAt + TimeUnit.MILLISECONDS.toNanos(call.timeoutMs());
            SessionPrograms.Slot program = nowNanos < deadlineNanos ? programIfPlain(call) : null;
            if (program == null) {
                break;
            }
            queue.addPlain(sender, call, program, deadlineNanos);
            credit.onTaken(call.timeoutMs());
            lastSequence = call.sequence();
            bytes += call.bytes();
        }
        call.clear();
        in.skip(bytes);
        arrivedNanos = bytes > 0 ? Math.min(arrivedNanos, frame.arrivedNanos) : arrivedNanos;
        return bytes;
    }

    private boolean mayTakePlain(long nowNanos) {
        return !stalled
                && toTakeAgain().isEmpty()
                && heldWrites.isEmpty()
                && !session.isOwn()
                && !session.inbox.first().hasRefusals()
                && !session.link().hasLookUps()
                && !session.diskBacklog.isFull(nowNanos)
                && !caps.limitsRate()
                && !bulk.lastWasBulk()
                && !bulk.rests(nowNanos);
    }

    private SessionPrograms.@Nullable Slot programIfPlain(EncodedCall call) {
        if (!call.isRun()
                || call.preparedId() < 0
                || call.firstSent() != null
                || call.bytes() > Call.SMALL_BYTES
                || isSettled(call.sequence())
                || !expectsNothingOf(call.preparedId())) {
            return null;
        }
        SessionPrograms.Slot slot = programs.get(call.preparedId());
        try {
            call.check();
        } catch (RuntimeException reportedInItsTurn) {
            return null;
        }
        return slot.refusal() == null && slot.bytes() <= Call.SMALL_BYTES ? slot : null;
    }

    /** Whether a call of this prepared program is likely neither to be large nor to need the disk. */
    boolean expectsNothingOf(int preparedId) {
        long program = programOf(preparedId, false);
        return program != largeProgram && program != coldProgram;
    }

    void chargePlain(long work) {
        bulk.onRun(work, 0);
        share.charge(work);
    }

    /** A call is not taken for large if that would get it refused. */
    private boolean isLikelyLarge(Call call) {
        return call.encoded.hasProgram()
                && programOf(call.encoded) == largeProgram
                && !call.holdsAPlace()
                && place.hasRoomBesideDiskLog(call, 0);
    }

    private ArrayDeque<Call> toTakeAgain() {
        return !awaited.isEmpty() ? awaited : !resent.isEmpty() ? resent : returned;
    }

    /** Returns false if the turn is over: the message was long, or it has to wait and is left unread. */
    private boolean takeMessage(ByteSource in, boolean first) {
        int start = in.position();
        if (EncodedProgram.comesNext(in)) {
            if (in.remaining() > 2 * Call.SMALL_BYTES && !mayPrepareLarge()) {
                return false;
            }
            prepare(EncodedProgram.read(in));
            preparing = Call.leave(preparing);
            share.charge((in.position() - start) / 8);
            return in.position() - start <= Call.SMALL_BYTES;
        }
        if (!first && RequestDecoder.isOrderedNext(in)) {
            return false;
        }
        Request request = RequestDecoder.read(in);
        sentAtNanos = ExpiredCalls.sentAtAfter(request, sentAtNanos);
        session.expired.onTaken(request);
        if (request instanceof Request.ResultLimit limit) {
            resultLimit = limit.bytes();
        } else if (request instanceof Request.Attach || request instanceof Request.Unwatch) {
            session.link().hand(request);
        }
        return true;
    }

    private void prepare(EncodedProgram program) {
        if (!programs.prepare(program, session.link().access())) {
            session.outbox.send(new Reply.Unprepared(program.id()));
        }
    }

    /** Returns null for a call that gets no answer here. */
    private @Nullable Call read(ByteSource in) {
        Inbox.Frame frame = session.inbox.first();
        boolean isRefused = frame.isRefused(in.position());
        Call call = worker.newCall(session);
        call.read(session, frame, in, Math.min(sentAtNanos, frame.arrivedNanos));
        EncodedCall encoded = call.encoded;
        if (!encoded.isLocal()) {
            if (!encoded.isRenewal()) {
                credit.onTaken(encoded.timeoutMs());
                arrivedNanos = Math.min(arrivedNanos, frame.arrivedNanos);
            }
            long sequence = encoded.sequence();
            if (binding == null || encoded.isRenewal() || isSettled(sequence)) {
                worker.recycle(call);
                return null;
            }
            lastSequence = sequence;
            call.binding = binding;
            Request.FirstSent firstSent = encoded.firstSent();
            if (firstSent != null
                    && (sequence <= binding.highestRecorded()
                            || !firstSent.session().equals(boundRecord))) {
                call.history = Call.History.MAY_HAVE_RUN;
            }
        }
        if (isRefused) {
            worker.recycle(call);
            return null;
        }
        if (resultLimit > 0 && encoded.isRun()) {
            call.mostResultBytes = resultLimit;
        }
        call.large = encoded.bytes() > Call.SMALL_BYTES;
        if (encoded.hasProgram() && encoded.preparedId() >= 0) {
            SessionPrograms.Slot slot = programs.get(encoded.preparedId());
            call.prepared = slot;
            call.large |= slot.bytes() > Call.SMALL_BYTES;
        }
        return call;
    }

    /** Whether a call with this number has been taken, or its client has given up on it. */
    private boolean isSettled(long sequence) {
        return sequence <= lastSequence
                || (sequence < confirmedBelow && Arrays.binarySearch(unconfirmed, sequence) < 0);
    }

    /** For a call in the inbox that has never run. Returns false if nobody waits for its answer. */
    boolean refuseOutOfTurn(EncodedCall call) {
        boolean isAwaited = call.isLocal() || (binding != null && binding.isLive() && !isSettled(call.sequence()));
        if (isAwaited) {
            session.outbox.send(
                    new Reply.Failed(call.sequence(), place.pong().epoch(), TOO_LATE.code(), TOO_LATE.getMessage()));
        }
        return isAwaited;
    }

    private static boolean runsHere(Call call) {
        return call.encoded.isRead() || !(call.mayHaveRun() || call.encoded.isLocal() || call.encoded.isAboutLease());
    }

    /** Ends a call that nobody waits for any more. The loop does the same for the calls that it is handed. */
    boolean isShed(Call call, long nowNanos) {
        if (call.isOrphan()) {
            worker.recycle(call);
        } else if (nowNanos >= call.deadlineNanos && runsHere(call)) {
            refuse(call, TOO_LATE);
        } else if (isLikelyCold(call) && session.diskBacklog.wouldOutlast(call.deadlineNanos - nowNanos)) {
            refuse(call, TOO_LATE_TO_READ);
        } else {
            return false;
        }
        return true;
    }

    /** Whether it has yet to run, and the last first run of its program needed the disk. */
    private boolean isLikelyCold(Call call) {
        return coldProgram != NO_PROGRAM
                && call.fetched == null
                && call.transaction == null
                && runsHere(call)
                && call.encoded.hasProgram()
                && programOf(call.encoded) == coldProgram;
    }

    /** Returns true if the call is ready to run here. Otherwise it has been dealt with, or the session is stalled. */
    private boolean admit(Call call, boolean first, long nowNanos) {
        if (call.bookedNanos == Call.NOT_BOOKED) {

            // One that may have run must learn its outcome. It is booked if it has not.
            call.bookedNanos = call.mayHaveRun() ? Long.MIN_VALUE : caps.book(nowNanos, call.deadlineNanos);
        }
        if (call.bookedNanos >= call.deadlineNanos) {
            refuse(call, OVER_RATE);
            return false;
        }
        if (call.bookedNanos > nowNanos
                || (first && (call.binding != null || call.encoded.isRead()) && !worker.runner.hasRoom())
                || !mayBegin(call, nowNanos)) {
            putBack(call);
            stall();
            return false;
        }
        if (call.large && !worker.parked.mayRunLarge(call)) {
            return false;
        } else if (call.large && findsHeapFull(call)) {
            refuse(call, HeapMeter.NEARLY_FULL);
            return false;
        }
        return dispatch(call);
    }

    /** One that has waited for something has paid already. Large ones that queued together would run with no gaps. */
    private boolean mayBegin(Call call, long nowNanos) {
        if (call.holdsMoreThanItsTurnToRun() || call.fetched != null || !runsHere(call)) {
            return true;
        } else if (call.large && bulk.isLimited(nowNanos) && session.largeRuns.isWaiting()) {
            // It may have queued before the limit began.
            call.leaveRunLine();
            return false;
        }
        return call.runPass != null || bulk.mayBegin(nowNanos);
    }

    /** A call that may have run is looked up first, and comes here again if it has not. */
    private boolean findsHeapFull(Call call) {
        return !call.mayHaveRun()
                && ((call.encoded.bytes() > Call.SMALL_BYTES && place.heap.isNearlyFull())
                        || !place.hasRoomBesideDiskLog(call, 0));
    }

    /** Returns true if the call is sound and runs here. Otherwise it has been refused, or has gone to the loop. */
    private boolean dispatch(Call call) {
        try {
            checkOrFail(call);
            if (runsHere(call)) {
                return true;
            }
            handOver(call);
        } catch (Failure failure) {
            refuse(call, failure);
        } catch (MalformedException e) {
            worker.recycle(call);
            session.closeAsMalformed(e);
        }
        return false;
    }

    /** A program that has outgrown its allowance probably will again, so its next call waits for its turn before it runs. */
    void noteSize(Call call, boolean outgrown) {
        if (outgrown) {
            largeProgram = programOf(call.encoded);
        } else if (call.large && largeProgram == programOf(call.encoded)) {
            largeProgram = NO_PROGRAM;
        }
    }

    /** Programs that come whole are told apart only as reads and others. */
    private static long programOf(EncodedCall call) {
        return programOf(call.preparedId(), call.isRead());
    }

    private static long programOf(int preparedId, boolean isRead) {
        return 2L * preparedId + (isRead ? 1 : 0);
    }

    private boolean mayPrepareLarge() {
        if (preparing == null) {
            preparing = session.largeRuns.join(1, Long.MAX_VALUE, () -> worker.execute(this::resume));
        }
        if (!preparing.isAdmitted()) {
            stall();
        }
        return !stalled;
    }

    private void stall() {
        stalled = true;
        worker.attendTo(session);
    }

    /** A check changes nothing, so a bug in it need not stop this node, and then the next one that the call is sent to. */
    private void checkOrFail(Call call) {
        try {
            check(call);
        } catch (Failure | MalformedException expected) {
            throw expected;
        } catch (RuntimeException bug) {
            throw asFailure(bug);
        }
    }

    static Failure asFailure(RuntimeException bug) {
        LOG.error("The check of a request failed unexpectedly", bug);
        return ErrorCode.INTERNAL.failure("the request could not be checked: " + bug);
    }

    /** Checks its bytes and its rights, and finds its program. A call needs no right to learn that it has run. */
    private void check(Call call) {
        if (call.program != null || call.operation != null) {
            return;
        }
        call.encoded.check();
        if (call.prepared != null && call.mayHaveRun() && call.prepared.foundNoRoom()) {
            // Its record can be looked up without its program. If it never ran, it is refused then, and comes again
            // whole.
            return;
        } else if (call.prepared != null) {
            call.program = call.prepared.usable(call.mayHaveRun());
        } else if (call.encoded.hasProgram()) {
            Program inline = call.encoded.inlineProgram();
            accessOf(call).check(inline);
            call.program = place.programs.inline(inline);
        } else if (!call.encoded.isLocal() && !call.encoded.isAboutLease()) {
            Command command = call.encoded.decode(null).command();
            accessOf(call).check(command);
            if (command instanceof Command.Site site) {
                SiteRequest request = SiteRequest.decode(site.request());
                if (request instanceof SiteRequest.TrimTrail && !accessOf(call).isRoot()) {
                    throw ErrorCode.FORBIDDEN.failure("only the root token can trim the audit trail");
                }
                call.operation = new SiteOperations(
                        request,
                        session.link().access(),
                        place.clock::wallMillis,
                        place.linkNews,
                        words -> Authors.note(session, words));
                call.takesLocks = request.writes();
            } else {
                call.operation = SchemaChanges.of(command);
                call.takesLocks = !(command instanceof Command.ReadSchema);
            }
        }
    }

    private Access accessOf(Call call) {
        return call.mayHaveRun() ? Access.OPEN : session.link().access();
    }

    /** Has the loop look up a call that may have run, or else answer it. */
    private void handOver(Call call) {
        share.charge(call.encoded.bytes() / 8);
        if (call.mayHaveRun()) {
            session.link().lookUp(call, asResent(call));
            call.dropDecoded();
            call.leaveRunLine();
        } else if (call.encoded.readsThePast()
                && !place.loopTime.hasRoom(session.link().principal(), place.clock.nowNanos())) {
            refuse(call, LOOP_BUSY);
        } else {
            Request.Call request = call.encoded.decode(null);
            session.link().access().check(request.command());
            session.link().hand(call, request);
            worker.recycle(call);
        }
    }

    private ResentCall asResent(Call call) {
        ProgramSource program = call.encoded.isRun() ? call.program : null;
        boolean mayWrite =
                program != null ? program.mayWrite() : call.commits() && (call.operation == null || call.takesLocks);
        return new ResentCall(
                Objects.requireNonNull(call.binding),
                call.encoded.sequence(),
                Objects.requireNonNull(call.encoded.firstSent()),
                program != null,
                mayWrite,
                program != null ? program.mayCommitInMemory(place.schema()) : call.operation == null);
    }

    void onLookedUp(Call call, boolean neverRan) {
        call.history = Call.History.NEVER_RAN;
        // Its rights are checked now.
        call.program = null;
        call.bookedNanos = Call.NOT_BOOKED;
        if (neverRan && !session.isClosed()) {

            queueOf(call).addLast(call);
            share.join();
        } else {
            worker.recycle(call);
        }
        resume();
    }

    /** For a refusal that says nothing about the data, and so need not wait for the log. */
    void refuse(Call call, Failure failure) {
        ErrorCode code = call.mayHaveRun() ? ErrorCode.UNKNOWN_OUTCOME : failure.code();

        worker.tracer.onRefused(call, failure);
        if (call.isPart()) {
            worker.transactions.onRefused(call);
        }
        if (!call.isOrphan()) {
            session.outbox.send(
                    new Reply.Failed(call.encoded.sequence(), place.pong().epoch(), code, failure.getMessage()));
        }
        worker.recycle(call);
    }

    /** For a run that was undone, since its caller must first make room for its results. */
    void onOutgrown(Call call, int resultBytes) {
        if (!call.isOrphan()) {
            session.outbox.send(new Reply.Outgrown(call.encoded.sequence(), resultBytes));
        }
        worker.recycle(call);
    }

    /** Takes back a call that did not run. It will be the next. */
    void putBack(Call call) {
        if (session.isClosed()) {
            worker.recycle(call);
        } else {
            call.dropDecoded();
            queueOf(call).addFirst(call);
        }
    }

    private ArrayDeque<Call> queueOf(Call call) {
        return isAwaited(call) ? awaited : call.history == Call.History.NEVER_RAN ? resent : returned;
    }

    /** The store's own calls all run in the order in which they were woken. Fetched rows are not held through a later call's rest. */
    private boolean isAwaited(Call call) {
        return call.holdsAPlace()
                || (call.operation != null && session.isOwn())
                || (call.fetched != null && bulk.rests(place.clock.nowNanos()));
    }

    /** Takes back a call that has waited for something, and may now run. */
    void wake(Call call) {
        if (session.isClosed()) {
            worker.recycle(call);
        } else if (isAwaited(call)) {
            awaited.addLast(call);
            stalled = false;
            share.join();
        } else {
            returned.addLast(call);
            if (!stalled) {
                share.join();
            }
        }
    }

    /** The store's own sweeps and builds read one page at a time, and do not pay for that. */
    void charge(Call call, long work, boolean missed) {
        if (!missed && isLikelyCold(call)) {
            coldProgram = NO_PROGRAM;
        }
        if (missed && !session.isOwn()) {
            coldProgram = programOf(call.encoded);
            bulk.onRunThatMissed(work);
        } else {
            bulk.onRun(work, call.fetched == null || session.isOwn() ? 0 : call.fetched.bytes());
        }
        share.charge(work);
    }

    /** Runs after the calls of the session's turn have run. */
    void endTurn(long nanosPerWork, long nowNanos) {
        bulk.endTurn(nanosPerWork, nowNanos);
        if (arrivedNanos != Long.MAX_VALUE) {
            long waitNanos = nowNanos - arrivedNanos;
            arrivedNanos = Long.MAX_VALUE;
            if (credit.endTurn(waitNanos, !hasCalls(), nowNanos)) {
                grantCredit();
            }
            if (waitNanos > BACKLOG_NANOS && place.view() instanceof TableView.Leading leading) {
                leading.tail().noteBacklog();
            }
        }
        if (!stalled && hasCalls()) {
            share.join();
        }
    }

    private boolean hasCalls() {
        return !toTakeAgain().isEmpty() || !heldWrites.isEmpty() || session.inbox.unread() != null;
    }

    /** A session that has no room for replies must hold up nobody else. */
    void standAside() {
        awaited.forEach(Call::standAside);
        preparing = Call.leave(preparing);
    }

    void close() {
        while (!toTakeAgain().isEmpty()) {
            worker.recycle(toTakeAgain().removeFirst());
        }
        while (!heldWrites.isEmpty()) {
            worker.recycle(heldWrites.removeFirst());
        }
        programs.close();
        share.close();
        session.waiting.add(-(long) Long.BYTES * unconfirmed.length);
        unconfirmed = NONE;
        preparing = Call.leave(preparing);
    }
}

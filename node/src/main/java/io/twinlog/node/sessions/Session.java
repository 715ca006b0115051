package io.twinlog.node.sessions;

import io.twinlog.node.activity.AuditQueue;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditWords;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * One caller of a node, over a socket or within the process: its bytes, rights, programs and replies. Only its worker's
 * thread may use it. Frames are screened as they arrive, so that what must not wait behind the caller's other calls does
 * not, and the {@link Intake} takes the rest in order.
 */
public final class Session {
    private static final Logger LOG = NodeLog.of(Session.class);

    /** Room for a hello with the longest token. */
    private static final int FIRST_FRAME_BYTES = 4 * Wire.TOKEN_BYTES;

    private static final int LEAST_READ_BYTES = 512;
    private static final long SOON_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final long LATER_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long SIGN_OF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long LONGEST_FRAME_NANOS = TimeUnit.SECONDS.toNanos(30);

    // How long a caller may hold memory that others need, by not sending more of a frame or by not reading.
    private static final long HURRIED_FRAME_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long HURRIED_READ_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final Worker worker;
    final MemoryPool.Account requests;
    final MemoryPool.Account waiting;
    final MemoryPool.Account answers;
    final AdmissionQueue.Caller largeRuns;
    final AdmissionQueue.Caller largeAnswers;
    final AdmissionQueue.Caller diskCommits;
    final DiskBacklog diskBacklog;
    final DiskCredit diskCredit = new DiskCredit(this);
    final Inbox inbox;
    final Outbox outbox;
    final Intake intake;
    final Traffic traffic;
    final ExpiredCalls expired = new ExpiredCalls(this);
    private final WorkerGroup place;
    private final Outlet outlet;
    private final Authenticator authenticator;
    private @Nullable LoopLink link;

    /** The protocol version, or zero until the node has welcomed the caller. */
    private int version;

    /** How far the client's clock is ahead. A transaction's first attempt shows all of that. */
    private long clockLeadMicros = Long.MIN_VALUE;

    private long signOfLifeNanos = Long.MAX_VALUE;
    private int clientCountTold;
    private boolean probationTold;
    private boolean reading = true;
    private boolean isRejected;
    private boolean hungUp;
    private boolean closed;

    Session(Worker worker, Outlet outlet, Authenticator authenticator) {
        this.worker = worker;
        this.place = worker.place;
        this.outlet = outlet;
        this.authenticator = authenticator;
        requests = place.budget.requests().newAccount();
        waiting = place.budget.waiting().newAccount();
        answers = place.budget.answers().newAccount();
        diskBacklog = new DiskBacklog(waiting, place.budget.waiting().capacityBytes());
        inbox = new Inbox(worker.frameBuffers, requests, place.budget.requests().beside(), place::mayRead);
        outbox = new Outbox(place, worker.replies, outlet, answers, () -> worker.attendTo(this));
        largeRuns = place.budget.largeRun().newCaller();
        largeAnswers = place.budget.largeAnswer().newCaller();
        diskCommits = place.budget.diskLog().newCaller();
        intake = new Intake(this, requests);
        traffic = new Traffic(place.clock.nowNanos());
    }

    /** Makes a session for the store's own calls, which need no hello. */
    Session(Worker worker, Outlet outlet) {
        this(worker, outlet, Authenticator.OPEN);
        link = new LoopLink(this, Access.unchecked(FairQueue.OWN_WORK));
        identify(link.access());
        outbox.sendNoSchema();
    }

    private void identify(Access access) {
        traffic.origin = new Origin(
                access.principal(),
                outlet.address(),
                isOwn() ? 0 : place.activity.numberConnection(),
                access.actsForATenant());
        intake.identify(access);
        List.of(largeRuns, largeAnswers, diskCommits).forEach(caller -> caller.belongTo(access.principal()));
    }

    /** Whether its caller is a part of the node itself. */
    boolean isOwn() {
        return outlet instanceof LocalCaller.Decoder;
    }

    /** Whether it may leave no more calls or transactions waiting, since they may keep more than they are charged. */
    boolean isOutOfHeap() {
        return worker.heap.isNearlyFull()
                && !isOwn()
                && waiting.heldBytes() >= place.budget.waiting().grainBytes();
    }

    /** Puts a transaction's age on this node's clock, so that a client whose own is ahead does not lose every conflict. */
    long ageHere(long age, long nowMicros) {
        clockLeadMicros = Math.max(clockLeadMicros, age - nowMicros);
        return age - clockLeadMicros;
    }

    /** How many bytes to read for it at a time. What is read cannot be refused, so it shrinks with the node's room. */
    public int readLimit() {
        long room = version == 0 ? 0 : place.budget.requests().freeBytes() / 64;
        return Math.clamp(room, LEAST_READ_BYTES, Wire.BATCH_BYTES);
    }

    /** Takes all of the bytes, which follow the protocol's magic number, and keeps none of the buffer. */
    public void receive(ByteBuffer bytes) {
        if (closed) {
            return;
        }
        try {
            long now = place.clock.nowNanos();
            ByteBuffer in = inbox.afterStash(bytes);
            while (takesFrames()) {
                Inbox.Frame frame =
                        inbox.assemble(in, link == null ? FIRST_FRAME_BYTES : Wire.REQUEST_FRAME_BYTES, now);
                if (frame == null) {
                    break;
                }
                screen(frame);
            }
            if (!closed) {
                inbox.stash(in, !bytes.hasRemaining());
                setReading();
                showLife(now);
            }
        } catch (MalformedException e) {
            closeAsMalformed(e);
        }
    }

    /** On a narrow line the caller's pings are behind its long frame, and it would give this node up. Any reply will do. */
    private void showLife(long nowNanos) {
        if (version == 0 || !inbox.isArriving() || outbox.hasBacklog()) {
            signOfLifeNanos = Long.MAX_VALUE;
        } else if (signOfLifeNanos == Long.MAX_VALUE) {
            signOfLifeNanos = nowNanos + SIGN_OF_LIFE_NANOS;
        } else if (nowNanos >= signOfLifeNanos) {
            signOfLifeNanos = nowNanos + SIGN_OF_LIFE_NANOS;
            outbox.send(new Reply.ClientCount(clientCountTold));
        }
    }

    private boolean takesFrames() {
        return !closed && !isRejected && (link == null || (version != 0 && (hungUp || !outbox.isCongested())));
    }

    private void setReading() {
        boolean wanted = !inbox.isHeldUp();
        if (wanted != reading) {
            reading = wanted;
            outlet.setReading(wanted);
        }
        if (!wanted || inbox.isArriving()) {
            worker.attendTo(this);
        }
    }

    private void screen(Inbox.Frame frame) {
        if (link == null) {
            greet(Objects.requireNonNull(inbox.unread()));
            return;
        }
        ByteSource in = frame.messages();
        int start = in.position();
        boolean pinged = false;
        expired.onFrameBegun(frame);
        while (in.hasRemaining() && !closed) {
            RequestDecoder.checkStart(in.position() - start);
            if (EncodedCall.comesNext(in)) {
                intake.screenCall(frame, in);
            } else if (EncodedProgram.comesNext(in)) {
                var _ = EncodedProgram.read(in);
            } else {
                pinged |= screen(RequestDecoder.read(in), link);
            }
        }
        if (pinged) {
            outbox.send(place.pong());
            tellTime();
            tellClientCount();
        }
        tellProbation();
        worker.shedBy(frame.expiresNanos);
        intake.onFrame();
    }

    /** Returns true for a ping. */
    private boolean screen(Request request, LoopLink loop) {
        expired.onArrived(request);
        switch (request) {
            case Request.Confirm confirm -> {
                intake.noteConfirmed(confirm);
                loop.confirm(confirm);
            }
            case Request.Goodbye _ -> {
                loop.hand(request);
                close(true);
            }
            case Request.Hello _ -> throw new MalformedException("a connection has only one hello");
            default -> {}
        }
        return request instanceof Request.Ping;
    }

    private void greet(ByteSource in) {
        if (!RequestDecoder.isHelloNext(in)
                || !(RequestDecoder.read(in) instanceof Request.Hello hello)
                || in.hasRemaining()) {
            throw new MalformedException("a connection must begin with a hello, alone in its frame");
        }
        try {
            link = new LoopLink(this, authenticator.admit(hello.token(), this::onRevoked));
            identify(link.access());
            if (hello.highestVersion() >= Wire.RELEASE_0_9_VERSION) {
                // Nothing is stored or sent back in this form, so it need not wait for the feature level.
                outbox.sendCursors();
            }
            link.hand(hello);
        } catch (Failure failure) {
            reject(hello, failure);
        }
    }

    private void reject(Request.Hello hello, Failure failure) {
        boolean isWrongToken =
                failure.code() == ErrorCode.UNAUTHENTICATED && !hello.token().isEmpty();
        isRejected = true;
        onceKept(
                isWrongToken
                        ? place.activity.audit.addRefusal(
                                "",
                                outlet.address(),
                                new AuditWords("connect", ""),
                                String.valueOf(failure.getMessage()))
                        : AuditQueue.NO_WAIT,
                () -> {
                    outbox.send(
                            isWrongToken && hello.highestVersion() >= Wire.RELEASE_0_9_VERSION
                                    ? place.rejectionBySite(failure)
                                    : new Reply.Rejected(failure.code(), failure.getMessage()));
                    close(true);
                });
    }

    /** No caller learns of a refusal whose note could still end with this process. */
    void holdRefusal(long sequence, CompletableFuture<?> noteKept) {
        outbox.holdFailure(sequence);
        onceKept(noteKept, () -> outbox.releaseFailure(sequence));
    }

    private void onceKept(CompletableFuture<?> noteKept, Runnable answer) {
        if (noteKept.isDone()) {
            answer.run();
        } else {
            var _ = noteKept.thenRun(() -> worker.execute(answer));
        }
    }

    /** Runs on any thread. */
    private void onRevoked() {
        outbox.silence();
        worker.execute(() -> close(false));
    }

    /** The node's steady clock, from which a client tells it when each call was made. */
    private void tellTime() {
        outbox.send(new Reply.Clock(TimeUnit.NANOSECONDS.toMicros(place.clock.nowNanos())));
    }

    /** The more clients a node has, the less often each may ask it anything while all of them wait. */
    private void tellClientCount() {
        int count = Reply.ClientCount.round(place.sessions.get());
        if (count != clientCountTold) {
            clientCountTold = count;
            outbox.send(new Reply.ClientCount(count));
        }
    }

    private void tellProbation() {
        if (place.isOnProbation() != probationTold && version >= Wire.RELEASE_0_9_VERSION) {
            probationTold = !probationTold;
            outbox.send(new Reply.Probation(probationTold));
        }
    }

    /** A reply from the loop, made when this schema was the last committed. */
    void deliver(Reply reply, Schema schema) {
        if (reply instanceof Reply.Done
                || reply instanceof Reply.Changes
                || reply instanceof Reply.SharedChanges
                || reply instanceof Reply.WatchEnded
                || reply instanceof Reply.Attached) {
            outbox.sendIfNewer(schema);
        }
        if (reply instanceof Reply.Attached && version >= Wire.RELEASE_0_8_VERSION) {
            diskCredit.begin();
        }
        if (reply instanceof Reply.AnswerTables(long sequence, Schema tables)) {
            // A failover could otherwise queue a definition for every call in flight. A client that lacks them asks.
            if (!outbox.isCongested()) {
                outbox.send(new Reply.AnswerTables(sequence, tables.withoutRowData()));
            }
        } else if (reply
                instanceof Reply.Done(long sequence, long epoch, long position, long counterpart, byte[] result)) {
            outbox.sendDone(sequence, epoch, position, counterpart, result, 0, result.length);
        } else {
            outbox.send(reply);
        }
        boolean first = version == 0;
        if (reply instanceof Reply.Welcome welcome) {
            version = welcome.version();
            if (version >= Wire.RELEASE_0_8_VERSION) {
                outbox.sendCounterparts();
            }
        }
        if (first && version != 0) {
            tellTime();
            tellClientCount();
            tellProbation();
            offerSchema();
            receive(ByteBuffer.allocate(0));
        }
    }

    /** Sends the latest schema unasked, now or when there is room. Several changes may then come as one. */
    void offerSchema() {
        Schema schema = worker.announcedSchema();
        if (version == 0 || !outbox.lacks(schema)) {
            return;
        }
        if (!outbox.hasBacklog() && outbox.canFollow(schema)) {
            outbox.sendIfNewer(schema);
        } else {
            worker.attendTo(this);
        }
    }

    /** Takes up whatever has had to wait. Returns the nanoseconds until it wants that again. */
    long attend(long nowNanos) {
        outbox.review();
        if (!closed && isHoarding(nowNanos)) {
            LOG.debug("Closing a connection that holds memory and neither sends nor reads");
            close(false);
        }
        if (closed) {
            return Long.MAX_VALUE;
        }
        offerSchema();
        if (outbox.isCongested()) {
            inbox.leaveLine();
            intake.standAside();
            return outbox.unreadNanos(nowNanos) < LATER_NANOS ? SOON_NANOS : LATER_NANOS;
        }
        if (inbox.isHeldUp()) {
            receive(ByteBuffer.allocate(0));
        }
        if (intake.resume() || inbox.isHeldUp()) {
            return SOON_NANOS;
        }
        return inbox.isArriving() || outbox.hasBacklog() || outbox.lacks(place.schema()) ? LATER_NANOS : Long.MAX_VALUE;
    }

    private boolean isHoarding(long nowNanos) {
        MemoryPool pool = place.budget.requests();
        boolean holdsRequests = (requests.heldBytes() > pool.grainBytes() && pool.isShort())
                || ((inbox.isBesidePool() || requests.heldBytes() > pool.grainBytes())
                        && pool.beside().hasWaiters());
        boolean holdsAnswers = outbox.holdsMemoryInDemand();
        return inbox.unfinishedNanos(nowNanos) > (holdsRequests ? HURRIED_FRAME_NANOS : LONGEST_FRAME_NANOS)
                || ((holdsRequests || holdsAnswers) && outbox.unreadNanos(nowNanos) > HURRIED_READ_NANOS);
    }

    long heldBytes() {
        return requests.heldBytes() + waiting.heldBytes() + answers.heldBytes();
    }

    LoopLink link() {
        return Objects.requireNonNull(link);
    }

    boolean isClosed() {
        return closed;
    }

    void closeAsMalformed(MalformedException problem) {
        outlet.onMalformed(problem);
        close(false);
    }

    /** The other end has closed, or the connection broke. */
    public void onClosed() {
        // Its goodbye may be among bytes that were put aside while its last answer was still going out.
        hungUp = true;
        receive(ByteBuffer.allocate(0));
        close(false);
    }

    /** Calls that have not run are dropped. Their client never learns whether they arrived. */
    void close(boolean gently) {
        if (!closed) {
            closed = true;
            intake.close();
            inbox.close();
            outbox.close(gently);
            worker.forget(this);
            if (link != null) {
                link.onClosed();
            }
        }
    }
}

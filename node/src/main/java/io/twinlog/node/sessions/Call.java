package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.admission.Reservation;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.diskrows.FetchedRows;
import io.twinlog.transactions.execute.ChainView;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.execute.ProgramSource;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.MemoryState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A call on its way through a worker. The object is used again once the call has {@link #release ended} there. */
final class Call {
    /** About what it takes to keep a call that waits, beside its own bytes. */
    static final long WAITING_BYTES = 512;

    /** A longer message may decode to many megabytes, and needs its turn for a large run. */
    static final int SMALL_BYTES = 64 << 10;

    /** A call that has met locks this often takes locks itself, and with them a place in line. */
    private static final int MOST_BLOCKS = 8;

    static final long NOT_BOOKED = Long.MAX_VALUE;

    /** What is known of earlier runs. */
    enum History {
        /** It cannot have run. */
        NEW,
        /** It was sent before and may have committed then, which only the loop can find out. */
        MAY_HAVE_RUN,
        /** It was sent before, and the loop has found that it never ran. */
        NEVER_RAN
    }

    /** How current the tables must be for a read on a follower. */
    sealed interface Freshness {
        Freshness AS_ASKED = new AsAsked();
        Freshness CURRENT = new Current();

        record AsAsked() implements Freshness {}

        /** A stale read has to be current after all. */
        record Current() implements Freshness {}

        /** These tables have been proved to hold all that was acknowledged before it. */
        record Proved(MemoryState in) implements Freshness {}
    }

    final EncodedCall encoded = new EncodedCall();
    final CallTimes times = new CallTimes();

    Session session;

    /** Null for a command that any node answers. */
    @Nullable
    SessionBinding binding;

    long deadlineNanos;
    long sentAtNanos;

    /** Its caller has no room for larger results. */
    int mostResultBytes;

    History history = History.NEW;

    /** Whether it may run only under the node's one permit for large runs. */
    boolean large;

    /** Null until the call has been checked. One that came with the call is dropped whenever the call has to wait. */
    @Nullable
    ProgramSource program;

    /** Its prepared program as of its arrival, since the id may be given to another while the call waits. */
    SessionPrograms.@Nullable Slot prepared;

    /** What it does if it has no program. One that was decoded is dropped like a program. */
    @Nullable
    Operation operation;

    @Nullable
    FetchedRows fetched;

    /** What the keys of the fetch that it waits for take of the heap. */
    long wantedBytes;

    /** Whether it runs with private writes and takes locks, whatever its program suggests. */
    boolean takesLocks;

    /** Null until it has met the write of a disk commit that it could follow. */
    @Nullable
    ChainView chain;

    /** When it first asked for locks, in microseconds, or zero. */
    long age;

    /** Null until it asks for locks. It ends with the call, unless the call has let go of it. */
    @Nullable
    LockingTransaction transaction;

    /** Its places in the lines for a large run, a large answer and the disk log. */
    AdmissionQueue.@Nullable Pass runPass;

    AdmissionQueue.@Nullable Pass answerPass;
    AdmissionQueue.@Nullable Pass diskPass;

    Freshness freshness = Freshness.AS_ASKED;

    /** When the cap on its credential's rate lets it run. */
    long bookedNanos = NOT_BOOKED;

    /** How often it has met a lock. */
    int timesBlocked;

    boolean waitedForLock;

    /** What it is charged while it waits. Until it first does, it is paid for with its frame. */
    private final Reservation room;

    private Inbox.@Nullable Frame frame;

    Call(Session session) {
        this.session = session;
        this.room = new Reservation(session.worker.place.budget.waiting());
    }

    void read(Session owner, Inbox.@Nullable Frame from, ByteSource in, long sentAtNanos) {
        encoded.read(in);
        times.begin(from == null ? sentAtNanos : from.arrivedNanos);
        session = owner;
        mostResultBytes = Integer.MAX_VALUE;
        frame = from == null ? null : from.retain();
        this.sentAtNanos = sentAtNanos;
        deadlineNanos = sentAtNanos + TimeUnit.MILLISECONDS.toNanos(encoded.timeoutMs());
    }

    /**
     * Makes it independent of its frame. Returns false if there is no room for it to wait.
     *
     * @param briefly whether a large call may stay in its frame instead, so that its caller is slowed and not refused
     */
    boolean chargeForWaiting(boolean briefly) {
        dropDecoded();
        long bytes = WAITING_BYTES + heldBytes();
        Reservation payer = room;
        if (transaction != null && isPart()) {
            room.release();
            payer = transaction.room;
        }
        if (!payer.resize(session.waiting, bytes + encoded.bytes())) {
            return briefly && frame != null && encoded.bytes() > SMALL_BYTES && payer.resize(session.waiting, bytes);
        }
        if (frame != null) {
            encoded.detach();
            frame.release();
            frame = null;
        }
        return true;
    }

    /** What its locks, and the disk rows that it wants or has, take. */
    long heldBytes() {
        return wantedBytes
                + (fetched == null ? 0 : fetched.bytes())
                + (transaction == null ? 0 : transaction.heapBytes());
    }

    /** Decoded, it can be many times the size that the call is charged. */
    void dropDecoded() {
        program = prepared == null ? null : program;
        operation = isOwn() ? operation : null;
    }

    /** Whether it is the store's own work. */
    boolean isOwn() {
        return binding != null && binding.clientId() == 0;
    }

    /** Null for the store's own work, whose outcomes nobody keeps. */
    @Nullable
    ClientRecord record() {
        return binding == null || isOwn() ? null : binding.record();
    }

    boolean mayHaveRun() {
        return history == History.MAY_HAVE_RUN;
    }

    boolean wantsCurrent() {
        return !encoded.isStaleRead() || !(freshness instanceof Freshness.AsAsked);
    }

    boolean isCurrentIn(MemoryState memory) {
        return freshness instanceof Freshness.Proved(MemoryState proved) && proved.equals(memory);
    }

    boolean isPart() {
        return encoded.ending() != null;
    }

    boolean commits() {
        return !isPart() || encoded.ending() == Command.Ending.COMMIT;
    }

    boolean hasMetLocksOften() {
        return timesBlocked > MOST_BLOCKS;
    }

    /** Whether other transactions want its rows, so that they can only commit one after another. */
    boolean isContended() {
        return waitedForLock || (transaction != null && (transaction.hasHotRow || transaction.owner.isInAQueue()));
    }

    /** Whether it takes locks even if it writes no disk table. */
    boolean alwaysLocks() {
        return isPart() || (takesLocks && (operation != null || hasMetLocksOften()));
    }

    /** Whether others may be waiting behind it. */
    boolean holdsAPlace() {
        return runPass != null || holdsMoreThanItsTurnToRun();
    }

    boolean holdsMoreThanItsTurnToRun() {
        return transaction != null || answerPass != null || diskPass != null;
    }

    /** What it has taken of the disk log's room. */
    long diskWeight() {
        return diskPass == null ? 0 : diskPass.weight();
    }

    void leaveRunLine() {
        runPass = leave(runPass);
    }

    void leaveLines() {
        leaveRunLine();
        answerPass = leave(answerPass);
        leaveDiskLine();
    }

    void leaveDiskLine() {
        if (diskPass != null) {
            diskPass.withdraw();
            diskPass = null;
        }
    }

    static AdmissionQueue.@Nullable Pass leave(AdmissionQueue.@Nullable Pass pass) {
        if (pass != null) {
            pass.leave();
        }
        return null;
    }

    /** Gives up all that it can get again. An interactive transaction's locks have time limits instead. */
    void standAside() {
        leaveLines();
        dropOneShotLocks();
    }

    void dropOneShotLocks() {
        if (transaction != null && !isPart()) {
            transaction.end();
            transaction = null;
        }
    }

    /** Whether nobody can take its answer any more. If it has a client, that will send it again. */
    boolean isOrphan() {
        return session.isClosed() || (binding != null && !binding.isLive());
    }

    void release() {
        if (frame != null) {
            frame.release();
            frame = null;
        }
        room.release();
        leaveLines();
        if (fetched != null) {
            fetched.abandon();
            fetched = null;
        }
        if (transaction != null) {
            transaction.end();
            transaction = null;
        }
        encoded.clear();
        age = wantedBytes = timesBlocked = 0;
        operation = null;
        chain = null;
        binding = null;
        program = null;
        prepared = null;
        freshness = Freshness.AS_ASKED;
        history = History.NEW;
        bookedNanos = NOT_BOOKED;
        takesLocks = large = waitedForLock = false;
    }
}

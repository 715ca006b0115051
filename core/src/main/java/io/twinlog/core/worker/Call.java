package io.twinlog.core.worker;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.callers.Pool;
import io.twinlog.core.callers.RestingTransaction;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.transactions.Operation;
import io.twinlog.core.transactions.ProgramSource;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.EncodedCall;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A call on its way through a worker. The object is used again once the call has {@link #release ended} there. */
final class Call {
    final EncodedCall encoded = new EncodedCall();

    Session session;

    /** Null for a command that any node answers. */
    @Nullable
    Binding binding;

    long deadlineNanos;

    /** Whether it was sent before and may have committed then, which only the loop can find out. */
    boolean mayHaveRun;

    /** Whether it may run only under the node's one permit for large runs. */
    boolean large;

    /** Null until the call has been checked. One that came with the call is dropped whenever the call has to wait. */
    @Nullable
    ProgramSource program;

    /** Its prepared program as of its arrival, since the id may be given to another while the call waits. */
    SessionPrograms.@Nullable Slot prepared;

    @Nullable
    Fetched fetched;

    /** The transaction whose last part this is, if that may run here. Its locks go when the call ends. */
    @Nullable
    RestingTransaction resting;

    /** For a read on a follower: the tables that have been proved to hold all that was acknowledged before it. */
    @Nullable
    MemoryState currentIn;

    /** Whether a stale read has to be current after all. */
    boolean mustBeCurrent;

    /** Changes whenever it stops waiting, so that a late wake-up is known for what it is. */
    int waitNumber;

    /** How often it has met a lock, and whether that is what it last waited for. */
    int timesBlocked;

    boolean awaitsLock;

    /** What it is charged while it waits. Until it first does, it is paid for with its frame. */
    private long waitingBytes;

    private Inbox.@Nullable Frame frame;

    Call(Session session) {
        this.session = session;
    }

    void read(Session owner, Inbox.Frame from, ByteSource in, long sentAtNanos) {
        encoded.read(in);
        session = owner;
        frame = from.retain();
        deadlineNanos = sentAtNanos + TimeUnit.MILLISECONDS.toNanos(encoded.timeoutMs());
    }

    /** Makes it independent of its frame. Returns false if there is no room for it to wait. */
    boolean chargeForWaiting() {
        if (frame != null) {
            encoded.detach();
            frame.release();
            frame = null;
        }
        dropInlineProgram();
        Pool.Account account = session.waiting;
        account.add(-waitingBytes);
        long bytes = Operation.WAITING_BYTES + encoded.bytes() + (fetched == null ? 0 : fetched.bytes());
        waitingBytes = account.take(bytes) ? bytes : 0;
        return waitingBytes > 0;
    }

    /** Decoded, it can be many times the size that the call is charged. */
    void dropInlineProgram() {
        program = prepared == null ? null : program;
    }

    /** Whether nobody can take its answer any more. If it has a client, that will send it again. */
    boolean isOrphan() {
        return session.isClosed() || (binding != null && !binding.isLive());
    }

    void release() {
        if (frame != null) {
            frame.release();
            frame = null;
        } else {
            session.waiting.add(-waitingBytes);
            waitingBytes = 0;
        }
        if (fetched != null) {
            fetched.abandon();
            fetched = null;
        }
        if (resting != null) {
            session.worker.place.threads.onLoop(resting::end);
            resting = null;
        }
        encoded.clear();
        waitNumber++;
        timesBlocked = 0;
        binding = null;
        program = null;
        prepared = null;
        currentIn = null;
        mayHaveRun = large = mustBeCurrent = false;
    }
}

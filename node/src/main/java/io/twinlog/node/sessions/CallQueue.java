package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.transactions.admission.SessionBinding;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one batch, in order. Most are <em>plain</em>: the first sending of a small, checked call of a prepared program. Such a call
 * stays in its frame and has only a few numbers here. It gets a {@link Call} if anything happens to it but a run and a commit.
 */
final class CallQueue {
    /** What neighbouring plain calls of one frame have in common. */
    record Sender(
            Session session,
            SessionBinding binding,
            Inbox.Frame frame,
            byte[] array,
            long sentAtNanos,
            int mostResultBytes) {
        /** Whether nobody can take an answer any more. */
        boolean isGone() {
            return session.isClosed() || !binding.isLive();
        }
    }

    private static final int CAPACITY = CallRunner.CALLS;

    // A place has a call or a sender, or neither once its call has left.
    private final @Nullable Call[] calls = new Call[CAPACITY];
    private final @Nullable Sender[] senders = new Sender[CAPACITY];

    private final SessionPrograms.@Nullable Slot[] programs = new SessionPrograms.Slot[CAPACITY];
    private final int[] programIds = new int[CAPACITY];
    private final long[] sequences = new long[CAPACITY];
    private final long[] epochs = new long[CAPACITY];
    private final long[] deadlines = new long[CAPACITY];
    private final int[] starts = new int[CAPACITY];
    private final int[] argumentStarts = new int[CAPACITY];
    private final int[] ends = new int[CAPACITY];
    private int first;
    private int end;
    private int size;

    boolean isEmpty() {
        return size == 0;
    }

    boolean isFull() {
        return end == CAPACITY && size > 0;
    }

    void add(Call call) {
        calls[nextPlace()] = call;
    }

    void addPlain(Sender sender, EncodedCall call, SessionPrograms.Slot program, long deadlineNanos) {
        int place = nextPlace();
        sender.frame.retain();
        senders[place] = sender;
        programs[place] = program;
        programIds[place] = call.preparedId();
        sequences[place] = call.sequence();
        epochs[place] = call.epoch();
        deadlines[place] = deadlineNanos;
        argumentStarts[place] = call.argumentsAt();
        ends[place] = call.argumentsAt() + call.argumentsLength();
        starts[place] = ends[place] - call.bytes();
    }

    private int nextPlace() {
        if (size++ == 0) {
            first = end = 0;
        }
        return end++;
    }

    /** The place of the first call. There must be one. */
    int first() {
        while (!isTaken(first)) {
            first++;
        }
        return first;
    }

    /** No call has this place or a later one. */
    int end() {
        return end;
    }

    boolean isTaken(int place) {
        return senders[place] != null || calls[place] != null;
    }

    /** Null unless the call is plain. */
    @Nullable
    Sender sender(int place) {
        return senders[place];
    }

    SessionPrograms.Slot program(int place) {
        return Objects.requireNonNull(programs[place]);
    }

    int programId(int place) {
        return programIds[place];
    }

    long sequence(int place) {
        return sequences[place];
    }

    long epoch(int place) {
        return epochs[place];
    }

    long deadlineNanos(int place) {
        return deadlines[place];
    }

    int argumentsAt(int place) {
        return argumentStarts[place];
    }

    int argumentsLength(int place) {
        return ends[place] - argumentStarts[place];
    }

    /** Takes a call out. A plain one becomes what the intake would have made of it. */
    Call remove(int place) {
        Sender sender = senders[place];
        if (sender == null) {
            Call call = Objects.requireNonNull(calls[place]);
            calls[place] = null;
            size--;
            return call;
        }
        Call call = sender.session.worker.newCall(sender.session);
        ByteSource bytes = new ByteSource(sender.array, starts[place], ends[place] - starts[place]);
        call.read(sender.session, sender.frame, bytes, sender.sentAtNanos);
        call.binding = sender.binding;
        call.mostResultBytes = sender.mostResultBytes;
        call.prepared = program(place);
        call.program = program(place).program();
        call.bookedNanos = Long.MIN_VALUE;
        endPlain(place, sender);
        return call;
    }

    void endPlain(int place, Sender sender) {
        sender.frame.release();
        senders[place] = null;
        programs[place] = null;
        size--;
    }

    /** Undoes the last {@link #remove}. */
    void restore(int place, Call call) {
        calls[place] = call;
        size++;
    }
}

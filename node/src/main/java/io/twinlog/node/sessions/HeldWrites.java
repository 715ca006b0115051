package io.twinlog.node.sessions;

import io.twinlog.transactions.admission.MemoryPool;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * One session's disk writes that have yet to run, since its {@link DiskBacklog} is full. They stay in their frames, and its other calls
 * pass them.
 */
final class HeldWrites {
    private final MemoryPool.Account requests;
    private final ArrayDeque<Call> calls = new ArrayDeque<>(0);
    private long firstDeadlineNanos = Long.MAX_VALUE;

    HeldWrites(MemoryPool.Account requests) {
        this.requests = requests;
    }

    boolean isEmpty() {
        return calls.isEmpty();
    }

    boolean hasRoom() {
        return requests.hasRoomFor(Call.WAITING_BYTES);
    }

    void add(Call call) {
        call.dropDecoded();
        requests.add(Call.WAITING_BYTES);
        calls.add(call);
        firstDeadlineNanos = Math.min(firstDeadlineNanos, call.deadlineNanos);
    }

    Call removeFirst() {
        requests.add(-Call.WAITING_BYTES);
        return calls.removeFirst();
    }

    /** Hands over the calls whose time has run out, wherever they are in line. */
    void removeExpired(long nowNanos, Consumer<Call> expired) {
        if (nowNanos < firstDeadlineNanos) {
            return;
        }
        firstDeadlineNanos = Long.MAX_VALUE;
        // Refusing a call may close its session, which empties the line.
        for (int left = calls.size(); left > 0 && !isEmpty(); left--) {
            Call call = removeFirst();
            if (nowNanos >= call.deadlineNanos) {
                expired.accept(call);
            } else {
                add(call);
            }
        }
    }
}

package io.twinlog.client.internal;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait to be sent to the lock manager. A call keeps its place through failovers, or a long backlog would
 * make it wait its turn each time.
 *
 * <p>A kind of call that is being refused is rationed: two are sent for each that runs, and one more
 * at each tick. The node then refuses no more calls than it runs, and other kinds pass the ones that are held back.
 */
final class UnsentCalls {
    private static final int FIRST_RATION = 4;

    /** With this much left over and no call waiting, rationing ends. */
    private static final int PLENTY = 32;

    /** Or the retries of calls that need a hung disk would crowd out those of their kind that do not. */
    private static final int FRESH_PER_RETRY = 3;

    private static final class Ration {
        final Queue<Call> fresh = new ArrayDeque<>();
        final Queue<Call> refused = new ArrayDeque<>();
        long calls = FIRST_RATION;
        int freshSinceRetry = FRESH_PER_RETRY;

        Queue<Call> front() {
            return fresh.isEmpty() || (freshSinceRetry >= FRESH_PER_RETRY && !refused.isEmpty()) ? refused : fresh;
        }
    }

    /** The calls that go first or have been here before. Only they are sorted, since sorting a long backlog is slow. */
    private final Queue<Call> ahead = new PriorityQueue<>(Comparator.comparingLong(call -> call.place));

    private final Queue<Call> fresh = new ArrayDeque<>();
    private final Map<String, Ration> rations = new LinkedHashMap<>();

    /** Those whose turn came while the {@link DiskLane} was full. */
    private final Queue<Call> awaitingDisk = new PriorityQueue<>(Comparator.comparingLong(call -> call.place));

    private boolean diskHasRoom = true;
    private long lastPlace;
    private int size;

    int size() {
        return size;
    }

    /** A backlog of the application's own calls must not cost it its lease, nor keep a transaction's locks held. */
    void add(Call call) {
        size++;
        boolean isNew = call.place == 0;
        if (isNew) {
            call.place = ++lastPlace + (call.isRenewal() ? Long.MIN_VALUE : isAwaited(call) ? Long.MIN_VALUE / 2 : 0);
        }
        Ration ration = rationOf(call);
        if (ration != null) {
            (isNew ? ration.fresh : ration.refused).add(call);
        } else {
            (isNew && call.place > 0 ? fresh : ahead).add(call);
        }
    }

    /** A transaction that has waited for its turn at a row does not wait again behind later calls, or each turn would last the whole backlog. */
    private boolean isAwaited(Call call) {
        Call next = call.holdsATurn() ? first() : null;
        return call.holdsLocks() || (next != null && call.deadline - call.timeout <= next.deadline - next.timeout);
    }

    private @Nullable Ration rationOf(Call call) {
        return rations.isEmpty() || call.place < 0 ? null : rations.get(call.kind());
    }

    /** Begins to ration the calls of this one's kind, or takes away what they have saved up. */
    void ration(Call like) {
        Ration ration = rations.get(like.kind());
        if (ration == null) {
            ration = new Ration();
            Predicate<Call> alike = call -> call.place > 0 && call.kind().equals(like.kind());
            ration.refused.addAll(LeaderSession.take(ahead, alike));
            ration.fresh.addAll(LeaderSession.take(awaitingDisk, alike).stream()
                    .sorted(Comparator.comparingLong(call -> call.place))
                    .toList());
            ration.fresh.addAll(LeaderSession.take(fresh, alike));
            rations.put(like.kind(), ration);
        }
        ration.calls = Math.min(ration.calls, PLENTY);
    }

    void onSent(Call call) {
        Ration ration = rationOf(call);
        if (ration != null) {
            ration.calls--;
            ration.freshSinceRetry = call.lastRefusal != null ? 0 : ration.freshSinceRetry + 1;
        }
    }

    void onRan(Call call) {
        Ration ration = rationOf(call);
        if (ration != null) {
            ration.calls += 2;
        }
    }

    void tick() {
        rations.values()
                .removeIf(ration -> ++ration.calls > PLENTY && ration.front().isEmpty());
    }

    boolean isEmpty() {
        return ahead.isEmpty() && fresh.isEmpty() && rations.isEmpty() && awaitingDisk.isEmpty();
    }

    void noteDiskRoom(boolean hasRoom) {
        diskHasRoom = hasRoom;
    }

    /** Lets the others pass the first, until the disk has room. */
    void holdFirstForDisk() {
        awaitingDisk.add(front().remove());
    }

    /** The oldest that may be sent. */
    @Nullable
    Call first() {
        return front().peek();
    }

    void removeFirst() {
        size--;
        front().remove();
    }

    private Queue<Call> front() {
        Queue<Call> best = ahead.isEmpty() ? fresh : ahead;
        if (diskHasRoom
                && !awaitingDisk.isEmpty()
                && (best.isEmpty() || awaitingDisk.element().place < best.element().place)) {
            best = awaitingDisk;
        }
        if (!rations.isEmpty()) {
            for (Ration ration : rations.values()) {
                Call next = ration.calls > 0 ? ration.front().peek() : null;
                if (next != null && (best.isEmpty() || next.place < best.element().place)) {
                    best = ration.front();
                }
            }
        }
        return best;
    }

    List<Call> take(Predicate<Call> which) {
        List<Call> taken = LeaderSession.take(ahead, which);
        taken.addAll(LeaderSession.take(fresh, which));
        taken.addAll(LeaderSession.take(awaitingDisk, which));
        for (Ration ration : rations.values()) {
            taken.addAll(LeaderSession.take(ration.refused, which));
            taken.addAll(LeaderSession.take(ration.fresh, which));
        }
        size -= taken.size();
        return taken;
    }
}

package io.twinlog.client.core;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calls that wait to be sent to the lock manager. A call keeps its place through refusals and failovers, or a long
 * backlog would make it wait its turn each time.
 */
final class UnsentCalls {
    /** Those that go first or have been here before. Only they need sorting, which is slow for a long backlog. */
    private final Queue<Call> ahead = new PriorityQueue<>(Comparator.comparingLong(call -> call.place));

    private final Queue<Call> fresh = new ArrayDeque<>();
    private long lastPlace;

    /** A backlog of the application's own calls must not cost it its lease, nor keep a transaction's locks held. */
    void add(Call call) {
        boolean isNew = call.place == 0;
        if (isNew) {
            call.place = ++lastPlace + (call.isRenewal() ? Long.MIN_VALUE : call.holdsLocks() ? Long.MIN_VALUE / 2 : 0);
        }
        (isNew && call.place > 0 ? fresh : ahead).add(call);
    }

    boolean isEmpty() {
        return ahead.isEmpty() && fresh.isEmpty();
    }

    @Nullable
    Call first() {
        return front().peek();
    }

    void removeFirst() {
        front().remove();
    }

    private Queue<Call> front() {
        return ahead.isEmpty() ? fresh : ahead;
    }

    List<Call> take(Predicate<Call> which) {
        List<Call> taken = Session.take(ahead, which);
        taken.addAll(Session.take(fresh, which));
        return taken;
    }
}

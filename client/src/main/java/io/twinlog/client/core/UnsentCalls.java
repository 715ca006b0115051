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
    /** Those that are urgent or have been here before. Only they need sorting, which is slow for a long backlog. */
    private final Queue<Call> ahead = new PriorityQueue<>(Comparator.comparingLong(call -> call.place));

    private final Queue<Call> fresh = new ArrayDeque<>();
    private long lastPlace;

    void add(Call call, boolean urgent) {
        boolean isNew = call.place == 0;
        if (isNew) {
            call.place = urgent ? - ++lastPlace : ++lastPlace;
        }
        (isNew && !urgent ? fresh : ahead).add(call);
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

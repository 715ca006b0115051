package io.twinlog.client.internal;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The reads of one {@link Call#kind kind} that wait for room on a node. Receiving and refusing a read costs a node time too, so it gets only
 * as many as it answers in a third of the time for which they may wait there. See journal/bugs/refusing-reads-takes-a-nodes-time.md.
 */
final class ReadQueue {
    private static final int LEAST_WINDOW = 32;
    private static final int FIRST_WINDOW = 256;
    private static final long SERVING_FOR = 100 * Timing.MS;
    /** Its windows must outlast the time for which every node is avoided. */
    private static final long KEPT_FOR = 10_000 * Timing.MS;

    private final Queue<Call> unsent = new ArrayDeque<>();
    private final Map<KnownNode, Window> windows = new HashMap<>();
    private final LoadShedder shedder = new LoadShedder();
    private long lastFlight;
    private long usedAt;

    ReadQueue() {
        shedder.onAttached(0);
    }

    boolean isEmpty() {
        return unsent.isEmpty();
    }

    boolean isUnused(long now) {
        return now - usedAt > KEPT_FOR
                && isEmpty()
                && windows.values().stream().allMatch(window -> window.inFlight == 0);
    }

    void add(Call call, long now) {
        if (unsent.isEmpty()) {
            shedder.onQueueEmpty();
        }
        call.joinedAt = usedAt = now;
        shedder.onJoined(call);
        unsent.add(call);
    }

    /** Drops the reads that would be too late, and returns the next. */
    @Nullable
    Call firstInTime(long now) {
        for (Call first = unsent.peek(); first != null; first = unsent.peek()) {
            if (!shedder.sheds(first, now >= first.runBy() || first.isHopeless(lastFlight, now))) {
                return first;
            }
            unsent.remove().drop();
        }
        return null;
    }

    void removeFirst() {
        unsent.remove();
    }

    List<Call> take(Predicate<Call> which) {
        return LeaderSession.take(unsent, which);
    }

    Window windowOf(KnownNode node) {
        Window known = windows.get(node);
        return known != null ? known : windows.computeIfAbsent(node, unused -> new Window());
    }

    /** How many of these reads one node may have. */
    final class Window {
        private int size = FIRST_WINDOW;
        private int inFlight;
        private long servingUntil;

        ReadQueue queue() {
            return ReadQueue.this;
        }

        boolean isFull() {
            return inFlight >= size;
        }

        void addInFlight(int reads) {
            inFlight += reads;
        }

        /** Whether the node has just answered a read, so that a late one only shows that it is busy. */
        boolean isServing(long now) {
            return now < servingUntil;
        }

        void onAnswered(Call call, Connection from, long now) {
            lastFlight = now - call.sentAt;
            servingUntil = now + SERVING_FOR;
            shedder.onServed();
            if (from.lessDistance(lastFlight) > Math.min(call.timeout, Timing.READ_PATIENCE) / 3) {
                shrink();
            } else if (2 * inFlight >= size && size < LeaderSession.MOST_CALLS) {
                size++;
            }
        }

        void shrink() {
            size = Math.max(LEAST_WINDOW, size - 1);
        }
    }
}

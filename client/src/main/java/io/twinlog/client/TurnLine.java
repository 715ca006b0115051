package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Limits;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Transactions that hold no locks yet, and wait in the client for their turn to take some. Only the event thread uses it. */
final class TurnLine {
    /** How often a line with waiters must be advanced, though no turn ends. */
    static final long TICK_NANOS = 25 * Timing.MS;

    static final long LONG_WAIT_NANOS = 50 * Timing.MS;

    /** Those whose turn it is have lost their locks by then, however long their functions take to end. */
    private static final long STUCK_NANOS = Limits.TRANSACTION_IDLE_MS * Timing.MS;

    static class Turn {
        /** Completes on the event thread, or fails if the turn would come too late. */
        final CompletableFuture<Boolean> begun;

        private final Call.Terms terms;
        private long beganAt = -1;

        Turn(Client client, Call.Terms terms) {
            this.begun = new Promise<>(client.driver);
            this.terms = terms;
        }
    }

    private final Client client;
    private final Queue<Turn> waiting = new PriorityQueue<>(Comparator.comparingLong(turn -> turn.terms.deadline()));
    private int open;
    private long movedAt;
    private long lastTurnNanos;

    TurnLine(Client client) {
        this.client = client;
    }

    /** How many turns have begun and not ended. */
    int open() {
        return open;
    }

    /** Whether the last turn took so long that what its transaction had read before was probably out of date. */
    boolean isSlow() {
        return lastTurnNanos > LONG_WAIT_NANOS;
    }

    void add(Turn turn) {
        waiting.add(turn);
    }

    /** Returns false if the turn never began. */
    boolean end(Turn turn) {
        if (turn.beganAt >= 0) {
            open--;
            movedAt = client.timing.now();
            lastTurnNanos = movedAt - turn.beganAt;
        }
        return turn.beganAt >= 0;
    }

    /** Begins turns until so many are open. Returns whether some still wait. */
    boolean advance(int atOnce) {
        long now = client.timing.now();
        for (Turn first = waiting.peek(); first != null; first = waiting.peek()) {
            // One that is alone is tried anyway, since only a turn can show that they have become shorter.
            long needed = open == 0 && waiting.size() == 1 ? 0 : Math.min(2 * lastTurnNanos, first.terms.timeout() / 2);
            if (first.terms.deadline() - now <= needed) {
                waiting.remove().begun.completeExceptionally(Promise.wrap(TwinlogException.of(Call.tooLate(0))));
            } else if (open < atOnce || now - movedAt >= STUCK_NANOS || client.core.isClosed()) {
                open++;
                movedAt = now;
                first.beganAt = now;
                waiting.remove().begun.complete(true);
            } else {
                return true;
            }
        }
        return false;
    }
}

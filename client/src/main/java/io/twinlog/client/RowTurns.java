package io.twinlog.client;

import io.twinlog.client.core.Call;
import io.twinlog.client.core.Timing;
import io.twinlog.client.port.Driver;
import io.twinlog.protocol.Limits;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Lets only a few of a client's transactions at a time queue at the lock manager for one hot row. The rest wait here at no
 * cost. There they would be refused and run again, and that load would slow the row's holder further.
 */
final class RowTurns {
    /** Enough that the next is always at the lock manager when the row is released. */
    private static final int AT_ONCE = 4;

    private static final long TICK_NANOS = 25 * Timing.MS;

    /** Those whose turn it is have lost their locks by then, however long their functions take to end. */
    private static final long STUCK_NANOS = Limits.TRANSACTION_IDLE_MS * Timing.MS;

    /** One transaction's turn at one row, which lasts through all its attempts. */
    final class Turn {
        /** Completes on the event thread, or fails if the turn would come too late. */
        final CompletableFuture<Boolean> begun = new Promise<>(driver);

        private final int row;
        private final Call.Terms terms;
        private long beganAt = -1;

        private Turn(int row, Call.Terms terms) {
            this.row = row;
            this.terms = terms;
        }
    }

    private static final class Line {
        final Queue<Turn> waiting = new PriorityQueue<>(Comparator.comparingLong(turn -> turn.terms.deadline()));
        int open;
        long movedAt;
        long lastTurnNanos;
    }

    private final Client client;
    private final Driver driver;

    // Only the event thread uses these.
    private final Map<Integer, Line> lines = new LinkedHashMap<>();
    private boolean willTick;

    RowTurns(Client client, Driver driver) {
        this.client = client;
        this.driver = driver;
    }

    /** @param row its hash in {@link HotRows} */
    Turn ask(int row, Call.Terms terms) {
        Turn turn = new Turn(row, terms);
        driver.executeSoon(() -> {
            Line line = lines.computeIfAbsent(row, unused -> new Line());
            line.waiting.add(turn);
            advance(row, line);
        });
        return turn;
    }

    /** Once its transaction has ended. */
    void end(Turn turn) {
        driver.executeSoon(() -> {
            Line line = lines.get(turn.row);
            if (line != null && turn.beganAt >= 0) {
                line.open--;
                line.movedAt = client.timing.now();
                line.lastTurnNanos = line.movedAt - turn.beganAt;
                advance(turn.row, line);
            }
        });
    }

    private void advance(int row, Line line) {
        long now = client.timing.now();
        for (Turn first = line.waiting.peek(); first != null; first = line.waiting.peek()) {
            if (first.terms.deadline() - now <= Math.min(2 * line.lastTurnNanos, first.terms.timeout() / 2)) {
                line.waiting.remove().begun.completeExceptionally(Promise.wrap(TwinlogException.of(Call.tooLate(0))));
            } else if (line.open < AT_ONCE || now - line.movedAt >= STUCK_NANOS || client.core.isClosed()) {
                line.open++;
                line.movedAt = now;
                first.beganAt = now;
                line.waiting.remove().begun.complete(true);
            } else {
                client.hotRows.add(row, client.timing);
                tickSoon();
                break;
            }
        }
        if (line.open == 0) {
            lines.remove(row);
        }
    }

    private void tickSoon() {
        if (!willTick) {
            willTick = true;
            driver.scheduleBeyondClose(TICK_NANOS, () -> {
                willTick = false;
                List.copyOf(lines.entrySet()).forEach(line -> advance(line.getKey(), line.getValue()));
            });
        }
    }
}

package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.port.Driver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Lets only a few of a client's transactions at a time queue at the lock manager for one hot row. The rest wait here at no
 * cost. There they would be refused and run again, and that load would slow the row's holder further.
 */
final class RowTurns {
    /** Enough that the next is always at the lock manager when the row is released. In a slow line, other clients see to that. */
    private static final int AT_ONCE = 4;

    /** One transaction's turn at one row, which lasts through all its attempts. */
    static final class Turn extends TurnLine.Turn {
        final int row;

        private Turn(Client client, int row, Call.Terms terms) {
            super(client, terms);
            this.row = row;
        }
    }

    private final Client client;
    private final Driver driver;

    // Only the event thread uses these.
    private final Map<Integer, TurnLine> lines = new LinkedHashMap<>();
    private boolean willTick;

    RowTurns(Client client, Driver driver) {
        this.client = client;
        this.driver = driver;
    }

    /** @param row its hash in {@link HotRows} */
    Turn ask(int row, Call.Terms terms) {
        Turn turn = new Turn(client, row, terms);
        driver.executeSoon(() -> {
            TurnLine line = lines.computeIfAbsent(row, unused -> new TurnLine(client));
            line.add(turn);
            advance(row, line);
        });
        return turn;
    }

    /** Once its transaction has ended. */
    void end(Turn turn) {
        driver.executeSoon(() -> {
            TurnLine line = lines.get(turn.row);
            if (line != null && line.end(turn)) {
                advance(turn.row, line);
            }
        });
    }

    private void advance(int row, TurnLine line) {
        if (line.advance(line.isSlow() ? 1 : AT_ONCE)) {
            if (!client.hotRows.isFutile(row, client.timing)) {
                client.hotRows.add(row, client.timing);
            }
            tickSoon();
        }
        if (line.open() == 0) {
            lines.remove(row);
        }
    }

    private void tickSoon() {
        if (!willTick) {
            willTick = true;
            driver.scheduleBeyondClose(TurnLine.TICK_NANOS, () -> {
                willTick = false;
                List.copyOf(lines.entrySet()).forEach(line -> advance(line.getKey(), line.getValue()));
            });
        }
    }
}

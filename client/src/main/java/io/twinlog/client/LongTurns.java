package io.twinlog.client;

import io.twinlog.client.internal.Call;

/**
 * Lets only as many of a client's long transactions hold locks at a time as the lock manager has room for. With more, most
 * would be refused half-way and run again from the start. The number falls with each refusal, and creeps up while some wait.
 */
final class LongTurns {
    /** So many of the shortest long transactions take about half of the room that one connection can get. */
    private static final int FIRST_AT_ONCE = 48;

    /** By how much the number rises once that many have ended. */
    private static final double RISE = 2;

    private final Client client;

    // Only the event thread uses these.
    private final TurnLine line;
    private double atOnce = FIRST_AT_ONCE;
    private boolean willTick;

    LongTurns(Client client) {
        this.client = client;
        this.line = new TurnLine(client);
    }

    /** For one attempt. */
    TurnLine.Turn ask(Call.Terms terms) {
        TurnLine.Turn turn = new TurnLine.Turn(client, terms);
        client.driver.executeSoon(() -> {
            line.add(turn);
            advance();
        });
        return turn;
    }

    /** @param foundNoRoom whether the attempt was refused as {@code overloaded} */
    void end(TurnLine.Turn turn, boolean foundNoRoom) {
        client.driver.executeSoon(() -> {
            int open = line.open();
            if (line.end(turn)) {
                if (foundNoRoom) {
                    atOnce = Math.max(1, Math.min(atOnce, open * 3 / 4.0));
                } else if (open >= (int) atOnce) {
                    atOnce += RISE / Math.max(atOnce, FIRST_AT_ONCE / 2.0);
                }
                advance();
            }
        });
    }

    private void advance() {
        if (line.advance((int) atOnce) && !willTick) {
            willTick = true;
            client.driver.scheduleBeyondClose(TurnLine.TICK_NANOS, () -> {
                willTick = false;
                advance();
            });
        }
    }
}

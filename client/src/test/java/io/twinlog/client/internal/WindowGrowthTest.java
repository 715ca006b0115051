package io.twinlog.client.internal;

import static io.twinlog.client.internal.Timing.MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Calls with a timeout of 300 ms, whose flights should take 75. Clients take turns, so some flights are lucky. */
class WindowGrowthTest {
    private final ConcurrencyLimit window = new ConcurrencyLimit(64, 4);
    private long now;

    @Test
    void oneQuickRoundNoMoreThanDoublesIt() {
        round(5);
        assertThat(round(5)).isBetween(128, 140);
    }

    @Test
    void afterACutItGrowsSlowlyForOneTimeout() {
        round(5);
        round(200);
        int wary = round(5);
        assertThat(round(5)).as("a quarter more, and the usual creep").isBetween(wary, wary * 4 / 3);

        now += 300 * MS;
        int before = round(5);
        assertThat(round(5)).isGreaterThan(2 * before);
    }

    /** Fills the window, answers all after this time, and returns how many that were. */
    private int round(int millis) {
        List<ConcurrencyLimit.Slot> calls = new ArrayList<>();
        while (window.hasRoom(calls.size())) {
            ConcurrencyLimit.Slot call =
                    new ConcurrencyLimit.Slot(new Call.Terms(now + 300 * MS, 300 * MS, 0, null, Call.Terms.ALWAYS));
            window.onSent(call, calls.size(), now);
            calls.add(call);
        }
        now += millis * MS;
        calls.forEach(call -> window.onRan(call, now));
        return calls.size();
    }
}

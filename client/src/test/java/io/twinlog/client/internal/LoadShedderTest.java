package io.twinlog.client.internal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call joins every 5 ms, with a timeout of 20 s. */
class LoadShedderTest {
    private static final long TIMEOUT = 20_000 * Timing.MS;

    private final LoadShedder shedder = new LoadShedder();
    private final Queue<Flight> queue = new ArrayDeque<>();
    private long now = TIMEOUT;
    private int servedPercent;
    private int refused;

    @BeforeEach
    void attach() {
        shedder.onAttached(now);
    }

    /** @param percent how fast calls are served, against how fast they join */
    private void run(int millis, int percent) {
        for (long end = now + millis * Timing.MS; now < end; now += 5 * Timing.MS) {
            if (queue.isEmpty()) {
                shedder.onQueueEmpty();
            }
            Flight call = new Flight(new Call.Terms(now + TIMEOUT, TIMEOUT, 0, null, Call.Terms.ALWAYS));
            call.joinedAt = now;
            shedder.onJoined(call);
            queue.add(call);
            for (; !queue.isEmpty() && shedder.sheds(queue.element(), false); refused++) {
                queue.remove();
            }
            for (servedPercent += percent; servedPercent >= 100; servedPercent -= 100) {
                if (queue.poll() != null) {
                    shedder.onServed();
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void aStallOfUnderThreeSecondsCostsNoCallWhereverItBegins(int offsetMillis) {
        run(2000 + offsetMillis, 100);
        for (int stall = 0; stall < 3; stall++) {
            run(2700, 33);
            run(10_000, 120);
        }

        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void growthBeforeAFailoverDoesNotCountAfterIt(int offsetMillis) {
        run(2000 + offsetMillis, 100);
        run(2000, 33);
        shedder.onAttached(now);
        run(2500, 90);
        run(10_000, 200);

        assertThat(refused).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 200, 400, 600, 800})
    void aLongerOneKeepsTheQueueShort(int offsetMillis) {
        run(2000 + offsetMillis, 100);
        run(4200, 33);

        assertThat(refused).isPositive();
        assertThat(now - queue.element().joinedAt).isLessThan(300 * Timing.MS);
    }
}

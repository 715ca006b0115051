package io.twinlog.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.raft.Member;
import io.twinlog.raft.Progress;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerThrottleTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long LAST_MILLIS = 20_000;

    private long nowMillis;

    /**
     * An entry commits each millisecond, and two followers are needed for that. One more follower is slow, so it is the last
     * spare if only two are quick. A follower that is silent or cannot keep up anyway gains nothing from a pause, and
     * one that copies needs none until it is far behind.
     */
    @ParameterizedTest
    @CsvSource(textBlock = """
            2,  100, 100,   0, false,  0
            2,  250, 100,   0, false,  8
            2,  425, 100,   0, false, 35
            2,  700, 100,   0, false, 64
            2, 9000,  30,   0, false, 64
            2, 9000,  20,   0, false,  0
            2,  400, 100, 400, false,  0
            2,  300, 100,   0, true,   0
            2, 2000,  60,   0, true,  64
            2, 9000,  20,   0, true,   0
            3, 2000,  60,   0, true,   0
            3,  400, 100,   0, false,  8
            3, 9000, 100,   0, false,  0
            """)
    void theLastSpareIsWaitedForLongerAndHoweverFarBehind(
            int quick, long lagMillis, int speedPercent, long silentMillis, boolean copying, long pauseMillis) {
        FollowerThrottle throttle = new FollowerThrottle(
                new Intervals(400 * MILLISECOND),
                () -> {
                    long reached = LAST_MILLIS - lagMillis - (LAST_MILLIS - nowMillis) * speedPercent / 100;
                    return followers(quick, follower(Math.min(reached, nowMillis), copying, silentMillis));
                },
                () -> 2);
        while (nowMillis < LAST_MILLIS) {
            nowMillis++;
            throttle.onCommitted(nowMillis, nowMillis * MILLISECOND);
        }
        long now = LAST_MILLIS * MILLISECOND;

        throttle.onBacklog(LAST_MILLIS + 1, 0, now);
        throttle.onCommitted(LAST_MILLIS + 1, now);

        assertThat((throttle.resumesAt() - now) / MILLISECOND).isEqualTo(pauseMillis);
    }

    private List<Progress> followers(int quick, Progress slow) {
        return IntStream.rangeClosed(0, quick)
                .mapToObj(number -> number == 0 ? slow : follower(nowMillis, false, 0))
                .toList();
    }

    private Progress follower(long acknowledged, boolean copying, long silentMillis) {
        return new Progress(
                new Member("n2", 2),
                acknowledged,
                copying,
                copying ? acknowledged : 0,
                (nowMillis - silentMillis) * MILLISECOND);
    }
}

package io.twinlog.cluster.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.raft.Member;
import io.twinlog.raft.Progress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowerThrottleTest {
    private static final long MILLISECOND = 1_000_000;
    private static final long NOW_MILLIS = 10_000;

    /** An entry commits each millisecond. A follower that is silent or copies gains nothing from a slower log. */
    @ParameterizedTest
    @CsvSource({"100,0,false,false", "400,0,false,true", "9000,0,false,true", "400,400,false,false", "400,0,true,false"
    })
    void aFollowerCountsAsBehindHoweverFar(long lagMillis, long silentMillis, boolean copying, boolean behind) {
        Progress follower = new Progress(
                new Member("n2", 2), NOW_MILLIS - lagMillis, copying, (NOW_MILLIS - silentMillis) * MILLISECOND);
        FollowerThrottle throttle = new FollowerThrottle(new Intervals(400 * MILLISECOND), () -> List.of(follower));
        for (long index = 1; index <= NOW_MILLIS; index++) {
            throttle.onCommitted(index, index * MILLISECOND);
        }

        assertThat(throttle.isAnyBehind(NOW_MILLIS * MILLISECOND)).isEqualTo(behind);
    }
}

package io.twinlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BurstsTest {
    private static final long MILLISECOND = 1_000_000;

    private final Bursts bursts = new Bursts(3);

    @Test
    void aTenthOfEachSecondHasThreeTenthsOfItsCalls() {
        long[] due = LongStream.range(2000, 3000)
                .map(call -> bursts.due(call * MILLISECOND))
                .toArray();

        assertThat(due).isSorted().startsWith(2000 * MILLISECOND);
        assertThat(due[999]).isBetween(2998 * MILLISECOND, 3000 * MILLISECOND);
        assertThat(LongStream.of(due).filter(time -> time < 2100 * MILLISECOND)).hasSize(300);
    }

    @Test
    void theEndOfARunFindsItsPlaceInTheSchedule() {
        for (long even = 0; even < 3000 * MILLISECOND; even += 7 * MILLISECOND) {
            assertThat(bursts.even(bursts.due(even))).isCloseTo(even, within(5L));
        }
    }
}

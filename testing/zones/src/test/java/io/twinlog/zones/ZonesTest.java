package io.twinlog.zones;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twinlog.zones.Stalls.Direction;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
    private final Zones zones = new Zones(3, 20, 2);
    private final SplittableRandom random = new SplittableRandom(1);

    private long time(int from, int to, long now) {
        return zones.carry(from, to, 0, 100, now, random) - now;
    }

    @Test
    void eachPairHasItsDelayAndOnlyBytesBetweenZonesCount() {
        zones.setRoundTrip(2, 0, 60);

        assertThat(new long[] {time(1, 1, 5), time(0, 1, 5), time(0, 2, 5), time(2, 0, 5)})
                .containsExactly(1, 10, 30, 30);
        assertThat(zones.bytesBetween()).isEqualTo(300);
    }

    @ParameterizedTest
    @CsvSource({"IN, 210, 10", "OUT, 10, 210", "BOTH, 210, 210"})
    void aStallHoldsItsDirectionUntilItEnds(Direction direction, long inward, long outward) {
        zones.falter(1, Stalls.regular(300, 1000, direction), 50);

        assertThat(time(0, 1, 2150)).isEqualTo(inward);
        assertThat(time(1, 0, 2150)).isEqualTo(outward);
        assertThat(time(1, 1, 2150)).as("inside the zone").isEqualTo(1);
        assertThat(time(0, 2, 2150)).as("between the others").isEqualTo(10);
        assertThat(time(0, 1, 2350) + time(1, 0, 2350)).as("after the stall").isEqualTo(20);
        zones.recover(1);
        assertThat(time(0, 1, 3150) + time(1, 0, 3150)).as("after the spell").isEqualTo(20);
    }

    @Test
    void irregularStallsVaryButKeepTheirMeanLength() {
        Stalls stalls = new Stalls(300, 1000, Direction.BOTH, 7);

        var lengths = LongStream.range(0, 500)
                .map(period -> LongStream.range(1000 * period, 1000 * period + 1000)
                        .filter(now -> stalls.waitAt(now) > 0)
                        .count())
                .summaryStatistics();

        assertThat(lengths.getMin()).isBetween(150L, 170L);
        assertThat(lengths.getMax()).isBetween(430L, 450L);
        assertThat(lengths.getAverage()).isBetween(285.0, 315.0);
    }

    @Test
    void streamsThatStallApartEachWaitForTheirShareOfTheTimeAndSeldomTogether() {
        Stalls stalls = new Stalls(100, 1000, Direction.BOTH, 7, true);

        long one = LongStream.range(0, 1_000_000)
                .filter(now -> stalls.waitAt(now, 1) > 0)
                .count();
        long both = LongStream.range(0, 1_000_000)
                .filter(now -> stalls.waitAt(now, 1) > 0 && stalls.waitAt(now, 2) > 0)
                .count();

        assertThat(one).isBetween(85_000L, 115_000L);
        assertThat(both).isBetween(5_000L, 15_000L);
    }

    @Test
    void aLongMessageLosesAPacketMoreOften() {
        zones.setLoss(0.01, 500);

        assertThat(lateOfTenThousand(100)).isBetween(70L, 130L);
        assertThat(lateOfTenThousand(14_000)).isBetween(850L, 1060L);
    }

    private long lateOfTenThousand(int bytes) {
        return LongStream.generate(() -> zones.carry(0, 1, 0, bytes, 0, random))
                .limit(10_000)
                .filter(arrival -> arrival == 510)
                .count();
    }

    @Test
    void nonsenseIsRefused() {
        assertThatIllegalArgumentException().isThrownBy(() -> Stalls.regular(10, 10, Direction.IN));
        assertThatIllegalArgumentException().isThrownBy(() -> zones.setLoss(Double.NaN, 1));
        assertThatIllegalArgumentException().isThrownBy(() -> zones.setRoundTrip(0, 3, 1));
        assertThatIllegalArgumentException().isThrownBy(() -> zones.setRoundTrip(0, 1, -1));
    }
}

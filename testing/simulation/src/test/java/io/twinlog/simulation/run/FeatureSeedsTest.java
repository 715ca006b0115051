package io.twinlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.Trace;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Further seeds of the kinds that only some seeds are. {@code -Dfeature.seeds=N} runs more. */
class FeatureSeedsTest {
    @Test
    void noClientIdStaysLiveTwiceAndNoRightfulDeviceIsDropped() {
        assertPassAndReach(
                SeededRun::hasBrokers,
                "* a device is dropped as DISPLACED",
                "* a device is dropped as CLOSED",
                "* a device's rows are put back");
    }

    @Test
    void noRowExpiresEarlyAndNoKeyedRequestRunsTwice() {
        assertPassAndReach(
                SeededRun::hasExpiry, "* a row has expired", "* a keyed request gets its first answer again");
    }

    private static void assertPassAndReach(LongPredicate kind, String... lines) {
        List<Verdict> verdicts = LongStream.iterate(1000, seed -> seed + 1)
                .filter(kind)
                .limit(Integer.getInteger("feature.seeds", 30))
                .boxed()
                .toList()
                .parallelStream()
                .map(seed -> SeededRun.run(seed, Trace.silent()))
                .toList();
        assertThat(verdicts)
                .filteredOn(verdict -> verdict.failure() != null)
                .map(verdict -> "seed " + verdict.seed() + ": " + verdict.failure())
                .isEmpty();
        assertThat(verdicts.stream().flatMap(verdict -> verdict.reached().keySet().stream()))
                .contains(lines);
    }
}

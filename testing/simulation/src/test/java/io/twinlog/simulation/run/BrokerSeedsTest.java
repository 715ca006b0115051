package io.twinlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.Trace;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Further seeds of the kind that has brokers. {@code -Dbroker.seeds=N} runs more. */
class BrokerSeedsTest {
    @Test
    void noClientIdStaysLiveTwiceAndNoRightfulDeviceIsDropped() {
        List<Verdict> verdicts = LongStream.iterate(1000, seed -> seed + 1)
                .filter(SeededRun::hasBrokers)
                .limit(Integer.getInteger("broker.seeds", 40))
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
                .contains(
                        "* a device is dropped as DISPLACED",
                        "* a device is dropped as CLOSED",
                        "* a device's rows are put back");
    }
}

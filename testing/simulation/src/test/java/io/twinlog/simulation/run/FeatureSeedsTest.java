package io.twinlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.registry.Loss;
import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.Trace;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Further seeds of the kinds that only some seeds are. {@code -Dfeature.seeds=N} runs more. */
class FeatureSeedsTest {
    @Test
    void seedsWithLinkedRowsPassAndCommitWhatWasReadAhead() {
        assertPassAndReach(
                SeededRun::hasLinkedRows, SeedCoverage.MEMORY_ROW_READ_AHEAD, SeedCoverage.DISK_ROW_READ_AHEAD);
    }

    @Test
    void noClientIdStaysLiveTwiceAndNoRightfulDeviceIsDropped() {
        assertPassAndReach(SeededRun::hasBrokers, Loss.DISPLACED, Loss.CLOSED, SeedCoverage.DEVICE_RESTORED);
    }

    @Test
    void noRowExpiresEarlyAndNoKeyedRequestRunsTwice() {
        assertPassAndReach(SeededRun::hasExpiry, SeedCoverage.ROW_EXPIRED, SeedCoverage.KEYED_ANSWER_REPEATED);
    }

    @Test
    void queriesAndWatchesByTopicAreExact() {
        assertPassAndReach(SeededRun::hasTopics, SeedCoverage.TOPIC_MATCHED, SeedCoverage.TOPIC_ROWS_WATCHED);
    }

    private static void assertPassAndReach(LongPredicate kind, Enum<?>... marks) {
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
        assertThat(verdicts.stream().flatMap(verdict -> verdict.marks().stream()))
                .contains(marks);
    }
}

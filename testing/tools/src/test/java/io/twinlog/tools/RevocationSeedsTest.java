package io.twinlog.tools;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.run.SeededRun;
import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.Trace;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The simulator's seeds with credentials, whose code is in the server and so out of the simulator's own reach. */
class RevocationSeedsTest {
    private static final int SEEDS = Integer.getInteger("revocation.seeds", 40);

    @Test
    void noFaultLetsARevokedTokenPassUnnoticed() {
        LongAdder takenWhileBehind = new LongAdder();
        List<Verdict> verdicts = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> SeededRun.run(
                        seed, Trace.silent(), cluster -> Revocations.addTo(cluster, takenWhileBehind::increment)))
                .toList();

        assertThat(verdicts)
                .filteredOn(verdict -> verdict.failure() != null)
                .map(verdict -> "seed " + verdict.seed() + ": " + verdict.failure())
                .isEmpty();
        assertThat(takenWhileBehind.sum())
                .as("how often a recorded node lacked a revocation")
                .isPositive();
    }
}

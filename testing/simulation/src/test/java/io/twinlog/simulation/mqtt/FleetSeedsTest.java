package io.twinlog.simulation.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import java.util.List;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Runs more seeds with {@code -Dfleet.seeds=N}. One replays with {@code -Dfleet.seed=N -Dfleet.seeds=1 -Dsimulation.log=true}. */
class FleetSeedsTest {
    private static final long FIRST = Long.getLong("fleet.seed", 0);
    private static final int COUNT = Integer.getInteger("fleet.seeds", 128);

    private record Outcome(long seed, List<String> problems, Set<Enum<?>> marks, long fingerprint) {}

    /** It warns of each connection at a restore, and through the JDK, which the trace does not catch. */
    private static final Logger REGISTRY_LOG = Logger.getLogger("io.twinlog.registry");

    @BeforeAll
    static void silence() {
        REGISTRY_LOG.setLevel(Level.SEVERE);
    }

    @AfterAll
    static void speakAgain() {
        REGISTRY_LOG.setLevel(null);
    }

    private static Outcome run(long seed) {
        try (SimulatedCluster cluster = SimulatedCluster.start(seed, 3)) {
            Fleet fleet = new Fleet(cluster, new Dice(seed));
            try {
                fleet.play();
            } catch (RuntimeException | AssertionError failure) {
                fleet.oracle.require(false, "the run failed", failure, List.of(failure.getStackTrace()));
            }
            return new Outcome(
                    seed,
                    fleet.oracle.problems,
                    cluster.world().trace().marks(),
                    cluster.world().fingerprint());
        }
    }

    @Test
    void brokersKeepTheirPromisesThroughFaults() {
        List<Outcome> outcomes = LongStream.range(FIRST, FIRST + COUNT)
                .parallel()
                .mapToObj(FleetSeedsTest::run)
                .toList();

        assertThat(outcomes)
                .filteredOn(outcome -> !outcome.problems.isEmpty())
                .map(outcome -> "\nseed " + outcome.seed + ": " + outcome.problems.getFirst())
                .isEmpty();
        if (COUNT > 1) {
            assertThat(outcomes.stream()
                            .flatMap(outcome -> outcome.marks.stream())
                            .distinct())
                    .contains(Oracle.Seen.values())
                    .contains(FleetFaults.Kind.values());
        }
    }

    @Test
    void aSeedRepeatsExactly() {
        LongStream.range(0, 2).forEach(seed -> assertThat(run(seed).fingerprint).isEqualTo(run(seed).fingerprint));
    }
}

package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.simulation.world.Uplink.Condition;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class NarrowLinksTest extends EngineScenario {
    private static final long BYTES_OF_A_MEGABIT = 125_000;

    /** A simulated link keeps no long queue of small packets, so a delay stands in for that. */
    @Test
    void beaconsDoNotKeepTheLinksFullWhileThereIsNoLockManager() {
        restartWith(5, FeatureLevel.HIGHEST);
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(SECOND / 2)));
        cluster.runFor(5 * SECOND);
        long before = carriedBytes();

        cluster.runFor(5 * SECOND);

        assertThat((carriedBytes() - before) / 5 / cluster.nodes().size())
                .as("a node's bytes a second")
                .isLessThan(BYTES_OF_A_MEGABIT / 2);
    }

    @Test
    @KnownBug(journal = "slow-links-keep-no-lock-manager", failsWith = "the commit's error")
    void aMajorityCommitsThoughItsRoundTripsTakeASecond() {
        cluster.nodes().forEach(node -> node.host().uplink().set(Condition.delayed(SECOND / 2)));
        cluster.runFor(5 * SECOND);

        var commit = increment(db.withTimeout(Duration.ofSeconds(25)), "a", DISK);

        Optional<Throwable> failure = await(commit.handle((_, error) -> Optional.ofNullable(error)));
        assertThat(failure).as("the commit's error").isEmpty();
    }

    private long carriedBytes() {
        return cluster.nodes().stream()
                .mapToLong(node -> node.host().uplink().carriedBytes())
                .sum();
    }
}

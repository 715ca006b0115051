package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.engine.EngineScenario.MEMORY;
import static io.twinlog.simulation.engine.EngineScenario.counters;
import static io.twinlog.simulation.engine.EngineScenario.increment;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.zones.Stalls;
import io.twinlog.zones.Stalls.Direction;
import io.twinlog.zones.Zones;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** That nodes and clients feel the simulated zones. */
class AcrossZonesTest {
    private static final long ROUND_TRIP = 20 * MILLISECOND;

    private final Zones zones = new Zones(3, ROUND_TRIP, 0);
    private final SimulatedCluster cluster = SimulatedCluster.startInZones(1, 9, zones);
    private int home;
    private int away;
    private Twinlog near;
    private Twinlog far;

    @BeforeEach
    void connect() {
        cluster.await(cluster.connect()
                .tables()
                .createAsync(counters(memoryTable(MEMORY)).build()));
        home = cluster.awaitLeader().host().zone();
        away = (home + 1) % zones.count();
        near = cluster.connectFrom(home, options -> options);
        far = cluster.connectFrom(away, options -> options);
        timeToCommit(near);
        timeToCommit(far);
        cluster.runFor(SECOND);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    private long timeToCommit(Twinlog client) {
        long start = cluster.world().now();
        cluster.await(increment(client, "a", MEMORY));
        return cluster.world().now() - start;
    }

    @Test
    void aCommitTakesOneRoundTripAndAnotherFromAnotherZone() {
        long before = zones.bytesBetween();

        assertThat(timeToCommit(near)).isBetween(ROUND_TRIP, ROUND_TRIP * 3 / 2);
        assertThat(timeToCommit(far)).isBetween(2 * ROUND_TRIP, ROUND_TRIP * 5 / 2);
        assertThat(zones.bytesBetween()).isGreaterThan(before);
    }

    @Test
    void aStallHoldsOnlyTheClientsOfItsZone() {
        long stall = 150 * MILLISECOND;
        zones.falter(
                away,
                Stalls.regular(stall, SECOND, Direction.OUT),
                cluster.world().now());

        long nearTook = timeToCommit(near);

        assertThat(nearTook).isLessThan(ROUND_TRIP * 3 / 2);
        assertThat(nearTook + timeToCommit(far)).isGreaterThanOrEqualTo(stall + 2 * ROUND_TRIP);
    }
}

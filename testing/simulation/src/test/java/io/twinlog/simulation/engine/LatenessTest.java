package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Scan;
import io.twinlog.protocol.LeaseId;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows and a lease fall due while one fault follows another. */
class LatenessTest extends EngineScenario {
    private static final Duration TTL = Duration.ofSeconds(3);

    enum Fault {
        KILL,
        PAUSE,
        CUT,
        HUNG_DISKS
    }

    @ParameterizedTest
    @EnumSource
    void theyGoSoonAfterTheClusterIsBack(Fault fault) {
        LeaseId lease = await(db.leases().grantAsync(TTL));
        run(steps -> steps.put(MEMORY, id("leased")).lease(lease));
        run(steps -> steps.put(MEMORY, id("brief")).ttl(TTL));
        run(steps -> steps.put(DISK, id("brief")).ttl(TTL));

        for (int round = 0; round < 3; round++) {
            suffer(fault, cluster.world().dice().spread(SECOND, 20 * SECOND));
            cluster.awaitReady(cluster.nodes());
        }
        run(steps -> steps.put(DISK, id("lasting")));

        cluster.runFor(SECOND);
        assertThat(ids(Scan.of(DISK))).containsExactly("lasting");
        assertThat(ids(Scan.of(MEMORY))).doesNotContain("brief");
        cluster.runFor(TTL.toNanos() + 4 * SECOND);
        assertThat(ids(Scan.of(MEMORY))).isEmpty();
    }

    private void suffer(Fault fault, long nanos) {
        List<SimulatedNode> victims = cluster.world()
                .dice()
                .pick(List.of(
                        List.of(manager()), List.of(manager(), follower()), cluster.nodesExcept(List.of(manager()))));
        switch (fault) {
            case KILL -> victims.forEach(SimulatedNode::kill);
            case PAUSE -> victims.forEach(SimulatedNode::pause);
            case CUT -> cluster.isolate(victims);
            case HUNG_DISKS -> hangFlushes(nanos);
        }
        cluster.runFor(nanos);
        switch (fault) {
            case KILL -> victims.forEach(SimulatedNode::start);
            case PAUSE -> victims.forEach(SimulatedNode::resume);
            case CUT -> cluster.heal();
            case HUNG_DISKS -> {}
        }
    }
}

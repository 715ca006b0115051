package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A node that has restarted at a new address, which some of the others have yet to find. */
class ReachTest {
    private final ToyCluster all = ToyCluster.running(1, 3);
    private final ToyNode moved = all.followers().getFirst();
    private final ToyNode other = all.followers().getLast();

    @Test
    void itIsNotReadyUntilEveryRunningSeatHasReachedIt() {
        all.network.cutOneWay(other.host, moved.host);
        moved.restart();
        all.world.runFor(10 * SECOND);
        assertThat(moved.cluster.up()).isTrue();
        assertThat(moved.ready()).isFalse();
        assertThat(moved.cluster.status().waitingFor()).contains(other.host.name());
        all.network.heal();
        all.await("it to be ready", moved::ready, SECOND);
    }

    @Test
    void aSeatThatIsDownDoesNotHoldItBack() {
        ToyCluster five = ToyCluster.running(1, 5);
        ToyNode restarted = five.followers().getFirst();
        five.followers().getLast().host.setPowered(false);
        restarted.restart();
        five.await("it to be ready", restarted::ready, 5 * SECOND);
    }

    @Test
    void itIsFoundThoughAnotherNodeAnsweredAtItsOldAddress() {
        ToyNode leader = all.leader();
        all.network.point(moved.host.address(), other.host);
        leader.task.deliver(() -> leader.port.forget(moved.host.address()));
        all.world.runFor(SECOND);
        all.network.point(moved.host.address(), moved.host);
        moved.restart();
        all.await("it to be ready", moved::ready, 5 * SECOND);
    }
}

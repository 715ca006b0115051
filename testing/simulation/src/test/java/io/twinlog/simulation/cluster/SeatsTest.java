package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Coverage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Seat changes and read replicas. */
class SeatsTest {
    private final ToyCluster all = ToyCluster.running(4, 3);

    @Test
    void threeToNineAndBackKeepsTheEpoch() {
        all.world.runFor(10 * SECOND);
        IntStream.range(0, 6).forEach(_ -> all.addNode());
        ToyNode first = all.nodes.getFirst();
        assertThat(all.changeSeats(first, all.nodes).done()).isTrue();
        all.expectAgreement(all.nodes);

        List<ToyNode> last = all.nodes.subList(6, 9);
        assertThat(all.changeSeats(first, last).done()).isTrue();
        all.nodes.subList(0, 6).forEach(ToyNode::kill);
        all.expectAgreement(last);
        assertThat(last)
                .allMatch(node -> node.epoch() == 1 && node.cluster.status().mayLoseOne());
    }

    @Test
    void losingTheNewMajorityDuringAChangeResets() {
        List<ToyNode> old = List.copyOf(all.nodes);
        List<ToyNode> joiners = List.of(all.addNode(), all.addNode());
        List<ToyNode> next = List.of(old.getFirst(), joiners.getFirst(), joiners.getLast());
        ToyNode leader = all.leader();
        leader.task.deliver(() -> leader.cluster.seatCommands().changeSeats(ToyCluster.seats(next), _ -> {}));
        assertThat(all.world.runUntil(() -> all.world.trace().count(Coverage.SEATS_CHANGE_BEGUN) > 0, 5 * SECOND))
                .isTrue();
        joiners.forEach(ToyNode::restart);

        all.await("the change to end", () -> all.world.trace().count(Coverage.SEATS_CHANGE_ENDED) > 0, 10 * SECOND);
        all.expectAgreement(next);
        assertThat(next).allMatch(node -> node.epoch() == 2);
    }

    @Test
    void aDeadSeatMovesToAnotherHost() {
        ToyNode dead = all.nodes.getLast();
        dead.host.setPowered(false);
        ToyNode successor = new ToyNode(all, "spare");
        List<Seat> seats =
                List.of(all.nodes.get(0).seat(), all.nodes.get(1).seat(), new Seat("n3", successor.host.address()));
        successor.settings = ClusterSettings.defaults("n3", seats);
        all.nodes.set(2, successor);
        successor.start();
        all.world.runFor(5 * SECOND);
        ToyNode asked = all.nodes.getFirst();
        assertThat(all.order(done -> asked.cluster.seatCommands().changeSeats(seats, done), asked)
                        .done())
                .isTrue();
        all.expectAgreement(all.nodes);
    }

    @Test
    void anAbsentNodeGetsNoSeat() {
        all.addNode().kill();
        AdminResult result = all.changeSeats(all.leader(), all.nodes);
        assertThat(result.done()).isFalse();
        assertThat(result.message()).contains("n4");
    }

    @Test
    void replicasFormATreeThatSparesTheLeaderAndOutlivesAReset() {
        all.world.runFor(5 * SECOND);
        List<ToyNode> replicas =
                IntStream.range(0, 20).mapToObj(i -> all.addReplica("r" + i)).toList();
        List<ToyNode> everyone =
                Stream.concat(all.nodes.stream(), replicas.stream()).toList();
        all.expectAgreement(everyone);
        List<String> sources = replicas.stream()
                .map(replica -> replica.cluster.replicaSource())
                .toList();
        assertThat(sources).doesNotContain(all.leader().host.address());
        assertThat(sources.stream().filter(source -> source.startsWith("n"))).hasSizeBetween(1, 2);

        replicas.subList(0, 10).forEach(ToyNode::restart);
        all.nodes.forEach(ToyNode::restart);
        all.world.runFor(5 * SECOND);
        all.expectAgreement(everyone);
        assertThat(everyone).allMatch(node -> node.epoch() == 2);
    }

    @Test
    void replicasThatCannotReachEachOtherAreFedByTheSeats() {
        all.world.runFor(5 * SECOND);
        List<ToyNode> replicas =
                IntStream.range(0, 6).mapToObj(i -> all.addReplica("r" + i)).toList();
        for (ToyNode one : replicas) {
            replicas.stream().filter(other -> other != one).forEach(other -> all.network.cut(one.host, other.host));
        }

        all.await(
                "every replica is fed",
                () -> replicas.stream().allMatch(replica -> replica.cluster.ready()),
                30 * SECOND);
    }
}

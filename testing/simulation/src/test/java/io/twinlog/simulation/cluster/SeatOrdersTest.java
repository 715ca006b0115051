package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders to change the seats that are mistaken, out of date, or given at a bad time. */
class SeatOrdersTest {
    @Test
    void aSeatIsNotAddedAtAnAddressWhereItsNodeIsNot() {
        ToyCluster all = ToyCluster.running(1, 1);
        ToyNode first = all.leader();
        ToyNode joiner = all.addNode();
        all.world.runFor(2 * SECOND);
        List<Seat> mistyped =
                List.of(first.seat(), new Seat("n2", all.network.addHost("typo").address()));
        AdminResult result = all.order(done -> first.cluster.seatCommands().changeSeats(mistyped, done), first);
        assertThat(result.message()).contains("n2 runs at " + joiner.host.address());
        assertThat(result.done()).isFalse();
        all.expectAgreement(List.of(first));
    }

    @Test
    void anOrderThatWasWorkedOutFromOlderSeatsRemovesNone() {
        ToyCluster all = ToyCluster.running(1, 1);
        ToyNode first = all.leader();
        all.addNode();
        assertThat(all.changeSeats(first, all.nodes).done()).isTrue();
        List<Seat> wanted = List.of(first.seat(), all.addNode().seat());
        AdminResult result = all.order(
                done -> first.cluster.seatCommands().changeSeats(List.of("n1"), wanted, List.of(), done), first);
        assertThat(result.done()).isFalse();
        assertThat(Seat.names(first.cluster.seats())).containsExactly("n1", "n2");
    }

    @Test
    void aFullDiskDoesNotCountTowardsTheNewMajority() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        ToyNode full = all.followers().getFirst();
        full.logDisk.setFull(true);
        all.world.runFor(SECOND);
        assertThat(all.changeSeats(leader, List.of(leader, full)).message()).contains("working disks");
        assertThat(leader.cluster.seats()).hasSize(3);
    }

    @Test
    void aDiskThatFilledWhileIdleDoesNotCountEither() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode leader = all.leader();
        ToyNode full = all.followers().getFirst();
        all.quiet = true;
        all.world.runFor(5 * SECOND);
        full.logDisk.setFull(true);
        assertThat(all.changeSeats(leader, List.of(leader, full)).message()).contains("working disks");
        assertThat(leader.cluster.seats()).hasSize(3);
    }

    @Test
    void aSeatThatReturnsAtANewAddressIsReachedByNodesWithOldSettings() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode old = all.nodes.removeLast();
        assertThat(all.changeSeats(all.nodes.getFirst(), all.nodes).done()).isTrue();
        old.cutPower();
        ToyNode first = all.nodes.getFirst();
        ToyCluster.configure(first, all.nodes);
        first.restart();
        all.awaitReady(all.nodes);
        for (int tries = 0; all.leader() != first && tries < 20; tries++) {
            all.leader().restart();
            all.awaitReady(all.nodes);
        }
        assertThat(all.leader()).isSameAs(first);

        ToyNode returned = new ToyNode(all, "elsewhere");
        List<Seat> seats = List.of(first.seat(), all.nodes.getLast().seat(), new Seat("n3", returned.host.address()));
        returned.settings = ClusterSettings.defaults("n3", seats);
        all.nodes.add(returned);
        returned.start();
        AdminResult result = all.order(done -> first.cluster.seatCommands().changeSeats(seats, done), first);
        assertThat(result.done()).as(result.message() + all.nodes).isTrue();
        all.await("a spare node", () -> first.cluster.status().mayLoseOne(), 30 * SECOND);
        all.expectAgreement(all.nodes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMoveEndsTheWaitForASeatThatRunsAtAnotherAddress(boolean withDisk) {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode first = all.nodes.getFirst();
        all.nodes.forEach(ToyNode::cutPower);
        ToyNode old = all.nodes.removeLast();
        ToyNode moved = new ToyNode(all, "elsewhere");
        // Its old machine runs on, and refuses connections.
        old.host.setPowered(true);
        if (withDisk) {
            moved.logDisk.restore(old.logDisk.image());
            moved.tableDisk.restore(old.tableDisk.image());
        }
        List<Seat> seats = List.of(first.seat(), all.nodes.getLast().seat(), new Seat("n3", moved.host.address()));
        moved.settings = ClusterSettings.defaults("n3", seats);
        all.nodes.add(moved);
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(10 * SECOND);
        assertThat(first.cluster.status().waitingFor()).contains("twinlog seats replace n3 " + seats.getLast());

        AdminResult result = all.order(done -> first.cluster.seatCommands().changeSeats(seats, done), first);

        assertThat(result.done()).as(result.message()).isTrue();
        all.awaitReady(all.nodes);
        // The tables may lack the move now, and the settings still do.
        all.nodes.forEach(ToyNode::cutPower);
        all.nodes.forEach(ToyNode::start);
        all.awaitReady(all.nodes);
    }

    @Test
    void oneOrderAfterAnotherEndsTheWaitForTwoSeatsThatHaveMoved() {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode first = all.nodes.getFirst();
        List<Seat> before = ToyCluster.seats(all.nodes);
        all.nodes.forEach(ToyNode::cutPower);
        List<Seat> moved = List.of(moveWithItsDisks(all, 3, before), moveWithItsDisks(all, 4, before));
        all.nodes.forEach(ToyNode::start);
        all.world.runFor(5 * SECOND);

        moved.forEach(seat -> replace(all, first, seat));

        all.awaitReady(all.nodes.subList(0, 3));
    }

    @Test
    void aMoveAndThenADeclarationEndTheWaitForAMovedSeatAndADeadOne() {
        ToyCluster all = ToyCluster.running(1, 3);
        ToyNode first = all.nodes.getFirst();
        all.nodes.subList(1, 3).forEach(ToyNode::kill);
        Seat moved = moveWithItsDisks(all, 1, ToyCluster.seats(all.nodes));
        all.nodes.get(1).start();
        all.world.runFor(5 * SECOND);
        for (int looks = 0; looks < 100; looks++) {
            assertThat(first.cluster.status().waitingFor()).contains("twinlog seats replace n2 " + moved);
            all.world.runFor(SECOND / 137);
        }
        assertThat(replace(all, first, moved).message()).endsWith("twinlog seats lost n3");
        all.world.runFor(5 * SECOND);

        AdminResult result = all.order(done -> first.cluster.seatCommands().declareLost(List.of("n3"), done), first);

        assertThat(result.done()).as(result.message()).isTrue();
        all.world.runFor(5 * SECOND);
        all.expectAgreement(all.nodes.subList(0, 2));
        assertThat(replace(all, first, moved).done()).isTrue();
    }

    /** Either seat may come to lead. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void aMoveThatTheClusterWentOnWithIsRecorded(long seed) {
        ToyCluster all = ToyCluster.running(seed, 3);
        ToyNode first = all.nodes.getFirst();
        all.nodes.subList(1, 3).forEach(ToyNode::kill);
        Seat moved = moveWithItsDisks(all, 1, ToyCluster.seats(all.nodes));
        all.nodes.get(1).start();
        all.world.runFor(5 * SECOND);
        replace(all, first, moved);
        all.world.runFor(5 * SECOND);
        all.order(done -> first.cluster.seatCommands().declareLost(List.of("n3"), done), first);
        all.world.runFor(5 * SECOND);
        all.expectAgreement(all.nodes.subList(0, 2));

        first.restart();
        all.world.runFor(5 * SECOND);

        assertThat(first.cluster.seats()).as("the recorded seats").contains(moved);
    }

    @Test
    void aRemovalCanBeRepeatedAfterARestart() {
        ToyCluster all = ToyCluster.running(1, 1);
        ToyNode first = all.leader();
        all.addNode();
        assertThat(all.changeSeats(first, all.nodes).done()).isTrue();
        assertThat(all.changeSeats(first, List.of(first)).done()).isTrue();
        all.nodes.removeLast().kill();
        all.world.runFor(120 * SECOND);

        first.restart();
        all.awaitReady(all.nodes);

        assertThat(first.cluster.wasSeat("n2")).as("known as a former seat").isTrue();
    }

    /** The new node is not started. */
    private static Seat moveWithItsDisks(ToyCluster all, int index, List<Seat> before) {
        String name = before.get(index).name();
        ToyNode moved = new ToyNode(all, "new-" + name);
        ToyNode old = all.nodes.set(index, moved);
        moved.logDisk.restore(old.logDisk.image());
        moved.tableDisk.restore(old.tableDisk.image());
        Seat seat = new Seat(name, moved.host.address());
        moved.settings = ClusterSettings.defaults(name, with(seat, before));
        return seat;
    }

    private static AdminResult replace(ToyCluster all, ToyNode asked, Seat moved) {
        List<Seat> seats = with(moved, asked.cluster.seats());
        List<String> names = Seat.names(seats);
        List<String> staying =
                names.stream().filter(name -> !name.equals(moved.name())).toList();
        return all.order(done -> asked.cluster.seatCommands().changeSeats(names, seats, staying, done), asked);
    }

    private static List<Seat> with(Seat moved, List<Seat> seats) {
        return seats.stream()
                .map(seat -> seat.name().equals(moved.name()) ? moved : seat)
                .toList();
    }

    @Test
    void aDeclarationThatIsNotEnoughSaysWhatIsStillAwaited() {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode left = all.nodes.getFirst();
        all.nodes.subList(1, 5).forEach(ToyNode::cutPower);
        all.world.runFor(5 * SECOND);
        AdminResult result = all.order(done -> left.cluster.seatCommands().declareLost(List.of("n2"), done), left);
        assertThat(result.done()).isFalse();
        assertThat(result.message()).contains("n3, n4, n5");
    }

    @Test
    void aMoveIsRecordedThoughTheLeaderHasTheNewAddressInItsSettings() {
        moveASeatThatTheLeaderListsAlready(true);
    }

    @Test
    void soItIsIfTheNewNodeStartsAfterTheOrder() {
        moveASeatThatTheLeaderListsAlready(false);
    }

    @Test
    void theLeadersOwnAddressForASilentSeatIsNoMoveUnlessTheOrderSaysSo() {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode first = all.nodes.getFirst();
        List<Seat> before = first.cluster.seats();
        var _ = listTheLastSeatElsewhereOnTheLeader(all);
        List<String> names = Seat.names(before);

        AdminResult result = all.order(
                done -> first.cluster.seatCommands().changeSeats(names, first.cluster.seats(), names, done), first);

        assertThat(result.done()).isTrue();
        all.world.runFor(2 * SECOND);
        assertThat(all.nodes.get(1).cluster.seats()).isEqualTo(before);
    }

    /** Returns the node at the new address, not yet started. */
    private static ToyNode listTheLastSeatElsewhereOnTheLeader(ToyCluster all) {
        ToyNode first = all.nodes.getFirst();
        all.nodes.removeLast().cutPower();
        ToyNode moved = new ToyNode(all, "elsewhere");
        List<Seat> seats = new ArrayList<>(ToyCluster.seats(all.nodes));
        seats.add(new Seat("n5", moved.host.address()));
        first.settings = ClusterSettings.defaults("n1", seats);
        first.restart();
        all.awaitReady(all.nodes);
        for (int tries = 0; all.leader() != first && tries < 20; tries++) {
            all.leader().restart();
            all.awaitReady(all.nodes);
        }
        assertThat(all.leader()).isSameAs(first);
        moved.settings = ClusterSettings.defaults("n5", seats);
        return moved;
    }

    private static void moveASeatThatTheLeaderListsAlready(boolean startedFirst) {
        ToyCluster all = ToyCluster.running(1, 5);
        ToyNode first = all.nodes.getFirst();
        ToyNode second = all.nodes.get(1);
        ToyNode moved = listTheLastSeatElsewhereOnTheLeader(all);
        List<Seat> seats = moved.settings.seats();
        if (startedFirst) {
            moved.start();
            all.world.runFor(5 * SECOND);
        } else {
            all.world.after(SECOND, moved::start);
        }

        assertThat(all.order(done -> first.cluster.seatCommands().changeSeats(seats, done), first)
                        .done())
                .isTrue();
        all.world.runFor(2 * SECOND);
        assertThat(second.cluster.seats())
                .as("a follower's seats after the move")
                .isEqualTo(seats);
    }

    @Test
    void aMoveIsDoneOnlyOnceTheNodeAtTheNewAddressVotes() {
        ToyCluster all = ToyCluster.running(1, 3);
        all.nodes.removeLast().cutPower();
        all.world.runFor(5 * SECOND);
        ToyNode first = all.nodes.getFirst();
        ToyNode moved = new ToyNode(all, "elsewhere");
        List<Seat> seats = List.of(first.seat(), all.nodes.getLast().seat(), new Seat("n3", moved.host.address()));
        moved.settings = ClusterSettings.defaults("n3", seats);
        all.world.after(10 * SECOND, moved::start);

        assertThat(all.order(done -> first.cluster.seatCommands().changeSeats(seats, done), first)
                        .done())
                .isTrue();

        assertThat(moved.running()).isTrue();
        all.nodes.removeLast().cutPower();
        all.nodes.add(moved);
        all.expectAgreement(all.nodes);
        assertThat(first.epoch()).isOne();
    }
}

package io.twinlog.simulation.cluster;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Random faults against the cluster layer alone, which runs many more of them a second than the whole node. {@code
 * -Dseeds=N -DfirstSeed=N} choose the runs.
 */
class RandomClusterFaultsTest {
    @Test
    void agreesAndRecovers() {
        int first = Integer.getInteger("firstSeed", 0);
        List<String> failures = IntStream.range(first, first + Integer.getInteger("seeds", 40))
                .parallel()
                .mapToObj(RandomClusterFaultsTest::failureOf)
                .flatMap(Optional::stream)
                .toList();
        assertThat(failures).isEmpty();
    }

    private static Optional<String> failureOf(int seed) {
        try {
            new Run(seed).run();
            return Optional.empty();
        } catch (RuntimeException | AssertionError failure) {
            return Optional.of("\nseed " + seed + ": " + failure + " at "
                    + List.of(failure.getStackTrace()).subList(0, 4));
        }
    }

    private static final class Run {
        private final ToyCluster all;
        private final Dice dice;
        /** Only one disk is ever lost, so that a majority of them stays intact. */
        private final ToyNode badDisk;
        /** A gentle run kills only that node too, so that it must keep its epoch. */
        private final boolean gentle;

        private final boolean changesSeats;
        private Runnable rollBack;

        Run(int seed) {
            all = ToyCluster.running(seed, List.of(3, 3, 5, 9).get(seed % 4));
            dice = all.world.dice();
            badDisk = dice.pick(all.nodes);
            gentle = dice.chance(0.3);
            changesSeats = dice.chance(0.4);
            rollBack = badDisk.snapshot();
        }

        void run() {
            if (changesSeats) {
                all.addNode();
                all.addNode();
            }
            List<ToyNode> replicas = IntStream.range(0, dice.pick(0, 0, 4))
                    .mapToObj(i -> all.addReplica("r" + i))
                    .toList();
            if (dice.nextBoolean()) {
                all.network.setWeather(
                        new Network.Weather(dice.spread(MILLISECOND, 20 * MILLISECOND), 0.02, 0.02, 0.02));
            }
            long longestGap = dice.spread(50 * MILLISECOND, 3 * SECOND);
            for (int step = 0; step < 80; step++) {
                disturb(dice.pick(all.nodes));
                all.world.runFor(dice.between(0, longestGap));
            }
            all.network.setWeather(Network.Weather.FAIR);
            all.network.heal();
            all.nodes.forEach(Run::revive);
            all.world.runFor(8 * SECOND);
            all.await("all orders to end", () -> orders == 0, 70 * SECOND);
            all.awaitCommits();
            all.await(
                    "the seats to settle",
                    () -> all.leader().cluster.status().outgoingSeats().isEmpty(),
                    10 * SECOND);
            List<String> seats = all.leader().cluster.seatAddresses();
            all.expectAgreement(Stream.concat(
                            all.nodes.stream().filter(node -> seats.contains(node.host.address())), replicas.stream())
                    .toList());
            if (gentle) {
                assertThat(all.leader().epoch())
                        .as("the epoch after a minority's restarts")
                        .isEqualTo(1);
            }
        }

        private int orders;

        private void disturb(ToyNode node) {
            ToyNode victim = gentle ? badDisk : node;
            switch (dice.nextInt(26)) {
                case 0 -> victim.kill();
                case 1 -> victim.restart();
                case 2 -> victim.host.setPowered(false);
                case 3 -> node.task.pause();
                case 4 -> all.isolate(dice.some(all.nodes, 1 + dice.nextInt(all.nodes.size() / 2)));
                case 5 -> all.network.cutOneWay(node.host, dice.pick(all.nodes).host);
                case 6, 7, 8 -> all.network.heal();
                case 9 ->
                    dice.pick(List.of(node.logDisk, node.tableDisk))
                            .hang(dice.between(0, 4 * SECOND), dice.nextBoolean());
                case 10 -> node.port.dropConnections();
                case 11 -> spoilDisk();
                case 12 -> changeSeats(node);
                case 13 -> all.nodes.forEach(Run::revive);
                case 14 ->
                    dice.some(all.nodes, dice.pick(1, 1, all.nodes.size())).forEach(this::fillADisk);
                case 15 -> node.port.setBlocked(dice.pick(List.of(Lane.values())), true);
                case 16 -> crashWhileSeatsChange(node);
                case 17 -> {
                    boolean resetOpenOnes = dice.nextBoolean();
                    all.nodes.forEach(from -> all.network.reject(from.host, node.host, resetOpenOnes));
                }
                case 18 -> {
                    all.network.stopProxy(node.host);
                    all.network.setProxy(node.host, dice.pick(List.of(Proxy.values())));
                }
                case 19 -> {
                    victim.host.setPowered(false);
                    victim.host.setPowered(true);
                }
                default -> revive(node);
            }
        }

        private void spoilDisk() {
            switch (dice.nextInt(4)) {
                case 0 -> dice.pick(List.of(badDisk.logDisk, badDisk.tableDisk)).corrupt();
                case 1 -> {
                    badDisk.kill();
                    badDisk.wipe();
                }
                case 2 -> rollBack = badDisk.snapshot();
                default -> {
                    dice.pick(List.<Runnable>of(badDisk::kill, badDisk::cutPower))
                            .run();
                    rollBack.run();
                    badDisk.start();
                }
            }
        }

        private void fillADisk(ToyNode node) {
            dice.pick(List.of(node.logDisk, node.tableDisk)).setFull(true);
        }

        /** The two groups change their voters within milliseconds of each other, which no unaimed fault would hit. */
        private void crashWhileSeatsChange(ToyNode at) {
            if (!changesSeats || gentle) {
                return;
            }
            all.network.heal();
            all.nodes.forEach(Run::revive);
            int begun = all.world.trace().count(Coverage.SEATS_CHANGE_BEGUN);
            changeSeats(at);
            for (int waited = 0;
                    waited < 3000 && all.world.trace().count(Coverage.SEATS_CHANGE_BEGUN) == begun;
                    waited++) {
                all.world.runFor(MILLISECOND);
            }
            for (ToyNode victim : dice.some(all.nodes, 1 + dice.nextInt(all.nodes.size()))) {
                all.world.runFor(dice.between(0, 3 * MILLISECOND));
                dice.pick(List.<Runnable>of(victim::kill, victim::restart, victim.task::pause))
                        .run();
            }
        }

        private void changeSeats(ToyNode at) {
            if (changesSeats && at.running()) {
                List<ToyNode> seated = dice.some(all.nodes, 3 + dice.nextInt(all.nodes.size() - 2));
                at.task.deliver(() -> {
                    AtomicBoolean open = new AtomicBoolean(true);
                    Runnable end = () -> orders -= open.getAndSet(false) ? 1 : 0;
                    orders++;
                    at.task.onDeath(end);
                    at.cluster.seatCommands().changeSeats(ToyCluster.seats(seated), _ -> end.run());
                });
            }
        }

        private static void revive(ToyNode node) {
            node.logDisk.setFull(false);
            node.tableDisk.setFull(false);
            Stream.of(Lane.values()).forEach(lane -> node.port.setBlocked(lane, false));
            if (node.running()) {
                node.task.resume();
            } else {
                node.start();
            }
        }
    }
}

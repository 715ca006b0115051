package io.twinlog.simulation;

import static io.twinlog.simulation.Scripts.DISK;
import static io.twinlog.simulation.Scripts.connectAndCreateTables;
import static io.twinlog.simulation.Scripts.count;
import static io.twinlog.simulation.Scripts.increment;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinlog.client.Twinlog;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.simulation.world.Disk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A cluster comes back from a power cut with every mixture of disks. It must go on with the last commit if any disk in reach
 * holds that, or else wait and name what ends the wait. A majority of disks always goes on.
 */
class DiskCombinationsTest {
    enum Comeback {
        INTACT,
        /** Lacks the last commit, and has no flag. */
        OLD,
        OLD_AND_FLAGGED,
        /** Holds the last commit, and has the flag. */
        FLAGGED,
        /** Was cut off before the last commit, and has kept running. */
        RUNNING_BEHIND,
        BLANK,
        ABSENT
    }

    static Stream<List<Comeback>> mixtures() {
        return Stream.concat(mixturesOf(3), mixturesOf(5))
                .filter(mixture -> Collections.frequency(mixture, Comeback.RUNNING_BEHIND) <= mixture.size() / 2)
                .filter(mixture -> mixture.contains(Comeback.INTACT) || mixture.contains(Comeback.FLAGGED));
    }

    private static Stream<List<Comeback>> mixturesOf(int seats) {
        if (seats == 1) {
            return Arrays.stream(Comeback.values()).map(List::of);
        }
        return mixturesOf(seats - 1)
                .flatMap(start -> Arrays.stream(Comeback.values())
                        .filter(next -> next.compareTo(start.getLast()) >= 0)
                        .map(next ->
                                Stream.concat(start.stream(), Stream.of(next)).toList()));
    }

    @Test
    void noDiskInReachLosesItsLastCommit() {
        mixtures().toList().parallelStream().forEach(mixture -> {
            long seed = mixture.toString().hashCode();
            List<Comeback> comebacks = new ArrayList<>(mixture);
            Collections.shuffle(comebacks, new Random(seed));
            try (SimulatedCluster cluster = SimulatedCluster.start(seed, mixture.size())) {
                assertThatCode(new Run(cluster, comebacks)::expectLastCommitOrNamedWait)
                        .as("%s", comebacks)
                        .doesNotThrowAnyException();
            }
        });
    }

    @Test
    void norDoesAFlaggedCopyFromBeforeTheUpgrade() {
        try (SimulatedCluster cluster = SimulatedCluster.start(
                1,
                3,
                settings -> new NodeSettings(
                        settings.withHighestLevel(FeatureLevel.LOWEST_LIVE), EngineSettings.DEFAULT))) {
            cluster.nodes()
                    .forEach(node -> node.setSettings(new NodeSettings(
                            node.settings().cluster().withHighestLevel(FeatureLevel.HIGHEST), EngineSettings.DEFAULT)));
            Run run = new Run(cluster, List.of(Comeback.OLD, Comeback.OLD, Comeback.FLAGGED));

            run.commitTwiceAndComeBack();

            assertThat(run.goesOn()).isTrue();
            assertThat(cluster.await(count(cluster.connect(), "a", DISK))).isEqualTo(2);
        }
    }

    private record Run(SimulatedCluster cluster, List<Comeback> comebacks) {
        void expectLastCommitOrNamedWait() {
            commitTwiceAndComeBack();

            List<SimulatedNode> absent = those(Comeback.ABSENT);
            List<SimulatedNode> present = cluster.nodesExcept(absent);
            if (!goesOn() && !absent.isEmpty()) {
                var _ = cluster.declareLost(
                        those(Comeback.INTACT, Comeback.FLAGGED).getFirst(), absent);
            }

            if (!goesOn() && !isMostlyCurrent()) {
                flagExposedCopies();
            }

            if (goesOn()) {
                assertThat(cluster.await(count(cluster.connect(), "a", DISK)))
                        .as("%s", comebacks)
                        .isEqualTo(2);
                cluster.awaitReady(present);
            } else {
                assertThat(those(Comeback.BLANK, Comeback.ABSENT))
                        .as("%s", comebacks)
                        .hasSizeGreaterThan(comebacks.size() / 2);
                String cure = those(Comeback.BLANK).size() > comebacks.size() / 2
                        ? "twinlog recover"
                        : absent.getFirst().name();
                assertThat(those(Comeback.INTACT, Comeback.FLAGGED))
                        .as("%s", comebacks)
                        .allSatisfy(node -> assertThat(
                                        node.node().cluster().status().waitingFor())
                                .contains(cure));
            }
        }

        void commitTwiceAndComeBack() {
            Twinlog db = connectAndCreateTables(cluster);
            cluster.await(increment(db, "a", DISK));
            cluster.isolate(those(Comeback.RUNNING_BEHIND));
            cluster.await(increment(db, "b", DISK));
            cluster.runFor(SECOND);
            List<Runnable> copies = those(Comeback.OLD, Comeback.OLD_AND_FLAGGED).stream()
                    .map(OldCopies::take)
                    .toList();
            cluster.await(increment(db, "a", DISK));
            // Time for every disk to flush the commit, but not to note that the others have.
            cluster.runFor(SECOND / 10);
            cluster.nodesExcept(those(Comeback.RUNNING_BEHIND)).forEach(SimulatedNode::cutPower);
            cluster.heal();
            copies.forEach(Runnable::run);
            those(Comeback.BLANK).forEach(node -> node.disks().forEach(Disk::wipe));
            those(Comeback.INTACT, Comeback.OLD, Comeback.BLANK).forEach(SimulatedNode::start);
            those(Comeback.FLAGGED, Comeback.OLD_AND_FLAGGED).forEach(OldCopies::startRestored);
        }

        /** Such a cluster needs no word from its operator about the other disks. */
        private boolean isMostlyCurrent() {
            List<SimulatedNode> current = those(Comeback.INTACT, Comeback.FLAGGED, Comeback.RUNNING_BEHIND);
            return current.size() > comebacks.size() / 2;
        }

        /** Now and then the leader's regular note of what the others hold falls between the last commit and the power cut. */
        private void flagExposedCopies() {
            for (SimulatedNode copy : those(Comeback.OLD)) {
                if (copy.node().cluster().status().waitingFor().contains("knows that it held entry")) {
                    copy.kill();
                    OldCopies.startRestored(copy);
                }
            }
        }

        boolean goesOn() {
            return cluster.world().runUntil(() -> cluster.findLeader().isPresent(), 10 * SECOND);
        }

        private List<SimulatedNode> those(Comeback... kinds) {
            return IntStream.range(0, comebacks.size())
                    .filter(seat -> List.of(kinds).contains(comebacks.get(seat)))
                    .mapToObj(cluster.nodes()::get)
                    .toList();
        }
    }
}

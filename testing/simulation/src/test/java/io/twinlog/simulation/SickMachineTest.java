package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Coverage;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.Uplink.Condition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lead leaves a machine that is slow but not dead, and stays where moving it would not help. */
class SickMachineTest {
    private static final long BETWEEN_CALLS = 10 * MILLISECOND;
    private static final int MOST_OPEN_CALLS = 64;
    private static final long HEALTHY_CALL = 10 * MILLISECOND;

    enum Sickness {
        DELAY(Condition.delayed(100 * MILLISECOND)),
        LONG_DELAY(Condition.delayed(300 * MILLISECOND)),
        LOSS(Condition.lossy(0.05)),
        HEAVY_LOSS(Condition.lossy(0.2)),
        NARROW_LINK(Condition.narrow(1_500_000)),
        STARVED(Condition.PERFECT);

        @SuppressWarnings("ImmutableEnumChecker") // A record of numbers.
        private final Condition link;

        Sickness(Condition link) {
            this.link = link;
        }

        void strike(SimulatedNode node) {
            node.host().uplink().set(link);
            // Whichever of its alarm and a message comes first wakes a loop, so this makes it about 10 ms late.
            node.setLongestWakeUp(this == STARVED ? 40 * MILLISECOND : 50 * MICROSECOND);
        }
    }

    private final List<SimulatedNode> leaders = new ArrayList<>();
    private SimulatedCluster cluster;
    private Twinlog db;
    private long seed = Long.getLong("seed", 1);
    private int rowBytes = 10;
    private int openCalls;
    private long slowestCall;

    @AfterEach
    void stop() {
        cluster.close();
    }

    static Stream<Arguments> everySicknessAndSize() {
        return Stream.of(Sickness.values())
                .flatMap(sickness -> Stream.of(3, 9).map(seats -> Arguments.of(sickness, seats)));
    }

    @ParameterizedTest
    @MethodSource("everySicknessAndSize")
    void theLeadLeavesASickMachine(Sickness sickness, int seats) {
        SimulatedNode sick = start(seats, sickness);
        sickness.strike(sick);
        run(5 * SECOND);
        assertThat(leaders).hasSize(2);
        run(2 * SECOND);
        slowestCall = 0;
        run(5 * SECOND);
        assertThat(slowestCall).isBetween(1L, HEALTHY_CALL);
        assertThat(leaders).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"DELAY", "LOSS", "STARVED"})
    void theLeadStaysWhenAllAreSick(Sickness sickness) {
        start(5, sickness);
        cluster.nodes().forEach(sickness::strike);
        run(60 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    @Test
    void aLeaderSurvivesAFreezeAtEveryStepOfItsJudgement() {
        SimulatedNode leader = start(3, Sickness.DELAY);
        cluster.nodes().forEach(Sickness.DELAY::strike);
        Set<List<String>> frozenAt = new HashSet<>(Set.of(List.of()));
        for (int before = 0; frozenAt.size() > before; ) {
            before = frozenAt.size();
            int known = before;
            run(4 * SECOND);
            leader.life()
                    .task()
                    .freezeAtClockReadings(
                            () -> frozenAt.size() == known && frozenAt.add(placeInHealthCheck()) ? 2 * SECOND : 0);
            run(SECOND / 2);
        }
        assertThat(frozenAt).hasSizeGreaterThan(5);
        assertThat(leaders).containsExactly(leader);
    }

    private static List<String> placeInHealthCheck() {
        return StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> frame.getClassName().endsWith(".SlowLeaderDetector"))
                        .map(Object::toString)
                        .toList());
    }

    /** The first followers' losses must not count towards the time for which the leader's have lasted. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void theLeadStaysWhenEveryMachineBecomesLossyInTurn(int followersBeforeLeader) {
        SimulatedNode leader = start(9, Sickness.LOSS);
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        followers.subList(0, followersBeforeLeader).forEach(Sickness.LOSS::strike);
        run(3 * SECOND);
        Sickness.LOSS.strike(leader);
        for (SimulatedNode follower : followers.subList(followersBeforeLeader, followers.size())) {
            run(400 * MILLISECOND);
            Sickness.LOSS.strike(follower);
        }
        run(8 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"2, 350", "0, 600", "0, 900"})
    void theLeadStaysWhenALightLossSpreads(int followersBeforeLeader, int millisApart) {
        SimulatedNode leader = start(9, Sickness.LOSS);
        List<SimulatedNode> order = new ArrayList<>(cluster.nodesExcept(List.of(leader)));
        order.add(followersBeforeLeader, leader);
        for (SimulatedNode node : order) {
            node.host().uplink().set(Condition.lossy(0.02));
            run(millisApart * MILLISECOND);
        }
        run(8 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    @ParameterizedTest
    @EnumSource(names = {"DELAY", "LOSS", "STARVED"})
    void theLeadStaysWhenFollowersAreSick(Sickness sickness) {
        SimulatedNode leader = start(5, sickness);
        cluster.nodesExcept(List.of(leader)).subList(0, 2).forEach(sickness::strike);
        run(30 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    @Test
    void aShortTroubleMovesNothing() {
        SimulatedNode leader = start(5, Sickness.DELAY);
        for (int i = 0; i < 5; i++) {
            Sickness.DELAY.strike(leader);
            run(2 * SECOND);
            leader.host().uplink().set(Condition.PERFECT);
            run(2 * SECOND);
        }
        assertThat(leaders).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void aLoadThatFillsEveryLinkNeverMovesTheLead(int seats) {
        start(seats, Sickness.NARROW_LINK);
        cluster.nodes().forEach(Sickness.NARROW_LINK::strike);
        run(40 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void aBurstThatIdleLinksLetPassDoesNotMoveItEither(int seats) {
        start(seats, Sickness.NARROW_LINK);
        cluster.nodes().forEach(node -> node.host().uplink().set(new Condition(0, 0, 1_500_000, 128 << 10)));
        run(40 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    /** A simulated link keeps no long queue of small packets, so a growing delay stands in for that. */
    @ParameterizedTest
    @CsvSource({"125000, 1", "12500000, 2"})
    void aLongQueueUnderALightLoadMovesTheLeadOnlyToAWiderLink(long othersBytesPerSecond, int expectedLeaders) {
        SimulatedNode leader = start(5, Sickness.DELAY);
        cluster.nodes().forEach(node -> node.host().uplink().set(new Condition(0, 0, othersBytesPerSecond, 128 << 10)));
        for (long millis = 50; millis <= 600; millis += 50) {
            leader.host().uplink().set(Condition.delayed(millis * MILLISECOND));
            run(100 * MILLISECOND);
        }
        run(15 * SECOND);
        assertThat(leaders).hasSize(expectedLeaders);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLeadLeavesAMachineThatDropsOnlyFullPackets(boolean incoming) {
        SimulatedNode sick = start(5, Sickness.DELAY);
        (incoming ? sick.host().downlink() : sick.host().uplink()).dropFullPackets();
        run(7 * SECOND);
        assertThat(leaders).hasSize(2);
        rowBytes = 2000;
        slowestCall = 0;
        run(5 * SECOND);
        assertThat(slowestCall).isBetween(1L, HEALTHY_CALL);
        assertThat(leaders).hasSize(2);
    }

    @Test
    void aSickFollowerIsPassedOver() {
        SimulatedNode leader = start(5, Sickness.DELAY);
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(leader));
        Sickness.STARVED.strike(followers.getFirst());
        Sickness.DELAY.strike(leader);
        run(10 * SECOND);
        assertThat(leaders).hasSize(2).doesNotContain(followers.getFirst());
    }

    @Test
    void theLeadDoesNotGoBackToAMachineThatWasJustSick() {
        SimulatedNode first = start(3, Sickness.DELAY);
        for (int i = 0; i < 3; i++) {
            SimulatedNode leader = cluster.awaitLeader();
            Sickness.DELAY.strike(leader);
            run(8 * SECOND);
            leader.host().uplink().set(Condition.PERFECT);
        }
        assertThat(leaders).hasSize(3).doesNotHaveDuplicates().startsWith(first);
    }

    @Test
    void aMachineThatWasSickStandsLastInAnElection() {
        SimulatedNode sick = start(5, Sickness.DELAY);
        Sickness.DELAY.strike(sick);
        run(6 * SECOND);
        sick.host().uplink().set(Condition.PERFECT);
        for (int i = 0; i < 5; i++) {
            SimulatedNode leader = cluster.awaitLeader();
            leader.kill();
            run(SECOND);
            leader.start();
            run(3 * SECOND);
        }
        assertThat(leaders).hasSize(7).containsOnlyOnce(sick);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 100})
    void theLeadLeavesAMachineWithAFifthOfAProcessor(int periodMillis) {
        runRationed(List.of(start(9, Sickness.STARVED)), periodMillis * MILLISECOND, 5 * SECOND);
        assertThat(leaders).as("the leaders in turn").hasSize(2);
    }

    /** An examination takes 3.2 s, so it is a late start that can leave the lead there for over five. */
    @Test
    void suchAMachineIsAlwaysExaminedWithinASecond() {
        for (int round = 0; round < 150; round++, seed++) {
            if (round > 0) {
                cluster.close();
                leaders.clear();
                openCalls = 0;
            }
            runRationed(List.of(start(9, Sickness.STARVED)), 100 * MILLISECOND, SECOND);
            assertThat(cluster.world().trace().count(Coverage.EXAMINATION_BEGUN))
                    .as("examinations")
                    .isPositive();
        }
    }

    @Test
    void theLeadStaysWhenEveryMachineHasAFifthOfAProcessor() {
        start(5, Sickness.STARVED);
        runRationed(cluster.nodes(), 50 * MILLISECOND, 20 * SECOND);
        assertThat(leaders).hasSize(1);
    }

    /** A crowded host serves the threads that sleep most first, so whichever node leads is the latest. */
    @Test
    void theLeadStaysOnAHostThatKeepsEveryNodeWaitingAndItsLeaderLongest() {
        start(5, Sickness.STARVED);
        for (int tenth = 0; tenth < 100; tenth++) {
            for (SimulatedNode node : cluster.nodes()) {
                node.setLongestWakeUp((node == leaders.getLast() ? 90 : 8) * MILLISECOND);
            }
            run(100 * MILLISECOND);
        }
        assertThat(leaders).hasSize(1);
    }

    /** Each host holds its packets for 150 ms about every 8 s, while its node's loop runs on. A new leader knows little at first. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5, 9})
    void theLeadSoonSettlesOnHostsThatAllStallNowAndThen(int seats) {
        start(seats, Sickness.DELAY);
        SplittableRandom random = new SplittableRandom(seed);
        runOnStallingHosts(random, 60 * SECOND);
        int settled = leaders.size();

        runOnStallingHosts(random, 120 * SECOND);

        assertThat(leaders).hasSize(settled);
    }

    @Test
    @KnownBug(journal = "stalling-hosts-pass-the-lead-around", failsWith = "the leaders of the first half minute")
    void itStaysOnThemFromTheStart() {
        for (seed = 1; seed <= 20; seed++) {
            start(5, Sickness.DELAY);
            runOnStallingHosts(new SplittableRandom(seed), 30 * SECOND);
            assertThat(leaders).as("the leaders of the first half minute").hasSize(1);
            cluster.close();
            leaders.clear();
        }
    }

    private void runOnStallingHosts(SplittableRandom random, long duration) {
        long stall = 150 * MILLISECOND;
        for (long elapsed = 0; elapsed < duration; elapsed += stall) {
            List<SimulatedNode> held = cluster.nodes().stream()
                    .filter(_ -> random.nextLong(8 * SECOND) < stall)
                    .toList();
            for (long left = stall; left > 0; ) {
                left -= BETWEEN_CALLS;
                Condition condition = Condition.delayed(left);
                held.forEach(node -> node.host().uplink().set(condition));
                run(BETWEEN_CALLS);
            }
        }
    }

    /** The nodes run for a fifth of each period, as under a processor quota. */
    private void runRationed(List<SimulatedNode> nodes, long period, long duration) {
        for (long elapsed = 0; elapsed < duration; elapsed += period) {
            nodes.forEach(SimulatedNode::pause);
            run(period * 4 / 5);
            nodes.forEach(SimulatedNode::resume);
            run(period / 5);
        }
    }

    private SimulatedNode start(int seats, Sickness coming) {
        cluster = SimulatedCluster.start(seed, seats);
        db = cluster.connect();
        cluster.await(db.tables()
                .createAsync(TableBuilder.memoryTable("rows")
                        .key("id", ColumnType.INT64)
                        .column("filler", ColumnType.BYTES)
                        .build()));
        if (coming == Sickness.NARROW_LINK) {
            rowBytes = 20_000;
        }
        run(6 * SECOND);
        assertThat(leaders).hasSize(1);
        return leaders.getFirst();
    }

    /** Writes steadily, and notes each new lock manager. */
    private void run(long duration) {
        for (long end = cluster.world().now() + duration; cluster.world().now() < end; ) {
            if (openCalls < MOST_OPEN_CALLS) {
                write();
            }
            cluster.world().runFor(BETWEEN_CALLS);
            cluster.findLeader()
                    .filter(leader -> leaders.isEmpty() || leader != leaders.getLast())
                    .ifPresent(leaders::add);
        }
    }

    private void write() {
        Steps steps = new Steps();
        steps.put("rows", with("id", (long) openCalls++).and("filler", new byte[rowBytes]))
                .quiet();
        long begun = cluster.world().now();
        var _ = db.runAsync(steps).whenComplete((_, _) -> {
            openCalls--;
            slowestCall = Math.max(slowestCall, cluster.world().now() - begun);
        });
    }
}

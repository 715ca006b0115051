package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * No bytes from a caller stop a node, make it report a bug, or leave anything behind. Sessions of {@link WildRequests}
 * meet nodes in every role, through failovers and resets. {@code -Dfuzz.seed} and {@code -Dfuzz.seeds} try others.
 */
class SessionFuzzTest extends EngineScenario {
    private static final int FRAMES = 4_000;
    private static final int SESSIONS = 8;

    private record Caller(RawSession session, SimulatedNode.Life life, WildRequests requests) {}

    private final List<Version> versions = new ArrayList<>(List.of(Version.ZERO));
    private int successes;

    static LongStream seeds() {
        long first = Long.getLong("fuzz.seed", 1);
        return LongStream.range(first, first + Long.getLong("fuzz.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void wildSessions(long seed) {
        Random random = new Random(seed);

        cluster.addReplica().start();
        List<Caller> callers = new ArrayList<>();
        for (int frame = 0; frame < FRAMES; frame++) {
            if (frame % 100 == 0) {
                WildRequests.TABLES.forEach(this::restore);
            }
            callers.removeIf(caller -> hasEnded(caller, random));
            if (callers.size() < SESSIONS) {
                callers.add(connect(random));
            }
            Caller caller = callers.get(random.nextInt(callers.size()));
            byte[] bytes = caller.requests.nextFrame();
            int cut = random.nextInt(bytes.length);
            caller.session.sendBytes(Arrays.copyOf(bytes, cut));
            caller.session.sendBytes(Arrays.copyOfRange(bytes, cut, bytes.length));
            cluster.runFor(random.nextLong(4 * MILLISECOND));
            if (random.nextInt(800) == 0) {
                restartSome(random);
            }
        }
        callers.forEach(caller -> caller.session.hangUp());

        assertThat(successes).isGreaterThan(FRAMES / 40);
        assertUnharmed();
    }

    @Test
    void aPrepareThatIsCutOffClosesItsConnection() {
        for (SimulatedNode node : cluster.nodes()) {
            RawSession session = new RawSession(cluster, node);
            session.sendBytes(new byte[] {0, 0, 0, 4, 3, 1, 1, 1});
            cluster.await("the close", session::isClosed);
        }
        assertUnharmed();
    }

    @Test
    void aWatchThatIsCancelledBeforeItBeginsIsFreed() {
        for (SimulatedNode node : cluster.nodes()) {
            RawSession session = new RawSession(cluster, node);
            for (int round = 0; round < 100; round++) {
                Request.Call watch = session.call(1_000, new Command.Watch(MEMORY, List.of(), null));
                session.send(watch, new Request.Unwatch(watch.sequence()));
            }
        }
        assertUnharmed();
    }

    /** Programs get furthest when their tables and indexes are there. */
    private void restore(String table) {
        var _ = db.tables().createAsync(WildRequests.definitionOf(table));
        RandomPrograms.INDEXES.forEach(index -> {
            var _ = db.tables().startIndexAsync(table, index);
        });
    }

    private Caller connect(Random random) {
        SimulatedNode any = cluster.nodes().get(random.nextInt(cluster.nodes().size()));
        SimulatedNode node = random.nextBoolean() ? any : cluster.findLeader().orElse(any);
        return new Caller(
                new RawSession(cluster, node, Access.OPEN), node.life(), new WildRequests(random.nextLong(), versions));
    }

    private boolean hasEnded(Caller caller, Random random) {
        for (Reply reply : caller.session.replies) {
            if (reply instanceof Reply.Done done) {
                successes++;
                versions.add(new Version(done.epoch(), done.position()));
            } else if (reply instanceof Reply.Failed failed) {
                assertThat(failed.code()).as(failed.message()).isNotEqualTo(ErrorCode.INTERNAL);
            }
        }
        caller.session.replies.clear();
        boolean hangsUp = random.nextInt(400) == 0;
        if (hangsUp) {
            caller.session.hangUp();
        }
        return hangsUp
                || caller.session.isClosed()
                || !caller.life.equals(caller.life.machine().life());
    }

    private void restartSome(Random random) {
        List<SimulatedNode> some =
                cluster.nodes().stream().filter(_ -> random.nextInt(3) == 0).toList();
        some.forEach(SimulatedNode::kill);
        some.forEach(SimulatedNode::start);
    }

    private void assertUnharmed() {
        cluster.awaitReady(cluster.nodes());
        cluster.runFor(SECOND);
        await(increment(db, "bystander", MEMORY, DISK));
        cluster.await(
                "an end of all that was begun",
                () -> cluster.nodes().stream()
                        .map(EngineScenario::status)
                        .allMatch(status ->
                                status.locks() + status.waiting() + status.watches() + status.callerBytes() == 0));
        assertThat(count(MEMORY, "bystander")).isOne();
    }
}

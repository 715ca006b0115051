package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One credential floods every worker of a lock manager that has a single processor, while another makes a few small calls. */
class FloodTest extends EngineScenario {
    private static final int CONNECTIONS = 12;
    private static final int OPEN_CALLS = 8;
    private static final int MILLIS = 900;

    enum Kind {
        SCANS,
        COUNTS,
        BULK_WRITES,
        DISK_WRITES,
        DISK_COUNTS
    }

    private static Steps program(Kind kind, int connection) {
        return steps(steps -> {
            var _ = switch (kind) {
                case SCANS -> steps.scan(Scan.of(MEMORY).limit(2000)).quiet();
                case COUNTS -> steps.count(Scan.of(MEMORY));
                case DISK_COUNTS -> steps.count(Scan.of(DISK).from(id(numbered(connection))));
                case BULK_WRITES ->
                    many(
                            1000,
                            row -> steps.put(
                                            MEMORY,
                                            id(numbered(1000 * connection + row))
                                                    .and("data", new byte[100]))
                                    .quiet());
                case DISK_WRITES ->
                    many(
                            100,
                            row -> steps.put(
                                            DISK,
                                            id(numbered(1000 * connection + row))
                                                    .and("data", new byte[100]))
                                    .quiet());
            };
        });
    }

    @ParameterizedTest
    @EnumSource
    void smallCallsWaitForAboutOneOfTheLargeOnes(Kind kind) {
        prepare(kind);
        await(increment(db, "modest", MEMORY));
        assertSmallCallsPassAFloodOf(kind);
    }

    @ParameterizedTest
    @EnumSource
    void theyDoSoTooIfTheFloodBeganBeforeThem(Kind kind) {
        prepare(kind);
        assertSmallCallsPassAFloodOf(kind);
    }

    private void prepare(Kind kind) {
        cluster.nodes().forEach(SimulatedNode::useOneThread);
        reset();
        load(20_000, (steps, number) -> steps.put(MEMORY, id(numbered(number))).quiet());
        if (kind == Kind.DISK_COUNTS) {
            load(
                    3000,
                    (steps, number) -> steps.put(DISK, id(numbered(number)).and("data", new byte[100]))
                            .quiet());
            cluster.runFor(1000 * MILLISECOND);
        }
    }

    private void assertSmallCallsPassAFloodOf(Kind kind) {
        List<Flooder> flooders = many(CONNECTIONS, number -> new Flooder(kind, number));
        manager().setNanosPerRow(250);
        List<Long> waits = new ArrayList<>();
        for (int millis = 0; millis < MILLIS; millis++) {
            // Nothing shows how large a scan of the disk is until the first has ended.
            boolean mayBeRefused = kind == Kind.DISK_COUNTS && millis < MILLIS / 3;
            flooders.forEach(flooder -> flooder.sendMore(mayBeRefused));
            long start = cluster.world().now();
            var _ = increment(db, "modest", MEMORY)
                    .thenRun(() -> waits.add(cluster.world().now() - start));
            cluster.runFor(MILLISECOND);
        }
        cluster.await("the small calls", () -> waits.size() == MILLIS);

        List<Long> sorted = waits.stream().skip(MILLIS / 3).sorted().toList();

        assertThat(sorted.get(sorted.size() * 99 / 100)).as("the p99").isLessThan(10 * MILLISECOND);
        if (kind == Kind.DISK_COUNTS) {
            assertThat(sorted.get(sorted.size() / 2)).as("the median").isLessThan(2 * MILLISECOND);
        }
        assertThat(flooders).allMatch(flooder -> flooder.answered >= 3);
    }

    private final class Flooder {
        final RawSession session;
        final Command.ProgramRef program;
        int sent;
        int answered;
        int refused;

        Flooder(Kind kind, int number) {
            session = RawSession.onWorker(cluster, manager(), number, Access.unchecked("greedy"))
                    .attach(100 + number);
            program = new Command.ProgramRef(0, program(kind, number).toProgram());
        }

        void sendMore(boolean mayBeRefused) {
            assertThat(session.all(Reply.Failed.class)).allMatch(_ -> mayBeRefused);
            refused += session.all(Reply.Failed.class).size();
            answered += session.all(Reply.Done.class).size();
            session.replies.clear();
            for (; sent < answered + refused + OPEN_CALLS; sent++) {
                session.send(session.call(60_000, program));
            }
        }
    }
}

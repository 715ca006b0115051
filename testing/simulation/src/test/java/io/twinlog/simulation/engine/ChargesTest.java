package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.node.leader.EngineSettings;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares what a resting transaction keeps of the heap with what it is charged. */
class ChargesTest extends EngineScenario {
    /** The pools are so large that nothing is kept beside them. */
    @Override
    EngineSettings settings() {
        EngineSettings usual = EngineSettings.DEFAULT;
        return new EngineSettings(
                usual.sharedBytes(),
                usual.tableBytes(),
                usual.cacheBytes(),
                usual.historyBytes(),
                usual.recentBytes(),
                1L << 30,
                usual.batchBytes(),
                usual.copyPartBytes(),
                usual.sessionTimeout(),
                usual.unlentBytes());
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void randomProgramsKeepLittleMoreThanTheyAreCharged(long seed) {
        LargePrograms programs = new LargePrograms(seed);
        programs.setUp(this);
        for (int i = 0; i < 2; i++) {
            Prepared program = programs.next();
            Arguments arguments = programs.arguments();
            // The first run leaves the prepared program.
            OpenTransaction first = begin();
            run(first, program, arguments);
            end(first);
            OpenTransaction open = begin();
            long before = status(manager()).callerBytes();

            long kept = HeapTest.keptBy(() -> run(open, program, arguments));

            long charged = status(manager()).callerBytes() - before;
            assertThat(kept).isLessThan(charged * 5 / 4 + (1 << 20));
            end(open);
        }
    }

    private void run(OpenTransaction open, Prepared program, Arguments arguments) {
        await(open.tx().runAsync(program, arguments).handle((_, tooLarge) -> tooLarge == null));
        // Plans are a cache with a limit of its own.
        manager().node().workers().getFirst().place().programs.dropPlans();
    }

    private void end(OpenTransaction open) {
        var _ = open.abort(new IllegalStateException("enough"));
        cluster.runFor(SECOND);
    }
}

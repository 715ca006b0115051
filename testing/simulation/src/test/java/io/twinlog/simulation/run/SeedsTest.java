package io.twinlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Coverage;
import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.Trace;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedsTest {
    private static final int SEEDS = 400;

    /** Seeds that no longer reach one of these have stopped testing it. */
    private static final List<Enum<?>> RARE_PATHS = List.of(
            Coverage.RESEND_FOUND_IN_MEMORY,
            Coverage.RESEND_FOUND_ON_DISK,
            Coverage.RESEND_ERASED,
            Coverage.MEMORY_COPY_BEGUN,
            Coverage.FETCH_FELL_OUT_OF_WINDOW,
            Coverage.DISK_COPY_BEGUN,
            Coverage.DISK_COPY_SOURCE_FAILED,
            Coverage.DISK_TAIL_REPLACED,
            Coverage.DISK_WRITE_FAILED,
            Coverage.DISK_VOTE_GIVEN_UP,
            Coverage.CHAINED_WRITE_READ,
            Coverage.READ_ROUND_REPEATED,
            Coverage.LEAD_HANDED_OVER,
            Coverage.DELIVERY_BY_RACK,
            Coverage.SEATS_CHANGE_ENDED,
            SeedCoverage.NODE_UPGRADED,
            SeedCoverage.SEVERAL_OLD_DISKS,
            SeedCoverage.MEMORY_TABLES_FULL,
            SeedCoverage.NODE_MOVED,
            SeedCoverage.CLOCKS_DRIFT,
            SeedCoverage.MOST_DISKS_PUT_BACK,
            SeedCoverage.LOST_SEAT_RETURNED,
            SeedCoverage.SEATS_DECLARED_LOST);

    @Test
    void fixedSeedsKeepEveryPromiseAndReachTheRarePaths() {
        List<Verdict> verdicts = LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> SeededRun.run(seed, Trace.silent()))
                .toList();
        for (Verdict verdict : verdicts) {
            if (verdict.failure() != null) {
                throw new AssertionError("see: twinlog simulate --replay " + verdict.seed(), verdict.failure());
            }
        }
        assertThat(verdicts.stream()
                        .flatMap(verdict -> verdict.marks().stream())
                        .distinct())
                .containsAll(RARE_PATHS);
    }

    @Test
    void anOldDiskThatAloneHoldsTheStartOfAnEraIsRebuilt() {
        assertThat(SeededRun.run(555660000000090L, Trace.silent()).failure()).isNull();
    }

    @Test
    void aReplayTakesTheSameCourseAndAnotherSeedDoesNot() {
        PrintStream nowhere = new PrintStream(OutputStream.nullOutputStream());
        List<Long> first = LongStream.range(0, 10)
                .mapToObj(seed -> SeededRun.run(seed, Trace.silent()).fingerprint())
                .toList();
        List<Long> replayed = LongStream.range(0, 10)
                .mapToObj(seed -> SeededRun.run(seed, Trace.printingTo(nowhere)).fingerprint())
                .toList();
        assertThat(replayed).isEqualTo(first).doesNotHaveDuplicates();
    }
}

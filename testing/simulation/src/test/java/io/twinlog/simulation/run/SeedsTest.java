package io.twinlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.simulation.run.SeededRun.Verdict;
import io.twinlog.simulation.world.Trace;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedsTest {
    private static final int SEEDS = 400;

    /** Log lines of rare paths. Seeds that no longer reach one have stopped testing it. */
    private static final List<String> RARE_PATHS = List.of(
            "A resent call had committed in memory",
            "A resent call had committed on disk",
            "A resent call was erased",
            "Copying the memory tables",
            "The entries that a fetch needs have left",
            "Fetching the disk tables",
            "A checkpoint's source failed",
            "Replacing an uncommitted tail",
            "This node's disk gives up its vote",
            "A write to the disk failed",
            "{} hands the lead to",
            "The seats are now",
            "* {} is upgraded",
            "* several disks are old copies",
            "* the memory tables are full",
            "* {} moves to another address",
            "* the clocks of {} and a client drift",
            "* the declaration took effect");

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
        List<String> reached = verdicts.stream()
                .flatMap(verdict -> verdict.reached().keySet().stream())
                .distinct()
                .toList();
        assertThat(RARE_PATHS).allSatisfy(path -> assertThat(reached).anyMatch(line -> line.startsWith(path)));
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

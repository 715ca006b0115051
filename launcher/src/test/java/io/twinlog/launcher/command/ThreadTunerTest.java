package io.twinlog.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.transport.ThreadTimes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class ThreadTunerTest implements ThreadTuner.Scheduler {
    private static final int COMPILER = 4;
    private static final String ALL = "{3, 4, 5}";

    private final BitSet cores = new BitSet();
    private final Map<Integer, ThreadTimes> times = new HashMap<>();
    private final Map<Integer, String> confined = new HashMap<>();
    private final Set<Integer> lowered = new HashSet<>();
    private final ThreadTuner tuner = new ThreadTuner(this);
    private long now;

    @BeforeEach
    void start() {
        cores.set(3, 6);
        tuner.review(now);
    }

    /** Times are in percent of a period. */
    private void run(int waiting, int... running) {
        for (int thread = 1; thread <= running.length; thread++) {
            ThreadTimes before = times(thread);
            times.put(
                    thread,
                    new ThreadTimes(before.runningNanos() + running[thread - 1], before.waitingNanos() + waiting));
        }
        now += 100;
        tuner.review(now);
    }

    @Test
    void threadsArePinnedOnlyWhileAllAreBusy() {
        run(0, 90, 90, 5);
        assertThat(confined).isEmpty();
        assertThat(lowered).isEmpty();

        run(0, 70, 70, 70);
        assertThat(confined).isEqualTo(Map.of(1, "{3}", 2, "{4}", 3, "{5}", COMPILER, ALL, 5, ALL));

        run(0, 70, 0, 0);
        assertThat(confined.values()).containsOnly(ALL);
    }

    @Test
    void theCompilersKeepTheirPriorityUntilTheNodeKeepsUp() {
        run(55, 45, 45, 45);
        assertThat(lowered).isEmpty();

        run(5, 70, 70, 70);
        assertThat(lowered).containsExactly(COMPILER);
    }

    @Test
    void aCompilerThatTheCallsStarveIsLeftACoreForOnePeriod() {
        run(5, 70, 70, 70);
        run(5, 70, 70, 70);
        times.put(COMPILER, new ThreadTimes(5, 95));
        run(5, 95, 95, 95);
        assertThat(confined).containsEntry(3, "{5}");

        times.put(COMPILER, new ThreadTimes(7, 193));
        run(1, 99, 99, 99);
        assertThat(confined).isEqualTo(Map.of(1, "{3}", 2, "{4}", 3, "{4}", COMPILER, ALL, 5, ALL));

        times.put(COMPILER, new ThreadTimes(9, 291));
        run(33, 99, 50, 50);
        assertThat(confined).containsEntry(3, "{5}");
    }

    @Test
    void nothingChangesIfTheProcessMayUseMoreCores() {
        cores.set(0, 16);
        run(0, 70, 70, 70);
        assertThat(confined).isEmpty();
        assertThat(lowered).isEmpty();
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theKernelObeys() throws Exception {
        FutureTask<?> trial = new FutureTask<>(() -> {
            LinuxThreads linux = new LinuxThreads();
            Path self = Path.of("/proc/thread-self").toRealPath();
            int thread = Integer.parseInt(self.getFileName().toString());
            int core = linux.cores().nextSetBit(0);
            linux.confine(thread, linux.cores().get(0, core + 1));
            linux.lowerPriority(thread);

            assertThat(linux.names()).containsEntry(thread, "trial");
            assertThat(Files.readAllLines(self.resolve("status"))).contains("Cpus_allowed_list:\t" + core);
            String niceness = Files.readString(self.resolve("stat")).split(" ", -1)[18];
            return assertThat(Integer.parseInt(niceness)).isEqualTo(19);
        });
        Thread.ofPlatform().name("trial").start(trial);
        trial.get();
    }

    @Override
    public Map<Integer, String> names() {
        return new TreeMap<>(
                Map.of(1, "loop", 2, "worker-0", 3, "worker-1", COMPILER, "C2 CompilerThre", 5, "log-writer"));
    }

    @Override
    public ThreadTimes times(int thread) {
        return times.getOrDefault(thread, new ThreadTimes(0, 0));
    }

    @Override
    public BitSet cores() {
        return cores;
    }

    @Override
    public void confine(int thread, BitSet allowed) {
        confined.put(thread, allowed.toString());
    }

    @Override
    public void lowerPriority(int thread) {
        lowered.add(thread);
    }
}

package io.twinlog.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.server.transport.ThreadTimes;
import java.io.IOException;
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
    private final Map<Integer, String> names = new TreeMap<>(
            Map.of(1, "loop", 2, "worker-0", 3, "worker-1", COMPILER, "C2 CompilerThre", 5, "C1 CompilerThre"));
    private ThreadTuner tuner = new ThreadTuner(this, 3);
    private long now;

    @BeforeEach
    void start() {
        cores.set(3, 6);
        tuner.review(now);
    }

    /** Times are in percent of a period. */
    private void run(int waiting, int... running) {
        for (int thread = 1; thread <= running.length; thread++) {
            add(thread, running[thread - 1], waiting);
        }
        now += 100;
        tuner.review(now);
    }

    private void compile(int running, int waiting) {
        add(COMPILER, running, waiting);
    }

    private void add(int thread, int running, int waiting) {
        ThreadTimes before = times(thread);
        times.put(thread, new ThreadTimes(before.runningNanos() + running, before.waitingNanos() + waiting));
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
    void theOptimisingCompilerGivesWayOnlyWhileTheThreadsArePinned() {
        run(5, 70, 70, 70);
        assertThat(lowered).containsExactly(COMPILER);

        run(0, 70, 0, 0);
        assertThat(lowered).isEmpty();
    }

    @Test
    void aCompilerThatTheCallsStarveHasItsPriorityUntilItHasCaughtUp() {
        run(5, 70, 70, 70);
        compile(2, 98);
        run(1, 98, 98, 98);
        assertThat(lowered).containsExactly(COMPILER);

        compile(2, 98);
        run(1, 98, 98, 98);
        assertThat(lowered).isEmpty();
        assertThat(confined).isEqualTo(Map.of(1, "{3}", 2, "{4}", 3, "{5}", COMPILER, ALL, 5, ALL));

        compile(50, 50);
        run(17, 83, 83, 83);
        assertThat(lowered).isEmpty();

        compile(5, 5);
        run(2, 97, 97, 97);
        assertThat(lowered).containsExactly(COMPILER);
    }

    @Test
    void aCompilerMayWaitWhileTheThreadsKeepUp() {
        for (int period = 0; period < 5; period++) {
            compile(10, 90);
            run(5, 83, 83, 83);
            assertThat(lowered).containsExactly(COMPILER);
        }
    }

    @Test
    void aNewThreadThatStillHasTheLoopsNameIsNotTakenForItForGood() {
        tuner = new ThreadTuner(this, 3);
        names.put(6, "loop");
        tuner.review(now);
        names.put(6, "log-writer");
        run(0, 70, 70, 70);
        assertThat(confined).containsEntry(1, "{3}").containsEntry(6, ALL);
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
            linux.giveWay(thread, true);

            assertThat(linux.names()).containsEntry(thread, "trial");
            assertThat(Files.readAllLines(self.resolve("status"))).contains("Cpus_allowed_list:\t" + core);
            int lowest = nicenessOf(self);
            assertThat(lowest).isGreaterThanOrEqualTo(linux.nicest());

            linux.giveWay(thread, false);
            return assertThat(nicenessOf(self)).isEqualTo(linux.nicest() == 19 ? 0 : lowest);
        });
        Thread.ofPlatform().name("trial").start(trial);
        trial.get();
    }

    private static int nicenessOf(Path task) throws IOException {
        return Integer.parseInt(Files.readString(task.resolve("stat")).split(" ", -1)[18]);
    }

    @Override
    public Map<Integer, String> names() {
        return names;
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
    public void giveWay(int thread, boolean givesWay) {
        var _ = givesWay ? lowered.add(thread) : lowered.remove(thread);
    }
}

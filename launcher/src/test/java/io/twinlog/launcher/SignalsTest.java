package io.twinlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignalsTest {
    /** It shares one core with a process that outranks it, so it takes its signals late. */
    @Test
    void aStarvedProcessIsFrozenWhenTheCallReturns() throws IOException {
        String core = field(ProcessHandle.current(), "Cpus_allowed_list").split("[-,]", 2)[0];
        Process rival = spin(core, 0);
        Process starved = spin(core, 19);
        try {
            for (int round = 0; round < 10; round++) {
                Signals.freeze(List.of(starved.toHandle()));
                assertThat(field(starved.toHandle(), "State")).startsWith("T");

                Signals.wake(List.of(starved.toHandle()));
                assertThat(field(starved.toHandle(), "State")).doesNotStartWith("T");
                Waiting.sleep(Duration.ofMillis(20));
            }
        } finally {
            rival.destroyForcibly();
            starved.destroyForcibly();
        }
    }

    private static Process spin(String core, int nice) throws IOException {
        Process process = new ProcessBuilder(
                        "taskset", "-c", core, "nice", "-n", "" + nice, "sh", "-c", "echo; while :; do :; done")
                .start();
        assertThat(process.getInputStream().read()).isEqualTo('\n');
        return process;
    }

    private static String field(ProcessHandle process, String name) throws IOException {
        return Files.readAllLines(Path.of("/proc/" + process.pid() + "/status")).stream()
                .filter(line -> line.startsWith(name + ":"))
                .findFirst()
                .orElseThrow()
                .substring(name.length() + 1)
                .strip();
    }
}

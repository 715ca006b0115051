package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A file that the process reads is a pipe. Opening it waits for the process, which then stays at that point of its start. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlyStopTest {
    private Path pipe;

    @BeforeEach
    void makePipe(@TempDir Path folder) throws IOException, InterruptedException {
        pipe = folder.resolve("pipe");
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
    }

    @Test
    void aNodeThatIsStoppedWhileItStartsExitsWithZero() throws IOException, InterruptedException {
        assertThat(stopAtThePipe(List.of(), List.of("server", "--config", pipe.toString())))
                .isZero();
    }

    @Test
    void aNodeThatIsStoppedBeforeItsOwnCodeRunsExitsWith143AndHasTouchedNothing()
            throws IOException, InterruptedException {
        Path data = pipe.resolveSibling("data");
        assertThat(stopAtThePipe(List.of("@" + pipe), List.of("server", "--data", data.toString())))
                .isEqualTo(143);
        assertThat(data).doesNotExist();
    }

    private int stopAtThePipe(List<String> jvmFlags, List<String> arguments) throws IOException, InterruptedException {
        Process node = Jvm.process(List.of(), jvmFlags, "io.twinlog.cli.Main", arguments)
                .start();
        try (var _ = Files.newOutputStream(pipe)) {
            node.destroy();
            return node.waitFor();
        } finally {
            node.destroyForcibly();
        }
    }
}

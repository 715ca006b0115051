package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EarlyStopTest {
    /** The settings file is a pipe. Opening it waits for the node, which then stays at that point of its start. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aNodeThatIsStoppedWhileItStartsExitsWithZero(@TempDir Path folder) throws IOException, InterruptedException {
        Path settings = folder.resolve("settings");
        assertThat(new ProcessBuilder("mkfifo", settings.toString()).start().waitFor())
                .isZero();
        Process node = Jvm.process(
                        List.of(), List.of(), "io.twinlog.cli.Main", List.of("server", "--config", settings.toString()))
                .start();
        try (var _ = Files.newOutputStream(settings)) {
            node.destroy();
            assertThat(node.waitFor()).isZero();
        } finally {
            node.destroyForcibly();
        }
    }
}

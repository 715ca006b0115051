package io.twinlog.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Jvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs each feature once, in each way. The times are not judged. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchFeaturesTest {
    @TempDir
    Path folder;

    private static ProcessBuilder twinlog(String... arguments) {
        return Jvm.process(
                List.of(), List.of("-XX:TieredStopAtLevel=1"), ToolsMain.class.getName(), List.of(arguments));
    }

    /** Stands for {@code ./twinlog}, which would start a build. It inherits the class path. */
    private Path script() throws IOException {
        String command = twinlog().command().stream().collect(Collectors.joining("' '", "'", "'"));
        Path script = Files.writeString(folder.resolve("twinlog"), "#!/bin/sh\nexec " + command + " \"$@\"\n");
        return Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    }

    @Test
    void everyFeatureGetsAFigure() throws IOException, InterruptedException {
        Path errors = folder.resolve("errors");
        Process bench = twinlog(
                        "bench",
                        "features",
                        "--nodes=1",
                        "--rows=10000",
                        "--storage=memory",
                        "--repeat-ms=0",
                        "--command=" + script())
                .redirectError(errors.toFile())
                .start();
        String sheet = new String(bench.getInputStream().readAllBytes(), UTF_8);

        assertThat(bench.waitFor()).as(sheet + Files.readString(errors)).isZero();
        for (String feature : List.of("Load every row", "Build an index", "Get 100 B", "Status", "Renew a lease")) {
            assertThat(sheet).containsPattern("(?m)^\\| " + feature + "( \\| [0-9.,]+){3} \\|$");
        }
    }
}

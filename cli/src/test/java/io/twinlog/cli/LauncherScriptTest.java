package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the {@code twinlog} script with a Java that only prints its arguments. */
class LauncherScriptTest {
    private static final String OF_THE_NODE =
            "-Xlog:gc* -Dcom.sun.management.jmxremote.port=1\n-Djava.io.tmpdir=/t -Xmx1g\n";

    @ParameterizedTest
    @CsvSource({
        "server, -Xlog:gc* -Dcom.sun.management.jmxremote.port=1 -Djava.io.tmpdir=/t -Xmx1g",
        "export, -Djava.io.tmpdir=/t -Xss1m",
        "restore, -Djava.io.tmpdir=/t -Xss1m",
        "bench, -Djava.io.tmpdir=/t -Xmx1g -Xss1m"
    })
    void eachCommandGetsTheFlagsThatAreMeantForIt(String command, String flags, @TempDir Path home) throws IOException {
        Files.copy(Path.of("../twinlog"), home.resolve("twinlog"));
        script(home.resolve("scripts/find-jdk"), "echo '" + home + "'");
        script(home.resolve("bin/java"), "echo \"$@\"");
        ProcessBuilder launcher =
                new ProcessBuilder("bash", home.resolve("twinlog").toString(), command);
        launcher.environment().putAll(Map.of("TWINLOG_JAVA_OPTS", OF_THE_NODE, "TWINLOG_CLIENT_JAVA_OPTS", "-Xss1m"));
        assertThat(launcher.start().getInputStream())
                .asString(StandardCharsets.UTF_8)
                .contains(".jvm " + flags + " -cp ");
    }

    private static void script(Path file, String line) throws IOException {
        Files.createDirectories(file.resolveSibling(""));
        assertThat(Files.writeString(file, "#!/bin/sh\n" + line).toFile().setExecutable(true))
                .isTrue();
    }
}

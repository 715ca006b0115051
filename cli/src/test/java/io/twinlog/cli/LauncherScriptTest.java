package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
        assertThat(flagsOf(
                        command, home, Map.of("TWINLOG_JAVA_OPTS", OF_THE_NODE, "TWINLOG_CLIENT_JAVA_OPTS", "-Xss1m")))
                .contains(".jvm " + flags + " -cp ");
    }

    @ParameterizedTest
    @CsvSource({
        "status, JAVA_TOOL_OPTIONS, -Xss1m, true",
        "status, JAVA_TOOL_OPTIONS, -Xshare:off, false",
        "import, JDK_JAVA_OPTIONS, -XX:SharedArchiveFile=a, false",
        "server, _JAVA_OPTIONS, -Xshare:off, false"
    })
    void noCacheIsGivenBesideAFlagThatRulesItOut(
            String command, String variable, String flag, boolean isCached, @TempDir Path home) throws IOException {
        Files.createDirectory(home.resolve("lib"));
        for (String file : List.of("release", "start.aot", "node.aot")) {
            Files.createFile(home.resolve(file));
        }
        assertThat(flagsOf(command, home, Map.of(variable, flag)).contains("AOTCache"))
                .isEqualTo(isCached);
    }

    @ParameterizedTest
    @CsvSource({"demo, true", "backup, true", "server, false"})
    void commandsKeepTheirTemporaryFilesWhereTheShellSays(String command, boolean follows, @TempDir Path home)
            throws IOException {
        assertThat(flagsOf(command, home, Map.of("TMPDIR", home.toString())).contains("-Djava.io.tmpdir=" + home))
                .isEqualTo(follows);
    }

    @ParameterizedTest
    @CsvSource({"backup, bulk", "restore, bulk", "standby, bulk", "audit, bulk", "get, client"})
    void commandsThatMoveMuchDataGetTheOptimisingCompiler(String command, String kind, @TempDir Path home)
            throws IOException {
        assertThat(flagsOf(command, home, Map.of())).contains("/conf/" + kind + ".jvm");
    }

    private static String flagsOf(String command, Path home, Map<String, String> variables) throws IOException {
        Files.copy(Path.of("../twinlog"), home.resolve("twinlog"));
        script(home.resolve("scripts/find-jdk"), "echo '" + home + "'");
        script(home.resolve("bin/java"), "echo \"$@\"");
        ProcessBuilder launcher =
                new ProcessBuilder("bash", home.resolve("twinlog").toString(), command);
        launcher.environment().keySet().removeIf(name -> name.contains("JAVA_"));
        launcher.environment().putAll(variables);
        return new String(launcher.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private static void script(Path file, String line) throws IOException {
        Files.createDirectories(file.resolveSibling(""));
        assertThat(Files.writeString(file, "#!/bin/sh\n" + line).toFile().setExecutable(true))
                .isTrue();
    }
}

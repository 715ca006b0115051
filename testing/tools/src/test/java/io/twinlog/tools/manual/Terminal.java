package io.twinlog.tools.manual;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The shell of someone who follows one page. Each address becomes that of a test node and each absolute path moves into a
 * temporary folder. The only programs within reach are those that {@code prelude.sh} defines.
 */
final class Terminal {
    private static final Pattern ADDRESS = Pattern.compile("(?:db(\\d+)|[\\w.-]*\\w):(\\d{2,5})\\b");
    private static final Pattern ABSOLUTE_PATH = Pattern.compile("(?<=[\\s='\"])/(?=\\w)(?!dev/null)");

    private final Path folder;
    private final List<NodeSpec> nodes;
    private final boolean runsClusters;

    /** @param runsClusters whether {@code twinlog cluster} really starts and stops the nodes */
    Terminal(Path folder, List<NodeSpec> nodes, boolean runsClusters) {
        this.folder = folder;
        this.nodes = nodes;
        this.runsClusters = runsClusters;
    }

    /** Returns what the lines printed. Exported variables last until the next call. */
    String run(String place, String lines) throws IOException, InterruptedException {
        Path output = folder.resolve("output");
        String prelude = Files.readString(Path.of("src/test/resources/prelude.sh"));
        ProcessBuilder builder = new ProcessBuilder("bash", "-c", prelude + localized(lines))
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        builder.environment().keySet().removeIf(name -> name.startsWith("TWINLOG_"));
        builder.environment()
                .putAll(Map.of(
                        "ROOT", Snippet.ROOT.toString(),
                        "WORK", folder.toString(),
                        "JAVA",
                                Path.of(System.getProperty("java.home"), "bin", "java")
                                        .toString(),
                        "CLASSPATH", System.getProperty("java.class.path"),
                        "RUNS_CLUSTERS", Boolean.toString(runsClusters),
                        "TWINLOG_CONNECT", nodes.getFirst().seat()));
        Process shell = builder.start();
        shell.getOutputStream().close();
        if (!shell.waitFor(2, TimeUnit.MINUTES)) {
            shell.descendants().forEach(ProcessHandle::destroyForcibly);
            shell.destroyForcibly().waitFor();
        }
        String printed = Files.readString(output);
        assertThat(shell.exitValue())
                .as("the exit code of %s, which printed:%n%s", place, printed)
                .isZero();
        return printed;
    }

    /** The arguments of each {@code twinlog} command that was reached and not run. */
    List<List<String>> commandsNotRun() throws IOException {
        List<List<String>> commands = new ArrayList<>();
        try (Stream<Path> files = Files.list(folder)) {
            for (Path file :
                    files.filter(each -> each.toString().endsWith(".not-run")).toList()) {
                commands.add(List.of(Files.readString(file).split("\0")));
            }
        }
        return commands;
    }

    private String localized(String lines) {
        String seat = nodes.getFirst().seat();
        String local = ADDRESS.matcher(lines).replaceAll(this::testAddress);
        assertThat(local).as("a URL needs a host and a port").doesNotContainPattern("://(?!127\\.0\\.0\\.1:)");
        return ABSOLUTE_PATH
                .matcher(local)
                .replaceAll(Matcher.quoteReplacement(folder + "/"))
                .replaceAll("--base-port \\d+", "--base-port " + seat.substring(seat.indexOf(':') + 1));
    }

    /** The manual gives seats even ports, and HTTP odd ones. */
    private String testAddress(MatchResult address) {
        int number = address.group(1) == null ? 1 : Integer.parseInt(address.group(1));
        NodeSpec node = nodes.get((number - 1) % nodes.size());
        return Integer.parseInt(address.group(2)) % 2 == 0 ? node.seat() : node.http();
    }
}

package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.server.json.Json;
import io.twinlog.tools.ToolsMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.OptionSpec;

/**
 * Follows every page of the manual from top to bottom. Shell blocks are run and JSON blocks are sent. A Java block must
 * stand, word for word, in one of the tests that run such blocks.
 */
class ManualTest {
    private static final String README = "README.md";
    private static final String SECURITY = "docs/security.md";
    private static final List<String> JAVA_SOURCES = List.of(
            "testing/tools/src/test/java/io/twinlog/tools/manual/JavaSnippetsTest.java",
            "testing/tools/src/test/java/io/twinlog/tools/manual/ClientSnippetsTest.java",
            "testing/tools/src/test/java/io/twinlog/tools/manual/RecipeBroker.java",
            "testing/tools/src/test/java/io/twinlog/tools/manual/Broker.java",
            "testing/simulation/src/test/java/io/twinlog/simulation/ManualScriptTest.java");

    private static LocalCluster cluster;
    private static Twinlog db;

    @TempDir
    Path folder;

    @BeforeAll
    static void start(@TempDir Path clusterFolder) {
        cluster = LocalCluster.up(clusterFolder, 1);
        db = Twinlog.options(cluster.seatAddresses())
                .timeout(Duration.ofMinutes(1))
                .connect();
        // The tables that docs/http.md assumes.
        db.tables().create(diskTable("users").key("name", STRING).column("enabled", BOOL));
        db.tables()
                .create(memoryTable("subscriptions").key("connection", STRING).key("topic", STRING));
        db.put("users", with("name", "ada").and("enabled", true));
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    static Stream<String> otherPages() throws IOException {
        return Snippet.pages().stream().filter(page -> !page.equals(README) && !page.equals(SECURITY));
    }

    @ParameterizedTest
    @MethodSource("otherPages")
    void thePageWorksAsPrinted(String page) throws Exception {
        Terminal terminal = new Terminal(folder, cluster.nodes(), false);
        for (Snippet snippet : Snippet.allOn(page)) {
            follow(snippet, terminal);
        }
    }

    @Test
    void theReadmeWorksOnTheClusterThatItStarts() throws Exception {
        List<NodeSpec> nodes = NodeSpec.onLoopback(3);
        Terminal terminal = new Terminal(folder, nodes, true);
        try {
            for (Snippet snippet : Snippet.allOn(README)) {
                follow(snippet, terminal);
                if (snippet.language().equals("java")) {
                    JavaSnippetsTest.displacedOwner(nodes.getFirst().seat());
                }
            }
        } finally {
            if (LocalCluster.existsIn(folder.resolve("tmp/twinlog"))) {
                LocalCluster.open(folder.resolve("tmp/twinlog")).close();
            }
        }
    }

    /** The first block makes the files, and the nodes are then started with them as the page's table says. */
    @Test
    void theSecurityPageWorksOnNodesThatUseItsCertificates() throws Exception {
        List<NodeSpec> nodes =
                NodeSpec.onLoopback(3).stream().map(this::secured).toList();
        Terminal terminal = new Terminal(folder, nodes, false);
        List<Snippet> snippets = Snippet.allOn(SECURITY);
        follow(snippets.getFirst(), terminal);
        try (LocalCluster secured = LocalCluster.create(folder.resolve("cluster"), nodes)) {
            secured.start();
            terminal.run(
                    "the wait for a ready node",
                    "curl --cacert certs/ca.pem --retry 60 --retry-delay 1 --retry-all-errors https://db1:7401/v1/ready");
            for (Snippet snippet : snippets.subList(1, snippets.size())) {
                follow(snippet, terminal);
            }
        }
    }

    private NodeSpec secured(NodeSpec node) {
        Path certs = folder.resolve("certs");
        return node.withFlags(List.of(
                "--tls-cert=" + certs.resolve("node-" + node.name() + ".pem"),
                "--tls-key=" + certs.resolve("node-" + node.name() + ".key"),
                "--tls-ca=" + certs.resolve("ca.pem"),
                "--root-hash=" + certs.resolve("root.hash")));
    }

    private static void follow(Snippet snippet, Terminal terminal) throws IOException, InterruptedException {
        switch (snippet.language()) {
            case "sh" -> runShell(snippet, terminal);
            case "json" -> send(snippet, terminal);
            case "java" -> assertIsTested(snippet);
            case "", "text" ->
                assertThat(snippet.text())
                        .as("%s names no language", snippet)
                        .doesNotContainPattern("(?m)^(\\./)?(twinlog|curl) ");
            default -> fail("nothing runs the language of " + snippet);
        }
    }

    private static void runShell(Snippet snippet, Terminal terminal) throws IOException, InterruptedException {
        String printed = terminal.run(snippet.toString(), snippet.text());
        snippet.text()
                .lines()
                .filter(line -> line.startsWith("# {"))
                .forEach(answer -> assertThat(withoutVersions(printed))
                        .as("%s", snippet)
                        .contains(withoutVersions(answer.substring(2))));
        for (List<String> command : terminal.commandsNotRun()) {
            assertThatCode(() -> parse(command)).as("%s: %s", snippet, command).doesNotThrowAnyException();
        }
    }

    private static String withoutVersions(String json) {
        return json.replaceAll("\"(version|cursor)\":\"[0-9.]+\"", "");
    }

    /** Three dots stand for whatever else is needed. */
    private static void parse(List<String> command) {
        String[] arguments = command.stream()
                .filter(argument -> !argument.equals("..."))
                .map(argument -> argument.replaceAll("(\\w+=)?\\.\\.\\.,", ""))
                .toArray(String[]::new);
        try {
            ToolsMain.commandFor(arguments)
                    .setDefaultValueProvider(ManualTest::asIfExported)
                    .parseArgs(arguments);
        } catch (CommandLine.MissingParameterException missing) {
            if (!command.contains("...")) {
                throw missing;
            }
        }
    }

    /** The manual assumes that {@code TWINLOG_CONNECT} is set. */
    private static String asIfExported(ArgSpec argument) {
        boolean isConnect =
                argument instanceof OptionSpec option && option.longestName().equals("--connect");
        return isConnect ? cluster.seatAddresses().getFirst() : null;
    }

    private static void send(Snippet snippet, Terminal terminal) throws IOException, InterruptedException {
        JsonNode sample = Json.parse(snippet.text()).node();
        if (sample.has("steps")) {
            terminal.run(snippet.toString(), "curl localhost:7101/v1/tx -d '" + sample + "'");
            return;
        }
        String insert = """
                {"steps": [{"op": "insert", "table": "users", "row": {"name": "ada"}}]}""";
        JsonNode real = Json.parse(
                        terminal.run(snippet.toString(), "curl localhost:7101/v1/tx -d '" + insert + "' 2>&- || true"))
                .node();
        assertThat(withoutDetails(real))
                .as("%s is a request, or the error of an insert", snippet)
                .isEqualTo(withoutDetails(sample));
    }

    private static String withoutDetails(JsonNode error) {
        return error.toString().replaceAll("\"epoch\":\\d+|\"message\":\".*?\",\"", "");
    }

    private static void assertIsTested(Snippet snippet) throws IOException {
        StringBuilder tested = new StringBuilder();
        for (String source : JAVA_SOURCES) {
            tested.append(Files.readString(Snippet.ROOT.resolve(source)).replaceAll("\\s", ""));
        }
        assertThat(tested.toString().contains(snippet.text().replaceAll("\\s", "")))
                .as("%s stands in one of %s", snippet, JAVA_SOURCES)
                .isTrue();
    }
}

package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.ColumnType;
import io.twinlog.server.json.Json;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;

/** What the tests of the operator's commands share. */
public final class Fixtures {
    static final Duration PATIENCE = Duration.ofSeconds(60);

    private Fixtures() {}

    /** Runs a command, and returns its output or throws its error. */
    static String run(CommandLine command, String arguments) {
        StringWriter out = new StringWriter();
        Exception[] failure = new Exception[1];
        int exitCode = command.setOut(new PrintWriter(out, true))
                .setExecutionExceptionHandler((error, _, _) -> {
                    failure[0] = error;
                    return 1;
                })
                .execute(arguments.split(" +"));
        if (failure[0] != null) {
            throw new IllegalStateException(failure[0].getMessage(), failure[0]);
        }
        assertThat(exitCode).isZero();
        return out.toString().strip();
    }

    static String run(Callable<Integer> command, String arguments) {
        return run(new CommandLine(command), arguments);
    }

    static Twinlog connect(LocalCluster cluster) {
        return Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
    }

    /** A disk table {@code users} and a memory table {@code clients}, each with a key and a value. */
    static void createTables(Twinlog db) {
        for (TableBuilder table : List.of(TableBuilder.diskTable("users"), TableBuilder.memoryTable("clients"))) {
            db.tables().create(table.key("k", ColumnType.STRING).column("v", ColumnType.STRING));
        }
    }

    static Columns row(String key) {
        return Columns.with("k", key).and("v", "value of " + key);
    }

    static List<String> keys(Twinlog db, String table) {
        return db.reads().list(Scan.of(table)).map(row -> row.getString("k")).toList();
    }

    /** Starts a cluster that asks for credentials, and puts {@code root.token} and {@code root.hash} in the folder. */
    public static LocalCluster upWithCredentials(Path folder, int nodes, String... flags) throws IOException {
        String token = Tokens.generate();
        Files.writeString(folder.resolve("root.token"), token);
        Path hash = Files.writeString(folder.resolve("root.hash"), Tokens.hash(token) + "\n");
        return LocalCluster.up(
                folder.resolve("cluster"),
                NodeSpec.onLoopback(nodes).stream()
                        .map(node -> node.withFlags(Stream.concat(
                                        Stream.of("--root-hash", hash.toString(), "--memory", "1g"), Stream.of(flags))
                                .toList()))
                        .toList());
    }

    /** The node must answer the first request, however busy it is. */
    static JsonNode status(LocalCluster cluster, String node) {
        URI uri = URI.create("http://" + cluster.node(node).http() + "/v1/status");
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpResponse<String> answer = http.sendAsync(
                            HttpRequest.newBuilder(uri).timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString())
                    .join();
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
            return Json.parse(answer.body()).node();
        }
    }
}

package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.cli.Main;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Jvm;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.json.Json;
import io.twinlog.server.security.Certificates;
import io.twinlog.server.transport.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes that each have their own file of host names. Every name is one of localhost, and leads to loopback. */
@Timeout(300)
class HostNamesTest {
    private static final String ALL_ON_IPV4 = "127.0.0.1 n1.localhost n2.localhost n3.localhost\n";

    @TempDir
    Path folder;

    private List<NodeSpec> namedNodes() throws IOException {
        List<NodeSpec> nodes = NodeSpec.onLoopback(3).stream()
                .map(node -> NodeSpec.of(
                                node.name(),
                                node.rack(),
                                node.name() + ".localhost:"
                                        + Address.parse(node.seat()).port(),
                                node.http())
                        .withJvmFlags(List.of("-Djdk.net.hosts.file=" + folder.resolve(node.name()))))
                .toList();
        for (NodeSpec node : nodes) {
            Files.writeString(folder.resolve(node.name()), ALL_ON_IPV4);
        }
        return nodes;
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }

    /** Zero if there is no answer. */
    private static int post(NodeSpec node, String path, String json) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + node.http() + path).toURL().openConnection(Proxy.NO_PROXY);
            connection.setDoOutput(true);
            connection.setRequestProperty("Content-Type", "application/json");
            connection.getOutputStream().write(json.getBytes(StandardCharsets.UTF_8));
            return connection.getResponseCode();
        } catch (IOException e) {
            return 0;
        }
    }

    @Test
    void aNodeThatCannotResolveTheLockManagerSaysSoAndStillServesWrites() throws IOException {
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), namedNodes())) {
            String manager = cluster.awaitLockManager();
            int port = Address.parse(cluster.node(manager).seat()).port();
            try (Twinlog db = Twinlog.options(List.of("127.0.0.1:" + port))
                    .timeout(PATIENCE)
                    .connect()) {
                createTables(db);
            }
            String blind = manager.equals("n1") ? "n2" : "n1";
            cluster.kill(blind);
            Files.writeString(folder.resolve(blind), ALL_ON_IPV4.replace(" " + manager + ".localhost", ""));
            cluster.start(blind);

            await(() -> cluster.status(blind)
                    .filter(status ->
                            status.path("troubleBySeat").path(manager).asText().contains("does not resolve"))
                    .isPresent());
            assertThat(cluster.logFile(blind)).content().containsOnlyOnce("The name in " + manager + ".localhost");
            String put = """
                    {"steps": [{"op": "put", "table": "clients", "row": {"k": "a"}}]}""";
            await(() -> post(cluster.node(blind), "/v1/tx", put) == 200);
        }
    }

    @Test
    void aNameWithBothKindsOfAddressIsReachedByWhicheverWorks() throws IOException {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null);
        List<NodeSpec> nodes = namedNodes();
        Files.writeString(folder.resolve("n1"), ALL_ON_IPV4 + "::1 n1.localhost\n");
        for (String other : List.of("n2", "n3")) {
            // Nothing listens at the IPv4 address that the others have for n1.
            Files.writeString(
                    folder.resolve(other),
                    "127.0.0.1 n2.localhost n3.localhost\n127.0.0.99 n1.localhost\n::1 n1.localhost\n");
        }
        try (LocalCluster cluster = LocalCluster.up(folder.resolve("cluster"), nodes)) {
            await(() -> cluster.status("n2")
                    .filter(status -> status.path("mayLoseOne").asBoolean())
                    .isPresent());
        }
    }

    @Test
    void commandsWorkThroughOneFollowerIfNoOtherNameResolves() throws Exception {
        Certificates files = new Certificates(folder.resolve("certs"));
        files.createRootToken();
        List<String> flags = List.of("--root-hash", files.rootHash().toString(), "--memory", "1g");
        List<NodeSpec> nodes = namedNodes();
        List<NodeSpec> seats =
                nodes.stream().limit(2).map(node -> node.withFlags(flags)).toList();
        NodeSpec n3 = nodes.getLast();
        String asReplica = "server --name n3 --replica %s --http %s --seats n1=%s,n2=%s %s"
                .formatted(
                        n3.seat(),
                        n3.http(),
                        seats.getFirst().seat(),
                        seats.getLast().seat(),
                        String.join(" ", flags));
        Process replica = twinlog(n3.jvmFlags().getFirst(), asReplica)
                .redirectOutput(folder.resolve("n3.log").toFile())
                .start();
        try (LocalCluster _ = LocalCluster.up(folder.resolve("cluster"), seats)) {
            String manager = Json.parse(outside(seats.getFirst(), "status --json"))
                    .field("lockManager")
                    .field("node")
                    .text();
            NodeSpec follower = seats.get(manager.equals("n1") ? 1 : 0);

            outside(follower, "credentials add app read:users");
            while (!outside(follower, "credentials holders").contains("n3=")) {
                assertThat(replica.isAlive()).isTrue();
            }
            for (String command :
                    List.of("credentials revoke app", "locks", "backup --to " + folder.resolve("backup"))) {
                outside(follower, command);
            }
            assertThat(folder.resolve("backup")).isNotEmptyFile();
        } finally {
            replica.destroyForcibly().waitFor();
        }
    }

    private static ProcessBuilder twinlog(String jvmFlag, String line) {
        return Jvm.process(List.of(), List.of("-Xmx352m", jvmFlag), Main.class.getName(), List.of(line.split(" ", -1)))
                .redirectErrorStream(true);
    }

    /** Runs a command that can resolve no name, and requires it to succeed. */
    private String outside(NodeSpec through, String command) throws IOException, InterruptedException {
        String line = "%s --connect 127.0.0.1:%d --timeout-ms 60000 --token-file %s"
                .formatted(command, Address.parse(through.seat()).port(), folder.resolve("certs/root.token"));
        Path noHosts = Files.writeString(folder.resolve("no-hosts"), "");
        Process process = twinlog("-Djdk.net.hosts.file=" + noHosts, line).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
        return output;
    }
}

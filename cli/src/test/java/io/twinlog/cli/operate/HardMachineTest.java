package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.cli.operate.Fixtures.createTables;
import static io.twinlog.cli.operate.Fixtures.keys;
import static io.twinlog.cli.operate.Fixtures.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.server.transport.Address;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes on a machine that gives them little. */
@Timeout(300)
class HardMachineTest {
    @TempDir
    Path folder;

    /** Zero if there is no answer. */
    private static int get(NodeSpec node, String path) {
        try {
            var connection = (HttpURLConnection)
                    URI.create("http://" + node.http() + path).toURL().openConnection(Proxy.NO_PROXY);
            try {
                return connection.getResponseCode();
            } finally {
                connection.disconnect();
            }
        } catch (IOException e) {
            return 0;
        }
    }

    @Test
    void idleConnectionsTakeNoFilesFromTheStoresAndShutNobodyOut() throws IOException {
        NodeSpec node = NodeSpec.onLoopback(1)
                .getFirst()
                .withPrefix(List.of("sh", "-c", "ulimit -n 1024 && exec \"$@\"", "sh"));
        List<Socket> idle = new ArrayList<>();
        try (LocalCluster cluster = LocalCluster.up(folder, List.of(node))) {
            for (int count = 0; count < 1100; count++) {
                for (Address port : List.of(Address.parse(node.http()), Address.parse(node.seat()))) {
                    idle.add(new Socket(port.host(), port.port()));
                }
            }
            try (Twinlog db = Fixtures.connect(cluster)) {
                createTables(db);
                // Enough for the stores to begin new files.
                for (int number = 0; number < 80; number++) {
                    db.put("users", Columns.with("k", "u" + number).and("v", "x".repeat(512 << 10)));
                }
                db.put("clients", row("last"));
                assertThat(keys(db, "users")).hasSize(80);
            }
            assertThat(get(node, "/v1/ready")).isEqualTo(200);
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aTemporaryFolderThatCannotBeUsedIsNamed() throws IOException {
        Path unusable = Files.createFile(folder.resolve("no-folder"));
        NodeSpec node = NodeSpec.onLoopback(1).getFirst().withJvmFlags(List.of("-Djava.io.tmpdir=" + unusable));
        assertThatThrownBy(() -> LocalCluster.up(folder.resolve("cluster"), List.of(node))
                        .close())
                .hasMessageContaining("temporary folder " + unusable);
    }

    @Test
    void aNodeWithNoClusterIsLiveButNotReady() {
        List<NodeSpec> nodes = NodeSpec.onLoopback(3);
        try (LocalCluster cluster = LocalCluster.create(folder, nodes)) {
            cluster.start("n1");
            assertThat(Waiting.until(() -> get(nodes.getFirst(), "/v1/live") == 200, PATIENCE))
                    .isTrue();
            assertThat(get(nodes.getFirst(), "/v1/ready")).isEqualTo(503);
        }
    }
}

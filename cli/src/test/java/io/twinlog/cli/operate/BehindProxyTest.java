package io.twinlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.server.transport.Address;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What proxies and load balancers need of a node. */
@Timeout(120)
class BehindProxyTest {
    /** The status line and headers of the answer, in small letters. */
    private static List<String> ask(NodeSpec node, String request) {
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), Address.parse(node.http()).port())) {
            socket.getOutputStream().write((request + "\r\n\r\n").getBytes(StandardCharsets.UTF_8));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8))
                    .lines()
                    .takeWhile(line -> !line.isEmpty())
                    .map(line -> line.toLowerCase(Locale.ROOT))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static List<String> get(NodeSpec node, String path) {
        return ask(node, "GET " + path + " HTTP/1.1\r\nHost: localhost");
    }

    @Test
    void aNodeAnswersHealthChecksAndServesOnUntilItsBalancerHasTurnedAway(@TempDir Path folder) throws Exception {
        NodeSpec node = NodeSpec.onLoopback(1).getFirst().withFlags(List.of("--drain-ms", "600000"));
        try (LocalCluster cluster = LocalCluster.up(folder, List.of(node));
                Twinlog db = Fixtures.connect(cluster)) {
            Fixtures.createTables(db);
            assertThat(get(node, "/v1/watch?table=clients")).contains("x-accel-buffering: no");
            assertThat(ask(node, "OPTIONS / HTTP/1.0")).contains("http/1.1 200 ok");
            ProcessHandle process = cluster.handle("n1").orElseThrow();
            for (int warm = 0; warm < 10; warm++) {
                assertThat(get(node, "/v1/tables")).doesNotContain("connection: close");
            }

            process.destroy();
            while (!get(node, "/v1/tables").contains("connection: close")) {
                Thread.sleep(1);
            }
            for (int late = 0; late < 50; late++) {
                assertThat(get(node, "/v1/tables")).contains("http/1.1 200 ok", "connection: close");
                assertThat(ask(node, "OPTIONS / HTTP/1.0")).contains("http/1.1 503 service unavailable");
                Thread.sleep(10);
            }
            process.destroy();
            process.onExit().get();
        }
    }
}

package io.twinlog.server.embedded;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeAnswersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(90);

    /** The answers need about twice the node's room, and nobody reads past a status line. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyWriteIsAnsweredThoughSlowReadersHoldAllTheRoom(boolean onDisk, @TempDir Path data) throws Exception {
        List<String> addresses = FreeAddresses.take(2);
        TwinlogServer node = TwinlogServer.start(TwinlogServer.settings("n1", "n1=" + addresses.get(0))
                .data(data)
                .http(addresses.get(1))
                .build());
        List<Socket> sockets = new ArrayList<>();
        int callers = 4;
        try {
            node.awaitReady(PATIENCE);
            Twinlog db = node.connect(options -> options.timeout(PATIENCE));
            db.tables()
                    .create((onDisk ? diskTable("t") : memoryTable("t"))
                            .key("id", INT64)
                            .column("text", STRING));
            db.put("t", with("id", -1).and("text", "x".repeat(1_000_000)));
            for (int id = 0; id < callers; id++) {
                sockets.add(putAndGet(URI.create("http://" + addresses.get(1)), id));
            }

            for (int id = 0; id < callers; id++) {
                assertThat(new String(sockets.get(id).getInputStream().readNBytes(12), UTF_8))
                        .isEqualTo("HTTP/1.1 200");
                assertThat(db.get("t", with("id", id))).isPresent();
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
            node.kill();
        }
    }

    private static Socket putAndGet(URI node, int id) throws IOException {
        String body = "{\"timeoutMs\": 60000, \"steps\": ["
                + "{\"op\": \"get\", \"table\": \"t\", \"key\": {\"id\": -1}},".repeat(12)
                + "{\"op\": \"insert\", \"table\": \"t\", \"row\": {\"id\": " + id + "}}]}";
        Socket socket = new Socket(node.getHost(), node.getPort());
        socket.setSoTimeout((int) PATIENCE.toMillis());
        socket.getOutputStream()
                .write(("POST /v1/tx HTTP/1.1\r\nHost: localhost\r\nContent-Length: " + body.length() + "\r\n\r\n"
                                + body)
                        .getBytes(UTF_8));
        return socket;
    }
}

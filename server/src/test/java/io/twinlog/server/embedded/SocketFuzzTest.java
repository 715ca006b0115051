package io.twinlog.server.embedded;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.Wire;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * No bytes on a socket stop a real node or make it report a bug. This covers what the simulator's fuzzer cannot reach:
 * HTTP, detours and operators' requests. {@code -Dfuzz.seed} and {@code -Dfuzz.sessions} try more.
 */
class SocketFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int SESSIONS = Integer.getInteger("fuzz.sessions", 1_500);
    private static final int CALLERS = 8;
    private static final int NODES = 3;
    private static final int QUIET_MS = 20;
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final List<String> ACTIONS = List.of(
            "status",
            "locks",
            "leases",
            "verify",
            "seats-lost",
            "seats-change",
            "backup-begin",
            "backup-read",
            "backup-");

    private final List<TwinlogServer> nodes = new ArrayList<>();
    private final Set<String> statuses = ConcurrentHashMap.newKeySet();
    private List<String> addresses = List.of();

    @AfterEach
    void stop() {
        nodes.forEach(TwinlogServer::kill);
    }

    @Test
    void wildSessions(@TempDir Path folder) throws Exception {
        start(folder);
        try (ExecutorService callers = Executors.newFixedThreadPool(CALLERS)) {
            LongStream.range(SEED, SEED + SESSIONS)
                    .mapToObj(seed -> CompletableFuture.runAsync(() -> session(seed), callers))
                    .toList()
                    .forEach(CompletableFuture::join);
        }

        assertThat(statuses).contains("200", "400", "404").doesNotContain("500");
        for (TwinlogServer node : nodes) {
            node.awaitReady(PATIENCE);
            Twinlog db = node.connect(options -> options.timeout(PATIENCE));
            db.tables().create(diskTable("bystander").key("id", STRING));
            assertThat(db.put("bystander", with("id", node.status().node()))).isEmpty();
        }
    }

    private void start(Path folder) throws Exception {
        addresses = FreeAddresses.take(2 * NODES);
        String seats = IntStream.range(0, NODES)
                .mapToObj(i -> "n" + i + "=" + addresses.get(i))
                .collect(Collectors.joining(","));
        for (int i = 0; i < NODES; i++) {
            nodes.add(TwinlogServer.start(TwinlogServer.settings("n" + i, seats)
                    .data(folder.resolve("n" + i))
                    .http(addresses.get(NODES + i))
                    .workers(1)
                    .build()));
        }
        for (TwinlogServer node : nodes) {
            node.awaitReady(PATIENCE);
        }
    }

    private void session(long seed) {
        Random random = new Random(new SplittableRandom(seed).nextLong());
        WildHttp wild = new WildHttp(random);
        boolean http = random.nextInt(5) > 0;
        String[] address =
                addresses.get(random.nextInt(NODES) + (http ? NODES : 0)).split(":", -1);
        String heard = "";
        try (Socket socket = new Socket(address[0], Integer.parseInt(address[1]))) {
            socket.setSoTimeout(QUIET_MS);
            socket.setSoLinger(true, 0);
            socket.getOutputStream().write(http ? wild.next() : opening(wild));
            heard += random.nextInt(8) > 0 ? listen(socket) : "";
            for (int left = random.nextInt(8); left >= 0; left--) {
                heard += random.nextBoolean() || left == 0 ? listen(socket) : "";
                socket.getOutputStream().write(http ? wild.next() : order(wild));
            }
        } catch (IOException _) {
            // The node may close the connection.
        }
        assertThat(heard).as("session %d", seed).doesNotContain("an internal error", "failed unexpectedly");
        Pattern.compile("HTTP/1.1 (\\d+)").matcher(heard).results().forEach(status -> statuses.add(status.group(1)));
    }

    private static byte[] opening(WildHttp wild) {
        ByteSink hello = new FrameWriter()
                .add(new Request.Hello(1, Wire.HIGHEST_VERSION, 0, ""))
                .finish();
        return new ByteSink()
                .writeInt(wild.pick(List.of(Wire.MAGIC, Wire.DETOUR_MAGIC)))
                .writeRaw(wild.sometimesDamaged(hello.toByteArray()))
                .toByteArray();
    }

    private static byte[] order(WildHttp wild) {
        String argument = wild.sometimesReworded(wild.pick(List.of("0", "1", "{\"seats\": [\"nobody\"]}")), 2);
        Request call = new Request.Call(1, 1_000, 0, null, new Command.Admin(wild.pick(ACTIONS), argument));
        return wild.sometimesDamaged(new FrameWriter().add(call).finish().toByteArray());
    }

    private static String listen(Socket socket) throws IOException {
        byte[] bytes = new byte[16 << 10];
        try {
            return new String(bytes, 0, Math.max(0, socket.getInputStream().read(bytes)), StandardCharsets.ISO_8859_1);
        } catch (SocketTimeoutException _) {
            return "";
        }
    }
}

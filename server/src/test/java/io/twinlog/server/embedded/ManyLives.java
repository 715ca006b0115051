package io.twinlog.server.embedded;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** Starts, fills and closes a node many times, in a JVM of its own. It ends by itself only if no thread is left over. */
final class ManyLives {
    private static final int FIRST_LIVES = 3;
    private static final int LIVES = 15;
    private static final int MIB_PER_LIFE = 24;

    private ManyLives() {}

    public static void main(String[] arguments) throws Exception {
        Path data = Path.of(arguments[0]);
        killDuringTheWarmup(data.resolveSibling("lone"));
        List<String> addresses = FreeAddresses.take(2);
        for (int life = 0; life < FIRST_LIVES; life++) {
            live(data, addresses, life);
        }
        awaitOrGiveUp(() -> nodeThreads().isEmpty());
        long files = openFiles();
        long nativeMib = nativeMib();
        for (int life = FIRST_LIVES; life < LIVES; life++) {
            live(data, addresses, life);
        }
        awaitOrGiveUp(() -> nodeThreads().isEmpty());
        System.out.printf("files %d -> %d; MiB beside the heap %d -> %d%n", files, openFiles(), nativeMib, nativeMib());
        assertThat(nodeThreads()).isEmpty();
        assertThat(openFiles()).isLessThanOrEqualTo(files);
        // The compiler keeps some. Each life has had its rows in the tables and in the log.
        assertThat(nativeMib() - nativeMib).isLessThan((LIVES - FIRST_LIVES) * MIB_PER_LIFE / 4);
    }

    /** Only a node of several seats warms up, and only the first in a JVM. */
    private static void killDuringTheWarmup(Path data) throws Exception {
        String seats = "n1=%s,n2=%s,n3=%s".formatted(FreeAddresses.take(3).toArray());
        TwinlogServer.start(TwinlogServer.settings("n1", seats).data(data).build())
                .kill();
        assertThat(nodeThreads()).doesNotContain("twinlog-rehearsal");
    }

    private static void live(Path data, List<String> addresses, int life) throws Exception {
        var settings = TwinlogServer.settings("n1", "n1=" + addresses.get(0))
                .data(data)
                .http(addresses.get(1))
                .workers(life % 3);
        try (TwinlogServer node = TwinlogServer.start(settings.build())) {
            node.awaitReady(Duration.ofMinutes(1));
            Twinlog db = node.connect(options -> options.timeout(Duration.ofMinutes(1)));
            db.tables().create(memoryTable("rows").key("id", INT64).column("text", STRING));
            db.watch("rows", _ -> {});
            for (int id = 0; id < 16 * MIB_PER_LIFE; id++) {
                assertThat(db.put("rows", with("id", id).and("text", "x".repeat(64 << 10))))
                        .isEmpty();
            }
            var http = (HttpURLConnection) URI.create("http://" + addresses.get(1) + "/v1/tables")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            assertThat(http.getResponseCode()).isEqualTo(200);
            http.disconnect();
            if (life % 2 == 0) {
                node.kill();
            }
        }
    }

    private static void awaitOrGiveUp(BooleanSupplier condition) throws InterruptedException {
        for (int look = 0; look < 600 && !condition.getAsBoolean(); look++) {
            Thread.sleep(50);
        }
    }

    /** The JDK keeps a few of its own once they have been needed. */
    private static List<String> nodeThreads() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().startsWith("twinlog")
                        || (thread.getThreadGroup() != null
                                && thread.getThreadGroup().getName().startsWith("twinlog")))
                .map(Thread::getName)
                .toList();
    }

    private static long openFiles() throws IOException {
        try (Stream<Path> files = Files.list(Path.of("/proc/self/fd"))) {
            return files.count();
        }
    }

    /** What is resident, apart from the Java heap. */
    private static long nativeMib() {
        try {
            long kib = 0;
            boolean inHeap = false;
            for (String line : Files.readAllLines(Path.of("/proc/self/smaps"))) {
                if (line.matches("[0-9a-f]+-[0-9a-f]+ .*")) {
                    // With compressed pointers the heap lies in the first 32 GiB of addresses.
                    inHeap = Long.compareUnsigned(
                                    Long.parseUnsignedLong(line.substring(0, line.indexOf('-')), 16), 32L << 30)
                            < 0;
                } else if (line.startsWith("Rss:") && !inHeap) {
                    kib += Long.parseLong(line.replaceAll("\\D", ""));
                }
            }
            return kib >> 10;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}

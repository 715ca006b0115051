package io.twinlog.cli.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.runtime.MemoryBudget;
import io.twinlog.transactions.admission.HeapBudget;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with every count at its limit at once, and then the crowd, which fills the pools. */
class FullHouseTest {
    private static final int CONNECTIONS = 10_000;
    private static final int CLIENTS = 30_000;
    private static final int LEAST_HTTP = 1_000;
    private static final long LARGE_RUN_BYTES = 48 << 20;
    private static final int WATCHES = 32_768;
    private static final int AT_ONCE = 1_000;

    /** Left free of each limit, for the crowd and the bystander. */
    private static final int SPARE = 400;

    @Test
    void allLimitsFitInTheHeapTogether(@TempDir Path folder) throws IOException, InterruptedException {
        try (Venue venue = new Venue(folder, "2g");
                Bystander bystander = new Bystander(venue)) {
            List<String> tokens = venue.addCredentials(300, "write:*,admin:*");
            try (Visit guests = new Visit(venue, tokens, -1, 1)) {
                Stock.create(venue.root);
                Stock.createWide(venue.root, Integer.getInteger("crowd.tables", 100));
                List<Socket> overHttp = IntStream.range(0, 2 * LEAST_HTTP)
                        .parallel()
                        .mapToObj(_ -> connectOverHttp(guests))
                        .toList();
                IntStream.range(0, CONNECTIONS - SPARE).parallel().forEach(_ -> connect(guests));
                watch(guests);
                grantLeases(guests);
                attachClients(guests);

                long pools = Objects.requireNonNull(venue.status(0).memory().callers()).values().stream()
                        .mapToLong(HeapBudget.Use::limitBytes)
                        .sum();
                long live = liveHeapBytes(venue);
                System.out.println("Live heap with empty pools, MiB: " + (live >> 20));
                assertThat(live + pools + LARGE_RUN_BYTES).isLessThan(MemoryBudget.HEAP_BYTES);
                assertThat(overHttp).filteredOn(FullHouseTest::answers).hasSizeBetween(LEAST_HTTP / 2, LEAST_HTTP);
                try (Crowd _ = new Crowd(venue, tokens, 31, 1)) {
                    for (Instant end = Instant.now().plusSeconds(Integer.getInteger("crowd.seconds", 8));
                            Instant.now().isBefore(end);
                            Visit.pause(20)) {
                        bystander.takeTurn();
                    }
                }
            }
            venue.assertUnharmed();
        }
    }

    private static long liveHeapBytes(Venue venue) throws IOException {
        long node = venue.cluster
                .handle(venue.cluster.nodes().getFirst().name())
                .orElseThrow()
                .pid();
        Process jcmd = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/jcmd", "" + node, "GC.class_histogram")
                .start();
        String histogram = new String(jcmd.getInputStream().readAllBytes(), StandardCharsets.UTF_8).strip();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1));
    }

    private static Socket connectOverHttp(Visit guests) {
        try {
            Socket socket = guests.dial(guests.venue.cluster.httpAddresses().getFirst());
            assertThat(answers(socket)).isTrue();
            return socket;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static boolean answers(Socket overHttp) {
        try {
            overHttp.getOutputStream()
                    .write("GET /v1/live HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            return overHttp.getInputStream().read(new byte[4096]) > 0;
        } catch (IOException _) {
            return false;
        }
    }

    private static RawCaller caller(Visit guests) throws IOException {
        return new RawCaller(
                guests.dial(guests.venue.cluster.seatAddresses().getFirst()),
                guests.venue.rootToken(),
                Wire.HIGHEST_VERSION);
    }

    private static void connect(Visit guests) {
        try {
            caller(guests).keepReading();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void watch(Visit guests) throws IOException {
        Command watch = new Command.Watch(Stock.FILLER, List.of(new Value.Text("k".repeat(120))), null);
        for (int left = WATCHES / AT_ONCE; left > 0; left--) {
            RawCaller caller = caller(guests);
            ask(caller, watch);
            caller.drain();
        }
    }

    private static void grantLeases(Visit guests) throws IOException {
        RawCaller caller = caller(guests).attach(-1);
        for (int left = Limits.LEASES / AT_ONCE - 1; left > 0; left--) {
            ask(caller, new Command.GrantLease(Limits.LEASE_MAX_TTL_MS));
        }
    }

    private static void ask(RawCaller caller, Command command) throws IOException {
        caller.send(Stream.generate(() -> caller.call(command)).limit(AT_ONCE).toList());
        for (int i = 0; i < AT_ONCE; i++) {
            caller.await(Reply.Done.class);
        }
    }

    private static void attachClients(Visit guests) throws IOException {
        RawCaller caller = caller(guests);
        caller.send(LongStream.rangeClosed(1, CLIENTS - SPARE)
                .mapToObj(id -> new Request.Attach(id, 1))
                .toList());
        caller.drain();
        assertThat(Waiting.until(() -> guests.venue.status(0).counts().sessions() >= CLIENTS - SPARE, Venue.PATIENCE))
                .isTrue();
    }
}

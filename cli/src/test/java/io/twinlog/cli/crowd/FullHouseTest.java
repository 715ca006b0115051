package io.twinlog.cli.crowd;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.LeaseId;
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
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node with full tables, and every count and its reserve at its limit at once, and then the crowd, which fills the pools. */
class FullHouseTest {
    private static final int CONNECTIONS = 10_000;
    private static final int CLIENTS = 30_000;
    private static final int LEAST_HTTP = 1_000;
    private static final long LARGE_RUN_BYTES = 48 << 20;
    private static final int WATCHES = 32_768;
    private static final int MOST_WORKERS = 16;
    /** The credentials that share the reserves. */
    private static final int LATECOMERS = 20;

    private static final int FREED_BATCHES = 10;
    private static final String MEMORY = System.getProperty("crowd.memory", "1g");
    private static final Command WATCH =
            new Command.Watch(Stock.FILLER, List.of(new Value.Text("k".repeat(120))), null);
    private static final int AT_ONCE = 1_000;

    /** Left free of each limit, for the crowd and the bystander. */
    private static final int SPARE = 400;

    @Test
    void allLimitsFitInTheHeapTogether(@TempDir Path folder) throws IOException, InterruptedException {
        try (Venue venue = new Venue(folder, List.of("--workers", "" + MOST_WORKERS), MEMORY);
                Bystander bystander = new Bystander(venue)) {
            List<String> tokens = venue.addCredentials(300, "write:*,admin:*");
            List<String> latecomers = tokens.subList(0, LATECOMERS);
            try (Visit guests = new Visit(venue, tokens, -1, 1)) {
                Stock.create(venue.root);
                Stock.createWide(venue.root, Integer.getInteger("crowd.tables", 100));
                takeLeases(venue, latecomers);
                Stock.fill(venue.root, "base");
                Stock.unfill(venue.root, "base", FREED_BATCHES);
                List<Socket> overHttp = IntStream.range(0, 2 * LEAST_HTTP)
                        .parallel()
                        .mapToObj(_ -> connectOverHttp(guests))
                        .toList();
                IntStream.range(0, CONNECTIONS - SPARE).parallel().forEach(_ -> connect(guests));
                watch(guests);
                attachClients(guests);
                takeReserves(guests, latecomers);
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
        // The collector fills holes that are not worth closing with these, and closes them when it must.
        long holes = histogram
                .lines()
                .filter(line -> line.contains("jdk.internal.vm.Filler"))
                .mapToLong(line -> Long.parseLong(line.strip().split(" +", -1)[2]))
                .sum();
        return Long.parseLong(histogram.substring(histogram.lastIndexOf(' ') + 1)) - holes;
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
        for (int left = WATCHES; left > 0; left -= AT_ONCE) {
            RawCaller caller = caller(guests);
            ask(caller, WATCH, Math.min(left, AT_ONCE));
            caller.drain();
        }
    }

    /** One credential takes all that the limit allows, the next nearly half of the reserve, and the others the rest. */
    private static void takeLeases(Venue venue, List<String> tokens) {
        writeUnderEach(venue, venue.rootToken(), grant(venue, venue.rootToken(), Limits.LEASES));
        writeUnderEach(venue, tokens.getFirst(), grant(venue, tokens.getFirst(), Limits.LEASES / 8));
        tokens.subList(1, tokens.size()).forEach(token -> grant(venue, token, partOfReserve(Limits.LEASES) / 2));
    }

    private static Twinlog client(Venue venue, String token) {
        return venue.options(token).timeout(Venue.PATIENCE).connect();
    }

    private static int partOfReserve(int limit) {
        return (limit / 4 - SPARE) / (LATECOMERS + 1);
    }

    private static List<LeaseId> grant(Venue venue, String token, int leases) {
        try (Twinlog db = client(venue, token)) {
            return IntStream.range(0, leases)
                    .boxed()
                    .gather(Gatherers.windowFixed(AT_ONCE))
                    .flatMap(some ->
                            some.stream().map(_ -> db.leases().grantAsync(Duration.ofHours(1))).toList().stream())
                    .map(CompletableFuture::join)
                    .toList();
        }
    }

    /** Each new connection goes to the worker that has the fewest. */
    private static void writeUnderEach(Venue venue, String token, List<LeaseId> leases) {
        List<Twinlog> writers = Stream.generate(() -> client(venue, token))
                .limit(MOST_WORKERS + 4)
                .toList();
        IntStream.range(0, writers.size()).parallel().forEach(writer -> {
            for (List<LeaseId> some :
                    leases.stream().gather(Gatherers.windowFixed(AT_ONCE / 4)).toList()) {
                Steps steps = new Steps();
                for (int row = 0; row < some.size(); row++) {
                    steps.put(
                                    Stock.MEMORY,
                                    with("k", writer + "-" + some.get(row).hashCode()))
                            .lease(some.get(row))
                            .quiet();
                }
                writers.get(writer).run(steps);
            }
        });
        writers.forEach(Twinlog::close);
    }

    private static void takeReserves(Visit guests, List<String> tokens) throws IOException {
        for (String token : tokens) {
            RawCaller caller = new RawCaller(
                    guests.dial(guests.venue.cluster.seatAddresses().getFirst()), token, Wire.HIGHEST_VERSION);
            ask(caller, WATCH, partOfReserve(WATCHES));
            caller.send(Stream.generate(() -> new Request.Attach(guests.dice.nextLong(CLIENTS, Long.MAX_VALUE), 1))
                    .limit(partOfReserve(CLIENTS))
                    .toList());
            caller.drain();
        }
        awaitClients(guests, CLIENTS - SPARE + LATECOMERS * partOfReserve(CLIENTS));
    }

    private static void ask(RawCaller caller, Command command, int times) throws IOException {
        caller.send(Stream.generate(() -> caller.call(command)).limit(times).toList());
        for (int i = 0; i < times; i++) {
            caller.await(Reply.Done.class);
        }
    }

    private static void attachClients(Visit guests) throws IOException {
        RawCaller caller = caller(guests);
        caller.send(LongStream.rangeClosed(1, CLIENTS - SPARE)
                .mapToObj(id -> new Request.Attach(id, 1))
                .toList());
        caller.drain();
        awaitClients(guests, CLIENTS - SPARE);
    }

    private static void awaitClients(Visit guests, int clients) {
        assertThat(Waiting.until(() -> guests.venue.status(0).counts().sessions() >= clients, Venue.PATIENCE))
                .isTrue();
    }
}

package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Ordinary clients, each of which repeats one kind of request that is large but legal. */
final class HeavyCrowd implements AutoCloseable {
    enum Kind {
        WRITE,
        SWAP,
        READ,
        READ_ANYWHERE,
        DISK_WRITE,
        DISK_READ,
        MIXED_WRITE,
        HOLD_WRITES,
        HOLD_LOCKS,
        PREPARE,
        WATCH,
        HTTP_WRITE,
        HTTP_READ
    }

    private static final int ROWS = 15;
    /** The old rows count towards a transaction's limit too. */
    private static final int REPLACED_ROWS = 7;

    private static final int PIPELINED = 3;
    private static final String MEGABYTE = "x".repeat(1_000_000);
    private static final String LONG_KEY = "k".repeat(4_000);
    private static final Duration HOLD = Duration.ofMillis(1_500);
    private static final Arguments ALL_ROWS = megabytes(ROWS);

    private final LocalCluster cluster;
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final List<Twinlog> clients = new ArrayList<>();
    private final List<Thread> threads = new ArrayList<>();
    private final Map<String, Integer> outcomes = new ConcurrentSkipListMap<>();
    private volatile boolean closed;

    HeavyCrowd(LocalCluster cluster) {
        this.cluster = cluster;
        Twinlog db = connect().withTimeout(Duration.ofMinutes(1));
        db.tables().create(memoryTable("memory").key("k", STRING).column("v", STRING));
        db.tables().create(diskTable("disk").key("k", STRING).column("v", STRING));
        db.tables().create(memoryTable("small").key("k", INT64).column("n", INT64));
        db.run(puts("memory", "read", ROWS).prepare(), ALL_ROWS);
        db.run(puts("disk", "read", ROWS).prepare(), ALL_ROWS);
    }

    /** How often each kind has ended in each way, such as {@code WRITE ok}. */
    Map<String, Integer> outcomes() {
        return outcomes;
    }

    void add(Kind kind, int count) {
        for (int i = 0; i < count; i++) {
            Runnable request = request(kind, connect(), i);
            threads.add(Thread.ofPlatform().daemon().start(() -> repeat(kind, request)));
        }
    }

    private Twinlog connect() {
        clients.add(Twinlog.options(cluster.seatAddresses()).connect());
        return clients.getLast();
    }

    private void repeat(Kind kind, Runnable request) {
        while (!closed) {
            String outcome = "ok";
            try {
                request.run();
            } catch (RuntimeException e) {
                outcome = e instanceof TwinlogException failure
                        ? failure.code().name()
                        : e.getClass().getSimpleName();
                pause(Duration.ofMillis(100));
            }
            if (!closed) {
                outcomes.merge(kind + " " + outcome, 1, Integer::sum);
            }
        }
    }

    private Runnable request(Kind kind, Twinlog db, int client) {
        // Clients share rows, so that they wait for each other and the tables stay small.
        String rows = kind + "-" + client % 4;
        return switch (kind) {
            case WRITE -> insertingAndDeleting(db, "memory", client);
            case SWAP -> running(db, puts("memory", rows, REPLACED_ROWS), megabytes(REPLACED_ROWS));
            case DISK_WRITE -> insertingAndDeleting(db, "disk", client);
            case READ -> {
                Prepared read = gets("memory").prepare();
                yield () -> Stream.generate(() -> db.runAsync(read, Arguments.none()))
                        .limit(PIPELINED)
                        .toList()
                        .forEach(CompletableFuture::join);
            }
            case DISK_READ -> running(db, gets("disk"), Arguments.none());
            case READ_ANYWHERE -> {
                Prepared read = gets("memory").prepare();
                yield () -> db.reads().run(read, Arguments.none());
            }
            case MIXED_WRITE -> {
                Steps steps = new Steps();
                steps.put("disk", with("k", rows).and("v", arg(0)));
                steps.put("memory", with("k", rows).and("v", arg(0)));
                yield running(db, steps, Arguments.of(MEGABYTE));
            }
            case HOLD_WRITES ->
                holding(db, puts("memory", kind + "-" + client, REPLACED_ROWS), megabytes(REPLACED_ROWS));
            case HOLD_LOCKS -> {
                Steps steps = new Steps();
                IntStream.range(0, 3_000).forEach(i -> steps.get("memory", with("k", client + "-" + i + LONG_KEY)));
                yield holding(db, steps, Arguments.none());
            }
            case PREPARE -> {
                Steps steps = new Steps();
                IntStream.range(0, 800).forEach(i -> steps.get("memory", with("k", client + "-" + i + LONG_KEY)));
                yield running(db, steps, Arguments.none());
            }
            case WATCH -> {
                db.watch("memory", _ -> pause(HOLD));
                yield () -> pause(HOLD);
            }
            case HTTP_WRITE -> posting(client, REPLACED_ROWS, i -> """
                    {"op": "put", "table": "memory", "row": {"k": "%s%d", "v": "%s"}}""".formatted(rows, i, MEGABYTE));
            case HTTP_READ -> posting(client, ROWS, i -> """
                    {"op": "get", "table": "memory", "key": {"k": "read%d"}}""".formatted(i));
        };
    }

    private static Runnable running(Twinlog db, Steps steps, Arguments arguments) {
        Prepared program = steps.prepare();
        return () -> db.run(program, arguments);
    }

    private static Runnable insertingAndDeleting(Twinlog db, String table, int client) {
        String rows = "own-" + client + "-";
        Steps deletes = new Steps();
        IntStream.range(0, ROWS).forEach(i -> deletes.delete(table, with("k", rows + i)));
        Runnable delete = running(db, deletes, Arguments.none());
        Runnable insert = running(db, puts(table, rows, ROWS), ALL_ROWS);
        return () -> {
            delete.run();
            insert.run();
        };
    }

    private static Runnable holding(Twinlog db, Steps steps, Arguments arguments) {
        Prepared program = steps.prepare();
        return () -> db.transact(transaction -> {
            transaction.takeLocks();
            transaction.run(program, arguments);
            pause(HOLD);
            return true;
        });
    }

    private Runnable posting(int client, int steps, IntFunction<String> step) {
        String address = cluster.httpAddresses().get(client % cluster.nodes().size());
        String body = IntStream.range(0, steps).mapToObj(step).collect(Collectors.joining(",", "{\"steps\":[", "]}"));
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + "/v1/tx"))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        return () -> {
            int status = http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .join()
                    .statusCode();
            if (status != 200) {
                throw new IllegalStateException("status " + status);
            }
        };
    }

    private static Arguments megabytes(int count) {
        return Arguments.of(Collections.nCopies(count, MEGABYTE).toArray(String[]::new));
    }

    private static Steps puts(String table, String rows, int count) {
        Steps steps = new Steps();
        IntStream.range(0, count)
                .forEach(i -> steps.put(table, with("k", rows + i).and("v", arg(i))));
        return steps;
    }

    private static Steps gets(String table) {
        Steps steps = new Steps();
        IntStream.range(0, ROWS).forEach(i -> steps.get(table, with("k", "read" + i)));
        return steps;
    }

    private static void pause(Duration time) {
        LockSupport.parkNanos(time.toNanos());
    }

    @Override
    public void close() throws InterruptedException {
        closed = true;
        clients.forEach(Twinlog::close);
        http.shutdownNow();
        for (Thread thread : threads) {
            thread.join();
        }
    }
}

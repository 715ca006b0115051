package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.DOUBLE;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Value;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each feature of the client, against three healthy processes. */
class ClientTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static LocalCluster cluster;
    private static Twinlog db;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 3);
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    private static TableBuilder table(String name, Storage storage) {
        return storage == Storage.DISK ? diskTable(name) : memoryTable(name);
    }

    @ParameterizedTest
    @EnumSource
    void everyTypeComesBackAsItWent(Storage storage) {
        String name = "typed_" + storage;
        db.tables()
                .create(table(name, storage)
                        .column("blob", BYTES)
                        .key("s", STRING)
                        .key("n", INT64)
                        .column("d", DOUBLE)
                        .column("b", BOOL)
                        .column("none", STRING));
        byte[] blob = new byte[1 << 20];
        new Random(1).nextBytes(blob);
        Columns key = with("s", "a\0é😀").and("n", -5);
        assertThat(db.put(name, key.and("blob", blob).and("d", 2.5).and("b", true)))
                .isEmpty();

        Row row = db.get(name, key).orElseThrow();
        assertThat(row.getString("s")).isEqualTo("a\0é😀");
        assertThat(row.getLong("n")).isEqualTo(-5);
        assertThat(row.getBytes("blob")).isEqualTo(blob);
        assertThat(row.getDouble("d")).isEqualTo(2.5);
        assertThat(row.getBoolean("b")).isTrue();
        assertThat(row.isNull("none")).isTrue();
        assertThatThrownBy(() -> row.getLong("s")).hasMessageContaining(name + ".s is string, not int64");
        assertThat(db.delete(name, row.key())).contains(row);
        assertThat(db.get(name, key)).isEmpty();
    }

    @Test
    void stepsBranchAndFeedOneAnother() {
        db.tables()
                .create(memoryTable("feeds")
                        .key("group", STRING)
                        .key("id", INT64)
                        .column("n", INT64));
        Steps steps = new Steps();
        RowStep counter = steps.add("feeds", with("group", arg(0)).and("id", 0), "n", value(1));
        steps.when(
                counter.found(),
                () -> steps.insert("feeds", with("group", arg(0)).and("id", counter.column("n"))),
                () -> steps.deletePrefix("feeds", with("group", "none")).quiet());
        RangeStep all = steps.scan(Scan.of("feeds").prefix(with("group", arg(0))));
        Prepared next = steps.prepare();

        db.run(next, Arguments.of("g"));
        db.run(next, Arguments.of("g"));
        Result third = db.run(next, Arguments.of("g"));
        assertThat(third.row(counter).orElseThrow().getLong("n")).isEqualTo(2);
        assertThat(third.page(all).rows()).map(row -> row.getLong("id")).containsExactly(0L, 1L, 2L);

        Steps aborted = new Steps();
        aborted.deletePrefix("feeds", with("group", "g"));
        aborted.abort(concat(value("changed "), value("my mind")));
        assertThatThrownBy(() -> db.run(aborted))
                .isInstanceOfSatisfying(
                        TwinlogException.ConditionFailed.class,
                        e -> assertThat(e.detail()).isEqualTo("changed my mind"));
        assertThatThrownBy(() -> db.inEpoch(third.epoch() + 1).run(next, Arguments.of("g")))
                .isInstanceOf(TwinlogException.WrongEpoch.class);
        assertThatThrownBy(() -> db.put("feeds", with("group", 1).and("id", 1))).hasMessageContaining("group");
        assertThat(db.reads().scan(Scan.of("feeds")).rows()).hasSize(3);

        db.run(next, Arguments.of("gg"));
        try (var whole = db.mirror("feeds");
                var part = db.mirrorAsync("feeds", List.of(Value.of("gg"))).join()) {
            assertThat(whole.withPrefix(List.of(Value.of("g")))).hasSize(3);
            assertThat(part.rows()).hasSize(1);
        }
    }

    @Test
    void aMirrorsReaderNeverSeesPartOfATransaction() {
        int rows = 500;
        long lastRound = 100;
        db.tables().create(memoryTable("rounds").key("id", INT64).column("round", INT64));
        LongConsumer write = round -> {
            Steps steps = new Steps();
            IntStream.range(0, rows)
                    .forEach(id -> steps.put("rounds", with("id", id).and("round", round)));
            db.run(steps);
        };
        write.accept(0);
        try (var mirror = db.mirror("rounds")) {
            IntToLongFunction roundOf =
                    id -> mirror.get(List.of(Value.of(id))).orElseThrow().getLong("round");
            var writer = CompletableFuture.runAsync(
                    () -> LongStream.rangeClosed(1, lastRound).forEach(write));
            for (long first = 0; first < lastRound && !writer.isCompletedExceptionally(); ) {
                first = roundOf.applyAsLong(0);
                assertThat(roundOf.applyAsLong(rows - 1)).isGreaterThanOrEqualTo(first);
                assertThat(mirror.rows().stream()
                                .map(row -> row.getLong("round"))
                                .distinct())
                        .hasSize(1);
            }
            writer.join();
        }
    }

    @Test
    void contendingTransfersAcrossBothKindsOfTableKeepTheTotal() {
        List<String> tables = List.of("wallet", "bank");
        db.tables().create(memoryTable("wallet").key("id", INT64).column("n", INT64));
        db.tables().create(diskTable("bank").key("id", INT64).column("n", INT64));
        Columns key = with("id", 1);
        tables.forEach(table -> db.put(table, key.and("n", 1000)));
        List<CompletableFuture<Void>> threads = IntStream.range(0, 6)
                .mapToObj(thread -> CompletableFuture.runAsync(
                        () -> IntStream.range(0, 20)
                                .forEach(_ -> db.transact(tx -> {
                                    if (thread < 3) {
                                        tx.takeLocks();
                                    }
                                    String from = tables.get(thread % 2);
                                    String to = tables.get(1 - thread % 2);
                                    tx.put(
                                            from,
                                            key.and(
                                                    "n",
                                                    tx.get(from, key)
                                                                    .orElseThrow()
                                                                    .getLong("n")
                                                            - thread));
                                    tx.put(
                                            to,
                                            key.and(
                                                    "n",
                                                    tx.get(to, key)
                                                                    .orElseThrow()
                                                                    .getLong("n")
                                                            + thread));
                                    return null;
                                })),
                        task -> Thread.ofPlatform().start(task)))
                .toList();
        threads.forEach(CompletableFuture::join);

        assertThatThrownBy(() -> db.transact(tx -> {
                    tx.delete("wallet", key);
                    throw new IllegalStateException("saw " + tx.get("wallet", key));
                }))
                .hasMessage("saw Optional.empty");
        assertThat(tables)
                .map(table -> db.get(table, key).orElseThrow().getLong("n"))
                .containsExactly(1060L, 940L);
    }

    @ParameterizedTest
    @EnumSource
    void aListingPagesByKeyAndByAnIndexAddedLater(Storage storage) {
        String name = "listed_" + storage;
        db.tables().create(table(name, storage).key("id", INT64).column("rest", INT64));
        Steps fill = new Steps();
        LongStream.range(0, 2500)
                .forEach(id ->
                        fill.put(name, with("id", id).and("rest", id % 3)).quiet());
        db.run(fill);
        db.tables().createIndex(name, new IndexDefinition("by_rest", List.of("rest"), false));

        assertThat(db.reads().list(Scan.of(name)).map(row -> row.getLong("id")))
                .containsExactlyElementsOf(LongStream.range(0, 2500).boxed().toList());
        assertThat(db.reads()
                        .list(Scan.of(name)
                                .index("by_rest")
                                .prefix(with("rest", 1))
                                .limit(100))
                        .map(row -> row.getLong("id")))
                .containsExactlyElementsOf(LongStream.range(0, 2500)
                        .filter(id -> id % 3 == 1)
                        .boxed()
                        .toList());
        assertThatThrownBy(() -> db.tables().createIndex(name, new IndexDefinition("once", List.of("rest"), true)))
                .isInstanceOf(TwinlogException.ConditionFailed.class);
    }

    @Test
    void everyNodeReadsWhatWasJustAcknowledged() {
        db.tables().create(memoryTable("fresh").key("id", INT64).column("n", INT64));
        for (int n = 0; n < 30; n++) {
            db.put("fresh", with("id", 1).and("n", n));
            Twinlog node = db.onNode(cluster.seatAddresses().get(n % 3));
            assertThat(node.get("fresh", with("id", 1)).orElseThrow().getLong("n"))
                    .isEqualTo(n);
            assertThat(node.staleReads()
                            .get("fresh", with("id", 1))
                            .orElseThrow()
                            .getLong("n"))
                    .isEqualTo(n);
        }
        assertThat(db.onNode(cluster.node("n2").seat()).admin("status", "{}")).contains("\"node\":\"n2\"");
    }

    @Test
    void aLeasesRowsGoWhenItIsNoLongerRenewedAndAWatchSeesThat() throws InterruptedException {
        db.tables().create(memoryTable("leased").key("id", STRING));
        BlockingQueue<String> seen = new LinkedBlockingQueue<>();
        db.watch("leased", List.of(Value.of("mine")), null, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                batch.changes().forEach(change -> seen.add(change.newRow() == null ? "delete" : "put"));
            } else {
                seen.add(event.getClass().getSimpleName());
            }
        });
        Lease lease = db.leases().hold(Duration.ofSeconds(2), _ -> {});
        Steps steps = new Steps();
        steps.put("leased", with("id", "mine")).lease(lease);
        steps.put("leased", with("id", "free"));
        db.run(steps);
        assertThat(seen.poll(60, TimeUnit.SECONDS)).isEqualTo("put");
        assertThat(seen.poll(3, TimeUnit.SECONDS)).isNull();

        lease.abandon();
        assertThat(seen.poll(60, TimeUnit.SECONDS)).isEqualTo("delete");
        assertThatThrownBy(() -> db.run(steps)).isInstanceOf(TwinlogException.LeaseEnded.class);
        assertThat(db.reads().list(Scan.of("leased")))
                .map(row -> row.getString("id"))
                .containsExactly("free");
        db.tables().drop("leased");
        assertThat(seen.poll(60, TimeUnit.SECONDS)).isEqualTo("Ended");
    }

    @Test
    void aMirrorOpenedUnderWritesComesToEqualTheTable() {
        db.tables()
                .create(memoryTable("mirrored")
                        .key("id", INT64)
                        .column("n", INT64)
                        .unordered());
        Steps steps = new Steps();
        steps.when(
                steps.get("mirrored", with("id", arg(0))).quiet().found(),
                () -> steps.delete("mirrored", with("id", arg(0))).quiet(),
                () -> steps.put("mirrored", with("id", arg(0)).and("n", arg(1))).quiet());
        Prepared toggle = steps.prepare();
        Random random = new Random(2);
        Runnable churn = () -> Stream.generate(() -> db.runAsync(
                        toggle, new Arguments().add(random.nextInt(30_000)).add(random.nextLong())))
                .limit(10_000)
                .toList()
                .forEach(CompletableFuture::join);
        churn.run();
        churn.run();
        var opening = db.mirrorAsync("mirrored", List.of());
        churn.run();
        try (var mirror = opening.join()) {
            var last = db.reads().scan(Scan.of("mirrored").limit(1)).version();
            assertThat(Waiting.until(() -> mirror.version().compareTo(last) >= 0, PATIENCE))
                    .isTrue();
            List<Row> listed = db.reads().list(Scan.of("mirrored")).toList();
            assertThat(listed).hasSizeGreaterThan(10_000).hasSameSizeAs(mirror.rows());
            assertThat(listed)
                    .allMatch(row ->
                            mirror.get(List.of(row.value("id"))).orElseThrow().equals(row));
        }
    }

    @Test
    void aThousandClientsShareOneProcess() {
        db.tables().create(memoryTable("crowd").key("id", INT64).column("n", INT64));
        Steps steps = new Steps();
        steps.add("crowd", with("id", 1), "n", value(1));
        List<Twinlog> clients = Stream.generate(() -> Twinlog.options(cluster.seatAddresses())
                        .timeout(PATIENCE)
                        .connect())
                .limit(1000)
                .toList();
        try {
            clients.stream().map(client -> client.runAsync(steps)).toList().forEach(CompletableFuture::join);
        } finally {
            clients.forEach(Twinlog::close);
        }
        assertThat(db.get("crowd", with("id", 1)).orElseThrow().getLong("n")).isEqualTo(1000);
    }

    @Test
    void aClientThatHasJustConnectedGivesTheClustersEpoch() {
        long epoch = db.run(new Steps()).epoch();
        try (Twinlog fresh =
                Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect()) {
            assertThat(fresh.epoch()).isEqualTo(epoch);
        }
    }

    @Test
    void aTransactionInsideAnotherIsRefused() {
        assertThatThrownBy(() -> db.transact(outer -> db.transact(inner -> 1)))
                .hasMessageContaining("must not begin another");
        assertThat(db.transact(next -> 2).value()).isEqualTo(2);
    }
}

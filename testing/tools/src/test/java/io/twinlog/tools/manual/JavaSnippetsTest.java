package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Committed;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.StandingLease;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.registry.Owner;
import io.twinlog.tools.manual.RecipeBroker.Socket;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's Java on three real nodes. {@link ManualTest} checks that it is what the pages print. */
class JavaSnippetsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] KEY_HASH = {1, 2, 3};
    private static final int DEVICES = 300;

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

    @Test
    void theFirstExampleNamesTheDisplacedOwner() {
        assertThat(displacedOwner(cluster.seatAddresses().getLast())).isEqualTo("conn-8");
        db.tables().drop("clients");
    }

    static String displacedOwner(String addresses) {
        try (Twinlog db = Twinlog.connect(addresses)) {
            db.tables().create(memoryTable("clients").key("id", STRING).column("owner", STRING));

            Steps steps = new Steps();
            RowStep previous = steps.put("clients", with("id", arg(0)).and("owner", arg(1)));
            Prepared claim = steps.prepare();

            db.run(claim, Arguments.of("dev-1", "conn-8"));
            Result result = db.run(claim, Arguments.of("dev-1", "conn-9"));
            return result.row(previous).orElseThrow().getString("owner"); // "conn-8"
        }
    }

    @Test
    void anInteractiveTransactionTakesCredit() {
        String id = "ada";
        long price = 3;
        db.tables().create(diskTable("accounts").key("id", STRING).column("credit", INT64));
        db.put("accounts", with("id", id).and("credit", 10));

        Committed<Long> left = db.transact(tx -> {
            long credit =
                    tx.getForUpdate("accounts", with("id", id)).orElseThrow().getLong("credit");
            tx.update("accounts", with("id", id).and("credit", credit - price));
            return credit - price;
        });

        assertThat(left.value()).isEqualTo(7);
        assertThat(db.get("accounts", with("id", id)).orElseThrow().getLong("credit"))
                .isEqualTo(7);
    }

    @Test
    void aRouteIsFoundByItsTopicUntilItsLeaseEnds() {
        db.tables().create(memoryTable("routes").key("filter", STRING).key("broker", STRING));

        Set<String> filters = ConcurrentHashMap.newKeySet();
        filters.add("acme/+/alarm");
        StandingLease alive = db.leases().keep(Duration.ofSeconds(5), lease -> {
            for (String filter : filters) {
                Steps route = new Steps();
                route.put("routes", with("filter", filter).and("broker", "east"))
                        .lease(lease);
                db.run(route);
            }
        });

        Scan routes = Scan.of("routes").matchesTopic(with("filter", "acme/pump-1/alarm"));
        Set<String> brokers =
                db.reads().list(routes).map(row -> row.getString("broker")).collect(Collectors.toSet());

        assertThat(brokers).containsExactly("east");
        alive.close();
        eventually(() -> db.reads().count(routes) == 0);
    }

    @Test
    void theSweepDeletesOnlyQueuesWithNoOwner() {
        db.tables().create(diskTable("queues").key("name", STRING));
        long settledEpoch = db.tables()
                .create(memoryTable("queue_owners").key("queue", STRING))
                .epoch();
        db.put("queues", with("name", "orphan"));
        db.put("queues", with("name", "owned"));
        db.put("queue_owners", with("queue", "owned"));

        Steps steps = new Steps();
        RowStep owner = steps.get("queue_owners", with("queue", arg(0))).quiet();
        steps.when(owner.missing(), () -> steps.delete("queues", with("name", arg(0))));
        Prepared deleteIfOrphan = steps.prepare();

        Twinlog settled = db.inEpoch(settledEpoch);
        settled.reads()
                .list(Scan.of("queues"))
                .forEach(queue -> settled.run(deleteIfOrphan, Arguments.of(queue.getString("name"))));

        assertThat(db.reads().list(Scan.of("queues")))
                .map(row -> row.getString("name"))
                .containsExactly("owned");
    }

    @Test
    void brokersSurviveAResetAndADroppedTableAndLeaveNoRow() {
        try (RecipeBroker first = new RecipeBroker(db, "first");
                RecipeBroker second = new RecipeBroker(db, "second")) {
            db.put("users", with("name", "ada").and("keyHash", KEY_HASH).and("enabled", true));
            List<Socket> losers = admitAll(first);
            assertThatThrownBy(() -> second.admit("dev-7", "ada", new byte[1]))
                    .isInstanceOf(TwinlogException.ConditionFailed.class);

            long epoch = db.epoch();
            cluster.restart("n1", "n2");
            cluster.awaitReady();
            eventually(() -> db.epoch() > epoch && eachTableHas(DEVICES));
            db.tables().drop("registry_takeovers");
            assertThat(losers).allMatch(Socket::isOpen);
            eventually(() -> db.tables().schema().find("registry_takeovers").isPresent());

            List<Socket> winners = admitAll(second);
            eventually(() -> losers.stream().noneMatch(Socket::isOpen));
            assertThat(eachTableHas(DEVICES)).isTrue();
            assertThat(winners).allMatch(Socket::isOpen);
            assertThat(first.route("dev-7")).contains("second");
            assertThat(first.registry.owner("dev-7").map(Owner::broker)).contains("second");

            second.subscribe(winners.getFirst());
            assertThatThrownBy(() -> first.subscribe(losers.getFirst()))
                    .isInstanceOf(TwinlogException.ConditionFailed.class);
            assertThat(rowsOf("subscriptions")).isOne();
            winners.forEach(Socket::close);
            eventually(() -> eachTableHas(0) && rowsOf("subscriptions") == 0);
        }
    }

    @Test
    void aBrokerWhoseClientClosesIsToldToDropItsDevices() {
        Twinlog own = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        RecipeBroker broker = new RecipeBroker(own, "leaving");
        db.put("users", with("name", "ada").and("keyHash", KEY_HASH).and("enabled", true));
        List<Socket> sockets = admitAll(broker);

        own.close();

        assertThat(broker.registry.ended()).succeedsWithin(PATIENCE).isInstanceOf(TwinlogException.Closed.class);
        assertThat(sockets).noneMatch(Socket::isOpen);
        assertThatThrownBy(() -> admitAll(broker)).isInstanceOf(TwinlogException.Closed.class);
        eventually(() -> eachTableHas(0));
    }

    @Test
    void theTutorialsBrokersGiveAnIdToTheLatestDevice() throws IOException {
        db.tables().create(diskTable("logins").key("user", STRING).column("enabled", BOOL));
        db.put("logins", with("user", "ada").and("enabled", true));

        try (ServerSocket east = startBroker("east");
                ServerSocket west = startBroker("west");
                BufferedReader first = connect(east, "sensor-1 ada hello")) {
            assertThat(first.readLine()).isEqualTo("welcome");
            assertThat(first.readLine()).isEqualTo("heard hello");
            try (BufferedReader stranger = connect(west, "sensor-1 bob")) {
                assertThat(stranger.readLine()).startsWith("refused: ");
            }
            try (BufferedReader second = connect(west, "sensor-1 ada")) {
                assertThat(second.readLine()).isEqualTo("welcome");
                assertThat(first.lines()).containsExactly("goodbye: DISPLACED");
                assertThat(db.reads().list(Scan.of("registry_clients")))
                        .map(row -> Owner.of(row).broker())
                        .containsExactly("west");
            }
            eventually(() -> rowsOf("registry_clients") == 0);
        }
    }

    @Test
    void aDeviceThatStopsReadingDelaysNoOthersGoodbye() throws IOException {
        db.tables().create(diskTable("logins").key("user", STRING).column("enabled", BOOL));
        db.put("logins", with("user", "ada").and("enabled", true));

        // The echo of this word is more than the sockets hold.
        String word = "x".repeat(1 << 20);
        try (ServerSocket east = startBroker("east");
                ServerSocket west = startBroker("west");
                BufferedReader deaf = connect(east, "deaf ada " + word);
                BufferedReader other = connect(east, "other ada")) {
            assertThat(deaf.readLine()).isEqualTo("welcome");
            assertThat((char) deaf.read()).isEqualTo('h');
            assertThat(other.readLine()).isEqualTo("welcome");
            for (String clientId : List.of("deaf", "other")) {
                try (BufferedReader moved = connect(west, clientId + " ada")) {
                    assertThat(moved.readLine()).isEqualTo("welcome");
                }
            }
            assertThat(other.lines()).containsExactly("goodbye: DISPLACED");
            eventually(() -> rowsOf("registry_clients") == 0);
        }
    }

    private static ServerSocket startBroker(String name) throws IOException {
        ServerSocket devices = new ServerSocket(0, 0, InetAddress.getLoopbackAddress()) {
            @Override
            public java.net.Socket accept() throws IOException {
                java.net.Socket device = super.accept();
                device.setSendBufferSize(4096);
                return device;
            }
        };
        Thread.startVirtualThread(() -> {
            try {
                Broker.serve(db, name, devices);
            } catch (IOException _) {
                // The test stops a broker by closing its port.
            }
        });
        return devices;
    }

    /** Closing the reader closes the connection. */
    private static BufferedReader connect(ServerSocket broker, String line) throws IOException {
        var device = new java.net.Socket(broker.getInetAddress(), broker.getLocalPort());
        device.setSoTimeout((int) PATIENCE.toMillis());
        device.getOutputStream().write((line + "\n").getBytes(UTF_8));
        return new BufferedReader(new InputStreamReader(device.getInputStream(), UTF_8));
    }

    private static List<Socket> admitAll(RecipeBroker broker) {
        return IntStream.range(0, DEVICES)
                .mapToObj(number -> broker.admit("dev-" + number, "ada", KEY_HASH))
                .toList();
    }

    private static boolean eachTableHas(int rows) {
        return rowsOf("registry_clients") == rows && rowsOf("connections") == rows;
    }

    private static long rowsOf(String table) {
        return db.reads().scan(Scan.of(table)).rows().size();
    }

    private static void eventually(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }
}

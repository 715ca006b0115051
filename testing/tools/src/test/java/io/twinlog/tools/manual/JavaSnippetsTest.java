package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Committed;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.LeaseId;
import io.twinlog.tools.manual.RecipeBroker.Device;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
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
    void brokersSurviveAnEndedLeaseAndAResetAndLeaveNoRow() {
        try (Twinlog own = Twinlog.options(cluster.seatAddresses())
                        .timeout(PATIENCE)
                        .connect();
                RecipeBroker first = new RecipeBroker(own, "first");
                RecipeBroker second = new RecipeBroker(own, "second")) {
            db.put("users", with("name", "ada").and("keyHash", KEY_HASH).and("enabled", true));
            List<Device> losers = admitAll(first);

            LeaseId ended = first.presence().current().id();
            db.leases().endAsync(ended).join();
            eventually(() -> !first.presence().current().id().equals(ended) && eachTableHas(DEVICES));

            cluster.restart("n1", "n2");
            cluster.awaitReady();
            eventually(
                    () -> second.presence().current().epoch() > ended.granted().epoch() && eachTableHas(DEVICES));
            assertThat(losers).allMatch(device -> device.connected);

            List<Device> winners = admitAll(second);
            eventually(() -> losers.stream().noneMatch(device -> device.connected));
            losers.forEach(first::release);
            assertThat(eachTableHas(DEVICES)).isTrue();
            assertThat(winners).allMatch(device -> device.connected);
            assertThat(route("dev-7")).contains("second");

            winners.forEach(second::release);
            assertThat(eachTableHas(0)).isTrue();
        } finally {
            db.tables().drop("clients");
        }
    }

    private static Optional<String> route(String clientId) {
        Mirror routes = db.mirror("clients");
        Optional<String> broker = routes.get(clientId).map(row -> row.getString("broker"));
        routes.close();
        return broker;
    }

    private static List<Device> admitAll(RecipeBroker broker) {
        return IntStream.range(0, DEVICES)
                .mapToObj(number -> broker.admit("dev-" + number, "ada", KEY_HASH))
                .toList();
    }

    private static boolean eachTableHas(int rows) {
        return db.reads().list(Scan.of("clients")).count() == rows
                && db.reads().list(Scan.of("connections")).count() == rows;
    }

    private static void eventually(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }
}

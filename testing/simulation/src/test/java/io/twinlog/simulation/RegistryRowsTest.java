package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.TableChange;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Operation;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The tables name exactly the live connections, whatever happens to their rows. */
class RegistryRowsTest {
    private static final String CLIENTS = "registry_clients";

    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    private final Twinlog db = cluster.connect();
    private final List<Loss> losses = new ArrayList<>();

    @BeforeEach
    void createTables() {
        cluster.await(db.tables()
                .createAsync(diskTable("queues").key("connection", STRING).build()));
        cluster.await(db.tables()
                .createAsync(memoryTable("topics")
                        .key("connection", STRING)
                        .key("topic", INT64)
                        .build()));
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    @Test
    void aDeviceThatLeavesDuringAResetIsCleanedUp() {
        Registration device = admit(open("east", db));
        cluster.nodes().forEach(SimulatedNode::kill);
        device.release();
        cluster.nodes().forEach(SimulatedNode::start);

        assertThat(gone(device)).isTrue();
        assertThat(rows("queues")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void moreRowsThanOneTransactionMayDeleteAreCleanedUp(boolean released) {
        Registry east = open("east", db);
        Registration device = admit(east);
        Operation subscribe = east.prepare((steps, claim) -> {
            for (int topic = 0; topic < 1000; topic++) {
                steps.put(
                                "topics",
                                with("connection", claim.connection()).and("topic", sum(claim.arg(0), value(topic))))
                        .lease(claim.lease())
                        .quiet();
            }
        });
        for (int first = 0; first <= Limits.WRITES; first += 1000) {
            cluster.await(device.runAsync(subscribe, new Arguments().add(first)));
        }

        if (released) {
            device.release();
            assertThat(gone(device)).isTrue();
        }
        Registration next = admit(open("west", cluster.connect()));

        assertThat(gone(device)).isTrue();
        assertThat(rows("topics")).isEmpty();
        assertThat(connections("queues")).containsExactly(next.connection());
    }

    @Test
    void aReleaseFreesTheIdAtOnceAndCleansUpWhenTheSchemaAllows() {
        Registration device = admit(open("east", db));
        cluster.await(db.tables().changeAsync("topics", TableChange.NONE.rename("connection", "owner")));
        device.release();
        cluster.runFor(SECOND);
        assertThat(rows(CLIENTS)).isEmpty();

        cluster.await(db.tables().changeAsync("topics", TableChange.NONE.rename("owner", "connection")));
        assertThat(gone(device)).isTrue();
        assertThat(rows("queues")).isEmpty();
    }

    @Test
    void anAdmissionThatCommitsAfterItsDeadlineIsReleased() {
        open("first", db);
        Registry east = cluster.await(builder("east", db.withTimeout(Duration.ofMillis(200)))
                .cleanUp((_, _) -> {})
                .openAsync());
        admit(east).release();
        cluster.runFor(SECOND);
        cluster.nodes().forEach(node -> node.logDisk().hang(SECOND / 2, false));
        CompletableFuture<Admission> late = east.admitAsync("device", Arguments.none(), losses::add);
        cluster.runFor(5 * SECOND);

        assertThat(late.exceptionNow()).isInstanceOf(TwinlogException.UnknownOutcome.class);
        assertThat(rows("queues")).as("both admissions have committed").hasSize(2);
        assertThat(rows(CLIENTS)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anIdIsLiveOnceAfterItsRowOrTableWasRemoved(boolean wholeTable) {
        Registry west = open("west", cluster.connect());
        Registration first = admit(open("east", cluster.connect()));
        Steps delete = new Steps();
        delete.delete(CLIENTS, with("id", "device"));
        CompletableFuture<?> removal = wholeTable ? db.tables().dropAsync(CLIENTS) : db.runAsync(delete);
        cluster.await(removal);
        Registration second = admit(west);
        cluster.runFor(10 * SECOND);

        assertThat(first.isLive()).isFalse();
        assertThat(losses).containsExactly(Loss.DISPLACED);
        assertThat(connections(CLIENTS)).containsExactly(second.connection());
        assertThat(connections("queues")).containsExactly(second.connection());
    }

    @Test
    void soItIsAmongManyConnections() {
        Registry east = open("east", cluster.connect());
        for (int batch = 0; batch < 40; batch++) {
            cluster.await(CompletableFuture.allOf(IntStream.range(500 * batch, 500 * (batch + 1))
                    .mapToObj(i -> east.admitAsync("other-" + i, Arguments.none(), losses::add))
                    .toArray(CompletableFuture<?>[]::new)));
        }
        Registration first = admit(east);
        Steps delete = new Steps();
        delete.delete(CLIENTS, with("id", "device"));
        cluster.await(db.runAsync(delete));
        Registration second = admit(open("west", cluster.connect()));
        cluster.runFor(10 * SECOND);

        assertThat(first.isLive() && second.isLive())
                .as("whether both are live")
                .isFalse();
    }

    @Test
    void aLateAdmissionDisplacesOnlyItsBrokersEarlierArrivals() {
        Registry east = open("east", db);
        var arrivals = IntStream.rangeClosed(1, 3)
                .mapToObj(turn -> east.arrive().inTurn(turn))
                .toList();
        cluster.runFor(20 * SECOND);
        cluster.await(arrivals.get(0).admitAsync("device", Arguments.none(), losses::add));
        Admission last = cluster.await(arrivals.get(2).admitAsync("device", Arguments.none(), losses::add));
        var overtaken = arrivals.get(1).admitAsync("device", Arguments.none(), losses::add);
        cluster.runFor(SECOND);

        assertThat(overtaken.exceptionNow()).hasMessageContaining("was delayed");
        assertThat(connections(CLIENTS)).containsExactly(last.registration().connection());
    }

    @Test
    void aRowThatIsPutBackIsNoLargerThanItWas() {
        Registry east = open("east", db);
        cluster.await(east.admitAsync("earlier", Arguments.none(), losses::add))
                .registration()
                .release();
        admit(east);
        cluster.runFor(SECOND);
        int bytes = rows(CLIENTS).getFirst().stored().value().length;
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);

        assertThat(rows(CLIENTS).getFirst().stored().value()).hasSizeLessThanOrEqualTo(bytes);
    }

    private static Registry.Builder builder(String broker, Twinlog client) {
        return Registry.of(client, broker)
                .rows((steps, claim) -> steps.put("queues", with("connection", claim.connection())))
                .cleanUp((steps, connection) -> {
                    steps.delete("queues", with("connection", connection));
                    steps.deletePrefix("topics", with("connection", connection));
                });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theUsualTakeoverNeedsNoNotice(boolean atOneBroker) {
        Registry east = open("east", db);
        Registry winner = atOneBroker ? east : open("west", cluster.connect());
        admit(east);

        Registration latest = admit(winner);
        cluster.runFor(SECOND / 10);

        assertThat(losses).containsExactly(Loss.DISPLACED);
        assertThat(latest.isLive()).isTrue();
        assertThat(rows("registry_takeovers")).isEmpty();
    }

    @Test
    void aNoticeDisplacesOnlyTheConnectionThatItNamesExactly() {
        Registry east = open("east", db);
        List<Registration> devices = IntStream.range(0, 40)
                .mapToObj(device -> cluster.await(east.admitAsync("device" + device, Arguments.none(), losses::add))
                        .registration())
                .toList();
        List<String> ids = devices.stream().map(Registration::connection).toList();
        assertThat(ids).doesNotHaveDuplicates();
        Random random = new Random(1);
        String letters = "019avwzA:-+";
        for (int round = 0; round < 300; round++) {
            String id = ids.get(random.nextInt(ids.size()));
            int at = random.nextInt(id.length() + 1);
            String put = String.valueOf(letters.charAt(random.nextInt(letters.length())));
            String damaged = id.substring(0, at)
                    + put.repeat(List.of(0, 1, 1, 13).get(random.nextInt(4)))
                    + id.substring(Math.min(id.length(), at + random.nextInt(2)));
            if (!ids.contains(damaged)) {
                leaveNotice(damaged);
            }
        }
        cluster.runFor(SECOND);
        assertThat(losses).isEmpty();

        ids.forEach(this::leaveNotice);
        cluster.runFor(SECOND);
        assertThat(devices).noneMatch(Registration::isLive);
    }

    private void leaveNotice(String connection) {
        Steps steps = new Steps();
        steps.put(
                "registry_takeovers",
                with("broker", "east")
                        .and("slot", 0)
                        .and("connection", connection)
                        .and("isQuestion", false));
        cluster.await(db.runAsync(steps));
    }

    private Registry open(String broker, Twinlog client) {
        return cluster.await(builder(broker, client).openAsync());
    }

    private Registration admit(Registry broker) {
        return cluster.await(broker.admitAsync("device", Arguments.none(), losses::add))
                .registration();
    }

    private boolean gone(Registration device) {
        return cluster.await(device.gone().toCompletableFuture());
    }

    private List<Row> rows(String table) {
        return cluster.await(db.reads().scanAsync(Scan.of(table))).rows();
    }

    private List<String> connections(String table) {
        return rows(table).stream().map(row -> row.getString("connection")).toList();
    }
}

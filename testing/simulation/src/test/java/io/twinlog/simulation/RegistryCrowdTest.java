package io.twinlog.simulation;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Claim;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import io.twinlog.registry.Standing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many connections are put back at once. */
class RegistryCrowdTest {
    private static final int DEVICES = 1003;

    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    private final Twinlog db = cluster.connect();

    @BeforeEach
    void createTables() {
        for (String table : List.of("notes", "banned")) {
            cluster.await(db.tables()
                    .createAsync(memoryTable(table)
                            .key("id", STRING)
                            .column("text", STRING)
                            .build()));
        }
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    /** Its later step uses an earlier one's row, and the caller's second argument. */
    private static void note(Steps steps, Claim claim) {
        RowStep own = steps.get("registry_clients", with("id", claim.clientId()));
        steps.put("notes", with("id", claim.clientId()).and("text", concat(own.column("connection"), claim.arg(1))))
                .lease(claim.lease());
    }

    @Test
    void eachGetsItsOwnRowsBack() {
        List<Registration> all = admit(
                open("east", RegistryCrowdTest::note),
                device -> device % 7 == 0
                        ? Arguments.of("unused", "/" + device, "one too many")
                        : Arguments.of("unused", "/" + device));
        Map<String, String> before = column("notes", "text");

        reset();

        assertThat(column("notes", "text")).hasSize(DEVICES).isEqualTo(before);
        assertOwners(all);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theLaterOfTwoKeepsAContestedIdWhicheverIsBackFirst(boolean laterFirst) {
        List<Standing> earlier = standingsOfClosed("east", DEVICES);
        List<Standing> later = standingsOfClosed("west", DEVICES / 3);

        List<Registration> first = resume(open("first", (_, _) -> {}), laterFirst ? later : earlier);
        List<Registration> second = resume(open("second", (_, _) -> {}), laterFirst ? earlier : later);

        List<Registration> winners = laterFirst ? first : second;
        List<Registration> others = laterFirst ? second : first;
        assertThat(others.subList(0, later.size())).noneMatch(Registration::isLive);
        assertOwners(IntStream.range(0, DEVICES)
                .mapToObj(device -> (device < later.size() ? winners : others).get(device))
                .toList());
    }

    @Test
    void oneWhoseStepsFailTakesNoOtherWithIt() {
        BiConsumer<Steps, Claim> rows = (steps, claim) -> steps.when(
                steps.get("banned", with("id", claim.clientId())).found(), () -> steps.abort("it is banned"));
        List<Standing> standings = standingsOfClosed("east", DEVICES);
        Steps ban = new Steps();
        ban.put("banned", Columns.with("id", "device-0"));
        cluster.await(db.runAsync(ban));

        List<Registration> all = resume(open("west", rows), standings);

        assertThat(all.getFirst().isLive()).isFalse();
        assertOwners(all.subList(1, DEVICES));
    }

    private List<Standing> standingsOfClosed(String broker, int devices) {
        Registry registry = open(broker, (_, _) -> {});
        List<Standing> standings = admit(registry, _ -> Arguments.none()).stream()
                .limit(devices)
                .map(Registration::standing)
                .toList();
        cluster.await(registry.closeAsync());
        cluster.runFor(SECOND);
        return standings;
    }

    private List<Registration> resume(Registry registry, List<Standing> standings) {
        var resumed = standings.stream()
                .map(standing -> registry.resumeAsync(standing, Arguments.none(), _ -> {}))
                .toList();
        cluster.runFor(5 * SECOND);
        return resumed.stream().map(CompletableFuture::resultNow).toList();
    }

    private Registry open(String broker, BiConsumer<Steps, Claim> rows) {
        return cluster.await(Registry.of(cluster.connect(), broker).rows(rows).openAsync());
    }

    private List<Registration> admit(Registry registry, IntFunction<Arguments> arguments) {
        return IntStream.range(0, DEVICES)
                .mapToObj(device -> registry.admitAsync("device-" + device, arguments.apply(device), _ -> {}))
                .toList()
                .stream()
                .map(cluster::await)
                .map(Admission::registration)
                .toList();
    }

    private void reset() {
        cluster.nodes().forEach(SimulatedNode::kill);
        cluster.nodes().forEach(SimulatedNode::start);
        cluster.runFor(10 * SECOND);
    }

    private void assertOwners(List<Registration> owners) {
        assertThat(owners).allMatch(Registration::isLive);
        assertThat(column("registry_clients", "connection"))
                .isEqualTo(owners.stream().collect(Collectors.toMap(Registration::clientId, Registration::connection)));
    }

    private Map<String, String> column(String table, String column) {
        return cluster.await(db.reads().scanAsync(Scan.of(table).limit(2 * DEVICES))).rows().stream()
                .collect(Collectors.toMap(row -> row.getString("id"), row -> row.getString(column)));
    }
}

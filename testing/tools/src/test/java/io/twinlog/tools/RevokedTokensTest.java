package io.twinlog.tools;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static io.twinlog.tools.SimulatedCredentials.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.SecurityStatus;
import io.twinlog.server.security.Credential;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.security.Tokens;
import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.OldFolders;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.DiskStore;
import io.twinlog.simulation.world.Task;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.state.DiskKeys;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The server's reader of credentials on simulated nodes, which can be cut off and put back. A token is its credential's name. */
class RevokedTokensTest {
    private static final String TABLE = Credential.TABLE.name();

    private final Map<SimulatedNode, SimulatedCredentials> credentials = new HashMap<>();
    private SimulatedCluster cluster;
    private List<SimulatedNode> seats;
    private SimulatedNode replica;
    private Twinlog db;

    @BeforeEach
    void start() {
        startAt(FeatureLevel.HIGHEST);
    }

    private void startAt(int level) {
        cluster = SimulatedCluster.start(
                1, 3, node -> new NodeSettings(node.withHighestLevel(level), EngineSettings.DEFAULT));
        seats = List.copyOf(cluster.nodes());
        replica = cluster.addReplica();
        replica.start();
        cluster.nodes().forEach(this::followCredentials);
        db = cluster.connect();
        cluster.await(db.tables().createAsync(Credential.TABLE));
        add(List.of("leaked", "good"));
        cluster.runFor(5 * SECOND);
        assertThat(cluster.nodes()).allMatch(node -> takes(node, "leaked"));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a cut-off seat", "a paused seat", "a cut-off replica", "a paused replica"})
    void aNodeThatReturnsRefusesTheTokenBeforeItHasAnyLaterRow(String who) {
        SimulatedNode away = who.endsWith("replica") ? replica : follower();
        if (who.contains("paused")) {
            away.pause();
        } else {
            cluster.isolate(List.of(away));
        }
        cluster.runFor(2 * SECOND);
        Version revoked = delete("leaked");
        cluster.heal();
        away.resume();

        cluster.await(
                "it has the revocation",
                () -> away.node().engine().status().applied().compareTo(revoked) >= 0);
        assertThat(takes(away, "leaked")).isFalse();
        cluster.await("it takes other tokens again", () -> takes(away, "good"));
        assertThat(takes(away, "leaked")).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a cut-off seat", "a paused seat", "a paused lock manager", "a paused replica"})
    void onlyANodeThatIsCurrentRefusesATokenForGood(String who) {
        SimulatedNode away =
                who.endsWith("replica") ? replica : who.endsWith("seat") ? follower() : cluster.awaitLeader();
        SimulatedCredentials known = held(away);
        assertThat(cluster.world().runUntil(() -> !known.refusesForGood("wrong"), 3 * SECOND))
                .isFalse();
        if (who.contains("paused")) {
            away.pause();
        } else {
            cluster.isolate(List.of(away));
        }
        add(List.of("new"));
        cluster.runFor(CredentialReader.SPREAD_MILLIS * MILLISECOND);
        assertThat(known.refusesForGood("new")).isFalse();
        cluster.heal();
        away.resume();

        cluster.await("it decides", () -> known.takes("new") || known.refusesForGood("new"));
        assertThat(known.takes("new")).isTrue();
        cluster.await("it is sure again", () -> known.refusesForGood("wrong"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"revoked", "retired", "replaced after many others"})
    void aReplicaThatMissedNoLookRefusesTheTokenBeforeItHasAnyLaterRow(String how) {
        String oldToken = "leaked/" + Tokens.hash("leaked");
        List<String> others =
                IntStream.range(0, 300).mapToObj(number -> "other" + number).toList();
        add(others);
        if (how.equals("retired")) {
            put(oldToken, "leaked");
            put("leaked", "its successor");
        }
        cluster.runFor(SECOND);
        assertThat(takes(replica, "leaked")).isTrue();
        cluster.isolate(List.of(replica));
        Version revoked = switch (how) {
            case "revoked" -> delete("leaked");
            case "retired" -> delete(oldToken);
            default -> {
                add(others);
                yield put("leaked", "its successor");
            }
        };
        cluster.runFor(SECOND / 2);
        assertThat(replica.ready()).isTrue();
        cluster.heal();

        cluster.await(
                "it has the revocation",
                () -> replica.node().engine().status().applied().compareTo(revoked) >= 0);
        assertThat(takes(replica, "leaked")).as("it takes the revoked token").isFalse();
        add(List.of("leaked"));
        cluster.await("it takes a credential of that name again", () -> takes(replica, "leaked"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRevokedTokenThatAWrongDiskKeptEndsWithTheComparison(boolean tied) {
        String source = replica.node().cluster().replicaSource();
        SimulatedNode wrong = seats.stream()
                .filter(seat -> seat.seat().address().equals(source))
                .findFirst()
                .orElseThrow();
        int table = wrong.node().engine().stillMemory().schema().table(TABLE).id();
        Map.Entry<byte[], byte[]> leaked = wrong.tableDisk().rows().lowerEntry(DiskKeys.tableStart(table + 1));
        delete("leaked");
        cluster.runFor(30 * SECOND);
        wrong.tableDisk().tamper(leaked.getKey(), leaked.getValue());
        add(List.of("another"));
        cluster.await("both take the token again", () -> takes(wrong, "leaked") && takes(replica, "leaked"));
        if (tied) {
            cluster.nodesExcept(List.of(wrong, replica, cluster.awaitLeader()))
                    .getFirst()
                    .kill();
        }

        cluster.verify();
        cluster.runFor(10 * SECOND);
        assertThat(cluster.nodes()).noneMatch(node -> takes(node, "leaked"));
        assertThat(takes(replica, "good")).isEqualTo(!tied);
    }

    @Test
    void hundredsOfRevocationsCloseNoOtherConnectionsOnAReplica() {
        List<String> devices =
                IntStream.range(0, 600).mapToObj(number -> "device" + number).toList();
        add(devices);
        cluster.runFor(SECOND);
        Steps steps = new Steps();
        devices.forEach(name -> steps.delete(TABLE, with("name", name)));
        var _ = db.runAsync(steps);

        assertThat(cluster.world().runUntil(() -> !takes(replica, "good"), SECOND))
                .as("it refuses a token that has not changed")
                .isFalse();
        assertThat(devices).noneMatch(name -> takes(replica, name));
    }

    @ParameterizedTest
    @ValueSource(strings = {"one seat is killed", "the replica is killed", "all are killed", "all lose power"})
    void nodesTakeGoodTokensFromTheMomentThatTheyAreReadyAgain(String how) {
        List<SimulatedNode> restarted =
                how.startsWith("all") ? seats : List.of(how.contains("replica") ? replica : follower());
        restarted.forEach(how.endsWith("killed") ? SimulatedNode::kill : SimulatedNode::cutPower);
        restarted.forEach(SimulatedNode::start);
        restarted.forEach(this::followCredentials);

        boolean refused = cluster.world()
                .runUntil(
                        () -> restarted.stream().anyMatch(node -> !takes(node, "good") && saysReady(node)), 8 * SECOND);
        assertThat(refused).as("a ready node refuses the token").isFalse();
        assertThat(cluster.nodes()).allMatch(node -> saysReady(node) && takes(node, "good"));
    }

    @Test
    void aChangeClosesNoOtherConnectionsOnNodesThatKeepUp() {
        List<SimulatedNode> closed = new ArrayList<>();
        credentials.forEach((node, held) -> held.known.admit("good", () -> closed.add(node)));
        delete("leaked");
        cluster.runFor(SECOND);
        assertThat(cluster.nodes()).noneMatch(node -> takes(node, "leaked"));
        assertThat(closed).isEmpty();
    }

    @Test
    void aBarEndsThoughEachReadMeetsAChangeAndNoConfirmedRevocationIsUndone() {
        List<String> devices =
                IntStream.range(0, 200).mapToObj(number -> "device" + number).toList();
        add(devices);
        // With a second page, the first grows stale while the read goes on.
        add(IntStream.range(0, Limits.SCAN_ROWS)
                .mapToObj(number -> "later" + number)
                .toList());
        cluster.runFor(SECOND);
        SimulatedNode slow = follower();
        slow.tableDisk().setScanTime(SECOND);
        Map<String, Version> revoked = new HashMap<>();
        Consumer<BooleanSupplier> revokeUntil = done -> {
            do {
                assertThat(revoked).as("the changes so far").hasSizeLessThan(devices.size());
                String device = devices.get(revoked.size());
                revoked.put(device, delete(device));
            } while (!cluster.world().runUntil(done, 100 * MILLISECOND));
        };
        revokeUntil.accept(() -> !takes(slow, "good"));
        slow.tableDisk().setScanTime(200 * MILLISECOND);
        revokeUntil.accept(() -> takes(slow, "good"));

        CredentialReader reader = held(slow).reader;
        revoked.forEach((device, version) -> assertThat(reader.obey(device, version) && !takes(slow, device))
                .as("%s is refused", device)
                .isTrue());
    }

    @Test
    void aSeatWhoseEveryReadIsLateWithholdsOnlyWhatChanges() {
        for (int first = 0; first < 9 * Limits.SCAN_ROWS; first += Limits.SCAN_ROWS) {
            add(IntStream.range(first, first + Limits.SCAN_ROWS)
                    .mapToObj(number -> "device" + number)
                    .toList());
        }
        cluster.runFor(SECOND);
        SimulatedNode slow = follower();
        slow.tableDisk().setScanTime(400 * MILLISECOND);
        for (int number = 0; number < 12; number++) {
            cluster.runFor(2 * SECOND);
            delete("device" + number);
            cluster.runFor(100 * MILLISECOND);
            if (number >= 8) {
                assertThat(takes(slow, "good")).isTrue();
                assertThat(takes(slow, "device" + number)).isFalse();
            }
        }
        assertThat(IntStream.range(0, 12)).noneMatch(number -> takes(slow, "device" + number));

        cluster.await(db.tables().dropAsync(TABLE));
        cluster.runFor(4 * SECOND);
        assertThat(takes(slow, "good")).isFalse();
    }

    @Test
    void aReplicaThatIsCutOffServesOnAndStaysRecordedOverAReset() {
        cluster.isolate(List.of(replica));
        seats.forEach(SimulatedNode::cutPower);
        seats.forEach(SimulatedNode::start);
        cluster.runFor(60 * SECOND);
        Version revoked = delete("leaked");

        assertThat(holders()).contains(replica.name());
        assertThat(held(replica).reader.obey("leaked", revoked)).isTrue();
        assertThat(takes(replica, "leaked")).isFalse();
        assertThat(takes(replica, "good")).isTrue();
    }

    @Test
    void nodesThatNeverHearOfARevocationEndEveryTokenInTime() {
        List<SimulatedNode> away = List.of(follower(), replica);
        cluster.isolate(away);
        var _ = delete("leaked");

        cluster.runFor(CredentialReader.LONGEST_OUT_OF_TOUCH.toNanos() - 30 * SECOND);
        assertThat(away).allMatch(node -> takes(node, "good"));
        cluster.runFor(60 * SECOND);
        assertThat(away).noneMatch(node -> takes(node, "leaked") || held(node).refusesForGood("good"));
        assertThat(seats).filteredOn(seat -> !away.contains(seat)).allMatch(seat -> takes(seat, "good"));
        assertThat(away)
                .allSatisfy(node -> assertThatThrownBy(() -> held(node).known.admit("good", () -> {}))
                        .hasMessageContainingAll("out of touch for 10 minutes", "root token"));

        cluster.heal();
        cluster.await("they take other tokens again", () -> away.stream().allMatch(node -> takes(node, "good")));
        assertThat(away).noneMatch(node -> takes(node, "leaked"));
    }

    @Test
    void aNewReplicaTakesNoTokenUntilItIsRecordedButAKnownOneNeedsNoFlush() {
        seats.forEach(seat -> seat.logDisk().hang(5 * SECOND, false));
        SimulatedNode fresh = cluster.addReplica();
        replica.kill();
        for (SimulatedNode node : List.of(fresh, replica)) {
            node.start();
            followCredentials(node);
        }
        assertThat(cluster.world().runUntil(() -> takes(fresh, "good"), 4 * SECOND))
                .isFalse();
        assertThat(takes(replica, "good")).isTrue();

        cluster.await("it takes tokens", () -> takes(fresh, "good"));
        assertThat(holders()).contains(fresh.name());
    }

    @Test
    void aReplicaThatLeavesAndASeatThatIsRemovedTakeNoTokenAndAreStruckOff() {
        SimulatedNode removed = follower();
        assertThat(holders()).contains(removed.name(), replica.name());
        List<SimulatedNode> staying = cluster.nodesExcept(List.of(replica, removed));
        cluster.await(cluster.changeSeats(cluster.awaitLeader(), staying));
        replica.life().task().deliver(held(replica).reader::leave);
        cluster.runFor(3 * SECOND);

        assertThat(List.of(removed, replica)).noneMatch(node -> takes(node, "good"));
        assertThat(holders())
                .isEqualTo(staying.stream().map(SimulatedNode::name).toList());
    }

    @Test
    void aLiveNodeThatWasForgottenIsRecordedAgain() {
        cluster.await(db.tables().dropAsync(CredentialHolders.TABLE.name()));
        assertThat(cluster.world().runUntil(() -> !takes(replica, "good"), 12 * SECOND))
                .isFalse();
        assertThat(holders()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 255})
    void aNodeIsRecordedThoughTheSchemaIsFull(int mostColumns) {
        cluster.close();
        cluster = SimulatedCluster.start(1, 1);
        db = cluster.connect();
        for (int made = 0, columns = mostColumns; columns >= 0; made++) {
            TableBuilder table = TableBuilder.diskTable("t" + made).key("id", ColumnType.STRING);
            for (int column = 0; column < columns; column++) {
                table.column("c".repeat(columns > 1 ? 120 : 1) + column, ColumnType.STRING);
            }
            if (cluster.await(db.tables().createAsync(table.build()).handle((_, error) -> error != null))) {
                columns = columns == 0 ? -1 : columns / 2;
            }
        }
        SimulatedNode node = cluster.awaitLeader();
        followCredentials(node);
        cluster.runFor(5 * SECOND);
        assertThat(saysReady(node)).isTrue();
    }

    private List<String> holders() {
        return cluster.await(db.reads().scanAsync(Scan.of(CredentialHolders.TABLE.name()))).rows().stream()
                .map(row -> row.getString("name"))
                .toList();
    }

    @Test
    void foldersThatArePutBackReviveNoTokenUnconfirmed() {
        List<Runnable> snapshots = seats.stream().map(OldCopies::take).toList();
        delete("leaked");
        cluster.runFor(SECOND);
        seats.forEach(SimulatedNode::kill);
        snapshots.forEach(Runnable::run);
        seats.getLast().tableDisk().setSlowness(SECOND / 2);
        for (SimulatedNode seat : seats) {
            OldCopies.flag(seat, true);
            seat.start();
            followCredentials(seat);
        }

        boolean revived = cluster.world()
                .runUntil(() -> cluster.nodes().stream().anyMatch(node -> takes(node, "leaked")), 20 * SECOND);
        assertThat(revived).isFalse();
        delete("leaked");
        delete("/era-" + cluster.awaitLeader().node().cluster().status().epoch());
        cluster.await("tokens work again", () -> cluster.nodes().stream().allMatch(node -> takes(node, "good")));
    }

    @Test
    void foldersThatArePutBackAtTheOldLevelReviveNoToken() {
        cluster.close();
        startAt(FeatureLevel.LOWEST_LIVE);
        revokeAndBootFromSnapshots(seat -> {
            OldFolders.age(seat);
            OldCopies.startRestored(seat);
        });
    }

    private void revokeAndBootFromSnapshots(Consumer<SimulatedNode> start) {
        List<Runnable> snapshots = seats.stream().map(OldCopies::take).toList();
        delete("leaked");
        seats.forEach(SimulatedNode::cutPower);
        snapshots.forEach(Runnable::run);
        seats.forEach(start.andThen(this::followCredentials));
        cluster.awaitReady(seats);
        cluster.runFor(SECOND);

        assertThat(seats).as("the token after the snapshots").noneMatch(node -> takes(node, "leaked"));
    }

    @Test
    void aRecoveredFolderRevivesNoTokenUnconfirmed() {
        recoverFrom(follower(), new WriteBatch());
    }

    @Test
    void norDoesOneThatHasLostItsLog() {
        recoverFrom(follower(), new WriteBatch().deleteRange(new byte[] {0}, new byte[] {(byte) 0xFF}));
    }

    private void recoverFrom(SimulatedNode survivor, WriteBatch lossOfLog) {
        survivor.kill();
        delete("leaked");
        cluster.nodes().forEach(SimulatedNode::kill);
        Task tool = survivor.host().spawn();
        DiskStore log = new DiskStore(cluster.world(), tool, survivor.logDisk());
        log.write(lossOfLog, true, () -> log.write(RestoreMark.batch(FeatureLevel.LOWEST), true, tool::kill));
        cluster.runFor(SECOND);
        survivor.setSettings(new NodeSettings(
                ClusterSettings.defaults(survivor.name(), List.of(survivor.seat())),
                survivor.settings().engine()));
        survivor.start();
        followCredentials(survivor);
        cluster.awaitReady(List.of(survivor));
        cluster.runFor(SECOND);

        assertThatThrownBy(() -> held(survivor).known.admit("leaked", () -> {}))
                .hasMessageContaining("credentials confirm");
    }

    @Test
    void aNodeTakesTokensOnceItGetsASeat() {
        SimulatedNode joiner = cluster.addJoiner(seats);
        joiner.start();
        followCredentials(joiner);
        cluster.runFor(5 * SECOND);
        List<SimulatedNode> grown = cluster.nodesExcept(List.of(replica));
        var change = cluster.changeSeats(cluster.awaitLeader(), grown);
        boolean refused = cluster.world().runUntil(() -> !takes(joiner, "good") && saysReady(joiner), 2 * SECOND);
        assertThat(refused).as("a ready node refuses the token").isFalse();
        assertThat(cluster.await(change).done()).isTrue();
        assertThat(takes(joiner, "good")).isTrue();
    }

    private SimulatedNode follower() {
        return seats.stream()
                .filter(seat -> seat != cluster.awaitLeader())
                .findFirst()
                .orElseThrow();
    }

    private void add(List<String> names) {
        Steps steps = new Steps();
        for (String name : names) {
            steps.put(TABLE, row(name, name));
        }
        cluster.await(db.runAsync(steps));
    }

    private Version put(String name, String token) {
        Steps steps = new Steps();
        steps.put(TABLE, row(name, token));
        return cluster.await(db.runAsync(steps)).version();
    }

    private Version delete(String name) {
        Steps steps = new Steps();
        steps.delete(TABLE, with("name", name));
        return cluster.await(db.runAsync(steps)).version();
    }

    private boolean saysReady(SimulatedNode node) {
        return NodeStatus.of(node.node(), new SecurityStatus(null, false, "", Map.of()), held(node).reader, null)
                .ready();
    }

    private boolean takes(SimulatedNode node, String token) {
        return held(node).takes(token);
    }

    private SimulatedCredentials held(SimulatedNode node) {
        return Objects.requireNonNull(credentials.get(node));
    }

    private void followCredentials(SimulatedNode node) {
        credentials.put(node, new SimulatedCredentials(cluster.world(), node.life()));
    }
}

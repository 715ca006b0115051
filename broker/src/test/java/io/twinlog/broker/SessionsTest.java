package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device's session among brokers with separate stores, against a real node. Each test has tables of its own. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionsTest {
    /** As a lease's time, it makes a test fail that waits for a handover in vain. */
    private static final Duration AGES = Duration.ofMinutes(10);

    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] KEY = "key".getBytes(UTF_8);

    private static LocalCluster cluster;
    private static Twinlog db;
    private static int tests;

    /** A broker, with the stamp of the one session that it can store. */
    private final class Store {
        final Broker broker;
        String stamp;
        Fate lastFate;
        List<String> sharing = List.of();

        Store(String name) {
            this(name, AGES);
        }

        Store(String name, Duration ttl) {
            this(name, ttl, PATIENCE);
        }

        Store(String name, Duration ttl, Duration timeout) {
            broker = Broker.of(
                            name,
                            cluster.seatAddresses(),
                            seats -> Twinlog.options(seats).timeout(timeout))
                    .tables(tables)
                    .ttl(ttl)
                    .open();
            brokers.add(broker);
            await(() -> broker.ready().handle((ready, error) -> error == null).join());
        }

        /** Completes when the device could have its CONNACK. */
        CompletableFuture<Connection> connect(String user, boolean cleanStart) {
            return takeId(user, cleanStart, !cleanStart).thenCompose(device -> record(device, cleanStart));
        }

        CompletableFuture<Connection> takeId(String user, boolean cleanStart, boolean keepsSession) {
            Connection device =
                    broker.connect(new Request("pump", user, KEY, null, true, cleanStart, keepsSession), why -> {});
            return orRelease(device, device.checked().thenCompose(checked -> device.takeId()));
        }

        CompletableFuture<Connection> record(Connection device, boolean cleanStart) {
            return orRelease(device, CompletableFuture.completedFuture(device).thenCompose(now -> {
                SessionClaim.Verdict verdict = device.session().judge(stamp, sharing);
                lastFate = verdict.fate();
                stamp = cleanStart ? verdict.newStamp() : Objects.requireNonNullElse(verdict.newStamp(), stamp);
                return device.session().record(sharing);
            }));
        }

        private static CompletableFuture<Connection> orRelease(Connection device, CompletableFuture<?> step) {
            return step.thenApply(done -> device)
                    .exceptionallyCompose(
                            error -> device.release().thenCompose(gone -> CompletableFuture.failedFuture(error)));
        }

        Fate visit(String user) {
            connect(user, false).join().release().join();
            return lastFate;
        }

        boolean admits(String user) {
            return connect(user, false)
                    .thenCompose(Connection::release)
                    .handle((gone, error) -> error == null)
                    .join();
        }

        /** It has a session from before it had Twinlog. */
        Store joinWithAnOldSession() throws InterruptedException {
            stamp = broker.sessionAudit().stampsFor(List.of("pump")).get("pump");
            return list();
        }

        Store list() throws InterruptedException {
            broker.sessionAudit().run(stamp == null ? Set.of() : Set.of("pump"), id -> stamp != null, id -> stamp);
            return this;
        }
    }

    private final List<Broker> brokers = new ArrayList<>();
    private final String tables = "test" + ++tests;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        db = cluster.client().timeout(PATIENCE).connect();
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @BeforeEach
    void makeTables() {
        BrokerTables.create(db, tables).join();
        String hash = PasswordHash.of(KEY, 1).text();
        for (String user : List.of("ada", "bob")) {
            db.put(tables + "_users", with("name", user).and("keyHash", hash).and("enabled", true));
        }
    }

    @AfterEach
    void closeBrokers() {
        brokers.forEach(Broker::close);
    }

    @Test
    void aDeviceThatReturnsFromAnotherBrokerResumesNoOutdatedSession() throws Exception {
        Store east = new Store("east");
        Store west = new Store("west");
        BlockingQueue<String> moved = new LinkedBlockingQueue<>();
        east.broker.sessionAudit().followMoves(List.of(), moved::add);
        east.visit("ada");
        assertThat(east.visit("ada")).isEqualTo(Fate.CURRENT);

        west.visit("ada");
        east.list();

        assertThat(moved.take()).isEqualTo("pump");
        assertThat(east.broker
                        .sessionAudit()
                        .fateOf("pump", east.stamp, List.of())
                        .join())
                .isEqualTo(Fate.OUTDATED);
        assertThat(List.of(east.visit("ada"), east.visit("ada"), west.visit("ada")))
                .containsExactly(Fate.OUTDATED, Fate.CURRENT, Fate.OUTDATED);
    }

    @Test
    void aBrokerWithoutStampsIsToldSoUntilItHasDiscardedTheSession() {
        Broker east = new Store("east").broker;
        Request request = new Request("pump", "ada", KEY, null, true, false, true);
        east.admit(request, why -> {}).join().release().join();
        new Store("west").visit("ada");

        List<Boolean> isOutdated = new ArrayList<>();
        for (boolean discards : List.of(false, true, false)) {
            Connection back = east.admit(request, why -> {}).join();
            isOutdated.add(back.hasOutdatedSession());
            back.confirmDiscarded(discards ? List.of("east") : List.of()).join();
            back.release().join();
        }

        assertThat(isOutdated).containsExactly(true, true, false);
    }

    @Test
    void receiptsFollowTheDeviceUntilItReleasesThem() {
        List<Store> stores = List.of(new Store("east"), new Store("west"), new Store("north"));
        Connection first = stores.get(0).connect("ada", false).join();
        first.receipts().accepted(7, 70);
        first.receipts().accepted(8, 80);
        first.release().join();

        Connection second = stores.get(1).connect("ada", false).join();
        second.receipts().released(8);
        second.release().join();
        Connection third = stores.get(2).connect("ada", false).join();

        assertThat(third.receipts().text()).isEqualTo("7:00000046");
        third.receipts().released(7);
        third.release().join();
        assertThat(stores.get(0).connect("ada", false).join().receipts().text()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"east", "west"})
    void aBrokerThatDiesLeavesNoneOfThoseThatItInherited(String next) {
        Store east = new Store("east", Duration.ofSeconds(3));
        Store dying = next.equals("east") ? east : new Store(next, Duration.ofSeconds(3));
        leaveAReceiptOn(east);
        dying.connect("ada", false).join().receipts().released(7);

        dying.broker.abandon();

        assertThat(new Store("north").connect("ada", false).join().receipts().text())
                .isEmpty();
    }

    @Test
    void norDoesOneThatKeepsNoReceiptsOrABackup() {
        Store east = new Store("east");
        leaveAReceiptOn(east);
        east.broker
                .admit(new Request("pump", "ada", KEY, null, true, false, true), why -> {})
                .thenCompose(Connection::release)
                .join();
        assertThat(receiptsOnReturnTo(east)).isEmpty();

        leaveAReceiptOn(east);
        Moment beforeARestore = new Moment(db.clusterId() + 1, Version.ZERO);
        update("_sessions", with("client", "pump").and("receiptsAt", beforeARestore.toString()));
        assertThat(receiptsOnReturnTo(east)).isEmpty();
    }

    @Test
    void norOneThatClosesAfterItsBrokerHasLostItsLease() {
        Connection straggler = new Store("east").connect("ada", false).join();
        Store west = new Store("west");
        CompletableFuture<Connection> moving = west.connect("ada", false);
        await(() -> questionsTo("east") == 1);
        // As when its lease has run out.
        db.delete(tables + "_handovers", with("broker", "east").and("asker", ""));
        moving.join().release().join();

        straggler.receipts().accepted(7, 70);
        straggler.release().join();

        assertThat(receiptsOnReturnTo(west)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aDeviceIsRefusedWhileALiveBrokerHasYetToLeaveThem(boolean moves) {
        Store east = new Store("east", moves ? AGES : Duration.ofSeconds(3));
        Store next = moves ? new Store("west", Duration.ofSeconds(3)) : east;
        Connection straggler = east.connect("ada", false).join();

        assertThatThrownBy(() -> receiptsOnReturnTo(next)).hasMessageContaining("east has yet to say");

        straggler.receipts().accepted(7, 70);
        straggler.release().join();
        assertThat(receiptsOnReturnTo(next)).isEqualTo("7:00000046");
    }

    @Test
    void aTakeoverWithinAStoreInheritsThemToo() {
        Store east = new Store("east");
        Store twin = twinOf(east, AGES);
        Connection displaced = east.connect("ada", false).join();
        CompletableFuture<Connection> moving = twin.connect("ada", false);
        await(() -> moving.isDone() || questionsTo("east") == 1);

        displaced.receipts().accepted(7, 70);
        displaced.release().join();

        assertThat(moving.join().receipts().text()).isEqualTo("7:00000046");
    }

    @Test
    void butNotThoseOfABrokerThatWasAwayForIt() {
        Store east = new Store("east");
        Store twin = twinOf(east, Duration.ofSeconds(3));
        twin.visit("ada");
        east.stamp = twin.stamp;
        Connection paused = east.connect("ada", false).join();
        // As when its lease has run out.
        db.delete(Devices.tableOf(tables), with("id", "pump"));
        db.delete(tables + "_handovers", with("broker", "east").and("asker", ""));
        twin.visit("ada");

        paused.receipts().accepted(7, 70);
        paused.release().join();

        assertThat(receiptsOnReturnTo(twin)).as("the late receipts").isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCleanStartKeepsOutThoseOfTheConnectionThatItDisplaced(boolean keepsSession) {
        Store east = new Store("east");
        Connection displaced = east.connect("ada", false).join();
        Connection clean =
                east.record(east.takeId("ada", true, keepsSession).join(), true).join();

        displaced.receipts().accepted(7, 70);
        displaced.release().join();
        clean.release().join();

        assertThat(receiptsOnReturnTo(east)).isEmpty();
    }

    @Test
    void aTakeoverOnOneBrokerInheritsThoseThatWereLeftSinceItsAdmission() {
        Store east = new Store("east");
        Connection displaced = east.connect("ada", false).join();
        Connection next = east.takeId("ada", false, true).join();
        displaced.receipts().accepted(7, 70);
        displaced.release().join();

        assertThat(east.record(next, false).join().receipts().text()).isEqualTo("7:00000046");
        next.receipts().released(7);
        next.release().join();
        assertThat(receiptsOnReturnTo(east)).isEmpty();
    }

    private Store twinOf(Store first, Duration ttl) {
        Store twin = new Store("twin", ttl);
        twin.sharing = List.of(first.broker.name());
        first.sharing = List.of("twin");
        return twin;
    }

    private static void leaveAReceiptOn(Store store) {
        Connection device = store.connect("ada", false).join();
        device.receipts().accepted(7, 70);
        device.release().join();
    }

    private static String receiptsOnReturnTo(Store store) {
        Connection device = store.connect("ada", false).join();
        device.release().join();
        return device.receipts().text();
    }

    @Test
    void aTakeoverWaitsForWhatTheDisplacedConnectionStillAccepts() {
        Connection displaced = new Store("east").connect("ada", false).join();
        CompletableFuture<Connection> moving = new Store("west").connect("ada", false);
        await(() -> questionsTo("east") == 1);
        CompletableFuture<Connection> movingOn = new Store("north").connect("ada", false);
        await(() -> questionsTo("east") == 2);

        displaced.receipts().accepted(7, 70);
        displaced.release().join();
        assertThat(moving).as("the connection that was displaced as it waited").failsWithin(PATIENCE);

        assertThat(movingOn.join().receipts().isRepeat(7, true, 70)).isTrue();
        assertThat(questionsTo("east") + questionsTo("west")).isZero();
    }

    @Test
    void andForOneThatAnotherAgentHasResumed() {
        Store before = new Store("east");
        Resumption ticket = before.connect("ada", false).join().resumption();
        before.broker.abandon();
        Connection resumed = new Store("east").broker.resume(ticket, why -> {}).join();
        CompletableFuture<Connection> moving = new Store("west").connect("ada", false);
        await(() -> questionsTo("east") == 1);

        resumed.receipts().accepted(7, 70);
        resumed.release().join();

        assertThat(moving.join().receipts().isRepeat(7, true, 70)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andAfterAResetForABrokerThatIsNotBackYet(boolean isWestNew) {
        Store before = new Store("east");
        Store early = isWestNew ? null : new Store("west");
        before.connect("ada", false).join();
        before.broker.abandon();
        cluster.kill("n1");
        cluster.start("n1");
        cluster.awaitReady("n1");
        Store west = isWestNew ? new Store("west") : early;
        await(() -> db.get(tables + "_handovers", with("broker", "west").and("asker", ""))
                .isPresent());

        CompletableFuture<Connection> moving = west.connect("ada", false);

        await(() -> moving.isDone() || questionsTo("east") == 1);
        assertThat(moving).isNotDone();
        new Store("east");
        assertThat(moving).succeedsWithin(PATIENCE);
    }

    @Test
    void receiptsOutlastAnOutageInWhichTheirConnectionCloses() {
        Store east = new Store("east", AGES, Duration.ofSeconds(2));
        List<Connection> admitted = new ArrayList<>();
        await(() -> east.connect("ada", false)
                .thenApply(admitted::add)
                .exceptionally(late -> false)
                .join());
        Connection first = admitted.get(0);
        first.receipts().accepted(7, 70);

        cluster.kill("n1");
        CompletableFuture<?> hasGivenUpOnce = first.session().leave();
        hasGivenUpOnce.join();
        cluster.start("n1");
        cluster.awaitReady("n1");

        await(() -> "7:00000046"
                .equals(Rows.text(
                        db.get(tables + "_sessions", with("client", "pump")).orElseThrow(), "receipts")));
    }

    @Test
    void butNotForABrokerThatIsDead() {
        Store dead = new Store("east", Duration.ofSeconds(1));
        dead.connect("ada", false).join();
        dead.broker.abandon();

        assertThat(new Store("west").connect("ada", false)).succeedsWithin(PATIENCE);
    }

    @Test
    void aSessionFromBeforeTwinlogGoesOnlyToWhomTheOperatorNames() throws Exception {
        Store east = new Store("east").joinWithAnOldSession();
        Store west = new Store("west");
        for (Store store : List.of(east, west)) {
            for (boolean cleanStart : List.of(false, true)) {
                assertThatThrownBy(store.connect("bob", cleanStart)::join)
                        .hasCauseInstanceOf(Denied.class)
                        .hasMessageContaining("twinlog sessions assign");
            }
        }

        new Heirs(db, tables).assign("", Heir.FIRST_USER);
        new Heirs(db, tables).assign("pu", Heir.user("ada"));
        new Heirs(db, tables).assign("pull", Heir.user("bob"));
        await(() -> east.admits("ada"));

        assertThat(east.lastFate).isEqualTo(Fate.CURRENT);
        new Heirs(db, tables).assign("pu", Heir.FIRST_USER);
        assertThat(new Store("north").admits("bob")).isFalse();
    }

    @Test
    void aSessionThatEndedBeforeARestoreStaysEndedThoughItHadNoStamp() {
        Store east = new Store("east");
        east.stamp = "";
        east.broker.sessionAudit().list(List.of("pump"), true);
        new Heirs(db, tables).assign("", Heir.FIRST_USER);
        new Store("west").connect("ada", true).join().release().join();

        asIfRestored("_sessions", "client", "pump", "cluster");

        await(() -> east.admits("ada"));
        assertThat(east.lastFate).isEqualTo(Fate.ENDED);
    }

    @Test
    void aBrokerWithoutStampsSetsAsideWhatARestoredCleanStartMayNotHaveEnded() {
        Broker east = new Store("east").broker;
        Request request = new Request("pump", "ada", KEY, null, true, false, true);
        east.admit(request, why -> {}).join().release().join();
        new Store("west").connect("ada", true).join().release().join();
        Connection ended = east.admit(request, why -> {}).join();
        assertThat(List.of(ended.hasStaleSession(), ended.hasOutdatedSession())).containsExactly(true, false);

        SessionStamp beforeARestore = SessionStamp.of(new Moment(db.clusterId() + 1, Version.ZERO), "ada");
        update("_sessions", with("client", "pump").and("endedAt", beforeARestore.toString()));

        Connection inDoubt = east.admit(request, why -> {}).join();
        assertThat(List.of(inDoubt.hasStaleSession(), inDoubt.hasOutdatedSession()))
                .containsExactly(true, true);
    }

    @Test
    void aLaterSessionThatBeganWithoutTwinlogOutlivesTheEndOfItsPredecessor() throws Exception {
        new Heirs(db, tables).assign("", Heir.FIRST_USER);
        Store east = new Store("east").joinWithAnOldSession();
        new Store("west").connect("ada", true).join().release().join();

        east.joinWithAnOldSession();

        assertThat(east.visit("ada")).isEqualTo(Fate.CURRENT);
    }

    @Test
    void afterARestoreNoStrangerTakesTheIdOfASessionThatIsNotListedYet() throws Exception {
        Store east = new Store("east");
        east.visit("ada");
        db.delete(tables + "_sessions", with("client", "pump"));
        asIfRestored("_stores", "broker", "east", "listedIn");
        Store west = new Store("west");

        assertThatThrownBy(west.connect("bob", false)::join).hasMessageContaining("list their sessions: east");

        east.list();
        assertThatThrownBy(west.connect("bob", false)::join).hasCauseInstanceOf(Denied.class);
        assertThat(east.visit("ada")).isEqualTo(Fate.CURRENT);
    }

    @Test
    void norDoesAFormerOwnerGetItsIdBackFromALaterOne() throws Exception {
        Store east = new Store("east");
        Store west = new Store("west");
        east.list();
        west.visit("ada");
        // The backup lacks the end of that session, and the one that bob has stored since.
        long backedUp = db.clusterId() + 1;
        update("_sessions", with("client", "pump").and("begunAt", new Moment(backedUp, new Version(1, 1)).toString()));
        east.stamp =
                SessionStamp.of(new Moment(backedUp, new Version(1, 2)), "bob").toString();
        asIfRestored("_stores", "broker", "east", "listedIn");
        Store north = new Store("north");

        assertThatThrownBy(north.connect("ada", false)::join).hasMessageContaining("list their sessions: east");

        east.broker.sessionAudit().findWith(id -> CompletableFuture.completedFuture(Optional.ofNullable(east.stamp)));
        assertThatThrownBy(north.connect("ada", false)::join).hasMessageContaining(Sessions.OF_ANOTHER_USER);
        north.connect("bob", false).join();
    }

    @Test
    void aBrokerThatIsAwaitedIsAskedAboutEachIdThatHasNoKnownOwner() {
        Store east = new Store("east");
        east.broker.sessionAudit().list(List.of(), false);
        Runnable stopFinding = east.broker
                .sessionAudit()
                .findWith(id -> CompletableFuture.completedFuture(Optional.ofNullable(east.stamp)));
        Store west = new Store("west");

        west.connect("bob", true).join().release().join();
        assertThat(db.get(tables + "_sessions", with("client", "pump"))).isEmpty();

        east.stamp = SessionStamp.of(Moment.BEFORE_ALL, "ada").toString();
        assertThatThrownBy(west.connect("bob", true)::join).hasMessageContaining(Sessions.OF_ANOTHER_USER);

        db.delete(tables + "_sessions", with("client", "pump"));
        stopFinding.run();
        assertThatThrownBy(west.connect("bob", true)::join).hasMessageContaining("twinlog sessions stop-waiting");
    }

    @Test
    void anOperatorEndsTheWaitForAllBrokersAndTheirSessionsKeepTheirOwners() throws Exception {
        new Store("east").visit("ada");
        new Store("north").list();
        List.of("east", "north").forEach(broker -> asIfRestored("_stores", "broker", broker, "listedIn"));

        assertThat(new SessionStores(db, tables).stopWaiting()).containsExactly("east", "north");

        Store west = new Store("west");
        assertThat(west.broker.admit(new Request("new", "bob", KEY, null, true, true, false), why -> {}))
                .succeedsWithin(PATIENCE);
        assertThatThrownBy(west.connect("bob", false)::join).hasMessageContaining(Sessions.OF_ANOTHER_USER);
    }

    @Test
    void aBrokerIsAwaitedUntilItsFirstListAndNotAgainAtEachStart() {
        Store east = new Store("east");
        SessionAudit audit = east.broker.sessionAudit();
        east.visit("ada");
        List<Boolean> isListed = new ArrayList<>();

        for (boolean isComplete : List.of(false, true, false)) {
            audit.list(List.of(), isComplete);
            isListed.add(new SessionStores(db, tables).listAsync().join().get("east"));
        }

        assertThat(isListed).containsExactly(false, true, true);
    }

    @Test
    void devicesMoveAgainAfterTheirTablesWereDropped() {
        Store east = new Store("east");
        Store west = new Store("west");
        east.visit("ada");

        List.of("_handovers", "_stores").forEach(table -> db.tables().drop(tables + table));

        await(() -> west.admits("ada"));
    }

    @Test
    void oneListDoesForAllTheBrokersOfAStore() throws Exception {
        new Store("gone").list();
        new Store("unrelated").list();
        List.of("gone", "unrelated").forEach(broker -> asIfRestored("_stores", "broker", broker, "listedIn"));

        new Store("east")
                .broker
                .sessionAudit()
                .listAsync(List.of(), true, id -> null, List.of("gone", "new"))
                .join();

        assertThat(new SessionStores(db, tables).listAsync().join())
                .isEqualTo(Map.of("east", true, "gone", true, "unrelated", false));
    }

    @Test
    void anOperatorFreesTheIdsOfABrokerThatIsGone() throws Exception {
        new Store("east").list().visit("ada");
        asIfRestored("_stores", "broker", "east", "listedIn");
        Store west = new Store("west");
        SessionStores stores = new SessionStores(db, tables);
        assertThat(west.admits("bob")).isFalse();

        assertThat(stores.forget("east")).hasValue(1);

        await(() -> west.admits("bob"));
        assertThat(stores.forget("east")).isEmpty();
    }

    @Test
    void aForgottenBrokerWithoutStampsGivesNobodyTheSessionThatItStillHas() {
        Broker east = new Store("east").broker;
        east.admit(lasting("ada"), why -> {}).join().release().join();

        assertThat(new SessionStores(db, tables).forget("east")).hasValue(1);

        assertThat(east.admit(lasting("bob"), why -> {}).join().hasStaleSession())
                .isTrue();
    }

    @Test
    @KnownBug(
            journal = "an-unlisted-session-loses-its-id-once-the-wait-is-ended",
            failsWith = "whether a stranger gets it")
    void aSessionThatIsNotOnRecordKeepsItsIdOnceTheWaitIsEnded() {
        new Store("east").visit("ada");
        db.delete(tables + "_sessions", with("client", "pump"));
        asIfRestored("_stores", "broker", "east", "listedIn");
        new SessionStores(db, tables).stopWaiting();

        assertThat(new Store("west").admits("bob"))
                .as("whether a stranger gets it")
                .isFalse();
    }

    @Test
    void aSessionThatRelease06HadEndedIsNotResumedAfterARestore() {
        Broker east = new Store("east").broker;
        db.put(
                tables + "_sessions",
                with("client", "pump")
                        .and("current", "")
                        .and("stale", "east")
                        .and("user", "ada")
                        .and("cluster", db.clusterId() + 1));

        Connection back = east.admit(lasting("ada"), why -> {}).join();

        assertThat(!back.hasStaleSession() && !back.hasOutdatedSession())
                .as("whether it is resumed")
                .isFalse();
        assertThat(back.hasOutdatedSession())
                .as("whether its messages are kept")
                .isTrue();
    }

    @Test
    @KnownBug(journal = "a-dead-broker-leaves-no-receipts", failsWith = "the next broker's receipts")
    void aRepeatIsKnownThoughTheBrokerThatPublishedItHasDied() {
        Store dying = new Store("east", Duration.ofSeconds(3));
        dying.connect("ada", false).join().receipts().accepted(7, 70);

        dying.broker.abandon();

        assertThat(receiptsOnReturnTo(new Store("west")))
                .as("the next broker's receipts")
                .isEqualTo("7:00000046");
    }

    @Test
    @KnownBug(journal = "a-dead-broker-leaves-no-receipts", failsWith = "the next broker's receipts")
    void orTheOneThatInheritedItsReceipt() {
        leaveAReceiptOn(new Store("east"));
        Store dying = new Store("west", Duration.ofSeconds(3));
        dying.connect("ada", false).join();

        dying.broker.abandon();

        assertThat(receiptsOnReturnTo(new Store("north")))
                .as("the next broker's receipts")
                .isEqualTo("7:00000046");
    }

    private static Request lasting(String user) {
        return new Request("pump", user, KEY, null, true, false, true);
    }

    private long questionsTo(String broker) {
        return db.reads()
                .list(Scan.of(tables + "_handovers").prefix(with("broker", broker)))
                .filter(row -> !row.isNull("client"))
                .count();
    }

    private void asIfRestored(String table, String keyColumn, String key, String clusterColumn) {
        update(table, with(keyColumn, key).and(clusterColumn, db.clusterId() + 1));
    }

    private void update(String table, Columns columns) {
        Steps steps = new Steps();
        steps.update(tables + table, columns);
        db.run(steps);
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }
}
